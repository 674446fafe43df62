package e2e

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd"
)

const (
	faultLogMessage = "triggering a fault"
	// maxLeakedBytes protects the machine if a memory limit is not enforced.
	maxLeakedBytes = 2 << 30
	// slowTimerDelay lets several hundred other rooms run before the timer's panic.
	slowTimerDelay = 8 * time.Second
)

// retainedBlocks is memory that healthy rooms keep.
var retainedBlocks = make(chan []byte, 1024)

// faultyType echoes frames. The frame "LOCATION FAULT" triggers one of faults in a handler, an alarm or
// a task, and the room "new-FAULT" triggers it in its constructor, and "discard-FAULT" in OnDiscard.
var faultyType = &roomd.Type{
	Name: "faulty",
	New: func(room roomd.Object) (roomd.Handler, error) {
		if fault, found := strings.CutPrefix(room.RoomID(), "new-"); found {
			triggerFault(fault)
		}
		if fault, found := strings.CutPrefix(room.RoomID(), "discard-"); found {
			return faultyDiscarder{fault: fault}, nil
		}
		return faultyHandler{}, nil
	},
	Tasks: map[string]roomd.TaskFunc{"fault": func(_ context.Context, task roomd.Task) ([]byte, error) {
		triggerFault(string(task.Input))
		return nil, nil
	}},
}

var faults = map[string]func(){
	"hang": func() {
		for { //nolint:staticcheck // The busy loop is the bug under test.
		}
	},
	"overflow": func() { runtime.KeepAlive(recurseForever(1)) },
	"exit":     func() { os.Exit(3) },
	"panic":    func() { go func() { time.Sleep(50 * time.Millisecond); panic("after the turn") }() },
	"memory": func() {
		var blocks [][]byte
		for range maxLeakedBytes >> 20 {
			blocks = append(blocks, []byte(strings.Repeat("x", 1<<20)))
		}
		runtime.KeepAlive(blocks)
	},
	"retain": func() { retainedBlocks <- []byte(strings.Repeat("x", 1<<20)) },
	"require-retained": func() {
		if len(retainedBlocks) == 0 {
			panic("the process has been replaced")
		}
		<-retainedBlocks
	},
	"slow-timer": func() { time.AfterFunc(slowTimerDelay, func() { panic("in a timer") }) },
	// Unlike "panic", this fault writes its crash report to standard error.
	"logged-panic": func() { go func() { time.Sleep(50 * time.Millisecond); panic("with a report") }() },
	// This fault logs more than a pipe and the log queue hold.
	"log-flood": func() {
		for range 2000 {
			slog.Info(strings.Repeat("x", 1000))
		}
	},
	"block":     func() { select {} },
	"goexit":    runtime.Goexit,
	"sleep":     func() { time.Sleep(time.Second) },
	"late-exit": func() { time.AfterFunc(200*time.Millisecond, func() { os.Exit(3) }) },
	"timer":     func() { time.AfterFunc(50*time.Millisecond, func() { panic("in a timer") }) },
}

// cpuCount is read before any test, because the first event loop in this process raises GOMAXPROCS by two.
var cpuCount = runtime.GOMAXPROCS(0)

// enableParallelIfCPUsSuffice replaces t.Parallel in a test whose fault occupies a CPU. With fewer CPUs than
// parallel tests, that fault would starve the other clusters, and they would delay it beyond the stall timeout.
func enableParallelIfCPUsSuffice(t *testing.T) {
	if cpuCount > parallelTestCount {
		t.Parallel()
	}
}

func triggerFault(name string) {
	slog.Info(faultLogMessage, "fault", name)
	if name == "overflow" || name == "panic" || strings.HasSuffix(name, "timer") { // The harness fails a test whose logs have a crash report.
		null, _ := unix.Open(os.DevNull, unix.O_WRONLY, 0)
		_ = unix.Dup2(null, unix.Stderr)
	}
	faults[name]()
}

func recurseForever(depth int) int {
	if depth == 0 {
		return 0
	}
	return recurseForever(depth+1) + 1
}

type faultyHandler struct{ roomd.BaseHandler }

func (faultyHandler) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) (err error) {
	switch location, fault, _ := strings.Cut(string(frame.Data), " "); location {
	case "handler":
		triggerFault(fault)
	case "alarm":
		err = errors.Join(room.Storage().Put("fault", []byte(fault)), room.SetAlarm(room.Now()))
	case "task":
		_, err = room.StartTask("fault", []byte(fault))
	}
	return errors.Join(err, socket.Send(frame))
}

type faultyDiscarder struct {
	faultyHandler
	fault string
}

// OnFrame discards the instance after the frame "discard FAULT".
func (d faultyDiscarder) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	if strings.HasPrefix(string(frame.Data), "discard ") {
		return errors.New("discarding the instance")
	}
	return d.faultyHandler.OnFrame(room, socket, frame)
}

func (d faultyDiscarder) OnDiscard() {
	time.Sleep(50 * time.Millisecond) // until no turn is running
	triggerFault(d.fault)
}

func (faultyHandler) OnAlarm(room roomd.Object, _ roomd.Alarm) error {
	fault, err := room.Storage().Get("fault")
	if err == nil {
		triggerFault(string(fault))
	}
	return err
}

func (c *whiteboardClient) sendText(text string) {
	require.NoError(c.t, c.Write(newContext(c.t), websocket.MessageText, []byte(text)))
}

func (c *whiteboardClient) requireEcho() {
	c.t.Helper()
	c.requireEchoOf("echo")
}

// answerPingsUntilEcho keeps an idle socket open for longer than the gateway's ping timeout, because
// the library answers pings only during a read. The result replaces the next call of requireEcho.
func (c *whiteboardClient) answerPingsUntilEcho() (requireEcho func()) {
	var data []byte
	readResult := make(chan error, 1)
	go func() {
		var err error
		_, data, err = c.Read(c.t.Context())
		readResult <- err
	}()
	return func() {
		c.t.Helper()
		c.sendText("echo")
		select {
		case err := <-readResult:
			require.NoError(c.t, err)
			require.Equal(c.t, "echo", string(data))
		case <-newContext(c.t).Done():
			require.FailNow(c.t, "no echo arrived", "within %v", waitTimeout)
		}
	}
}

func (c *whiteboardClient) requireEchoOf(text string) {
	c.t.Helper()
	c.sendText(text)
	_, data, err := c.Read(newContext(c.t))
	require.NoError(c.t, err)
	require.Equal(c.t, text, string(data))
}
