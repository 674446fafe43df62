package sandbox_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/host/isolation/sandbox"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	childArgument = "serve"
	// largeMainVariable makes a child process retain largeMainSize bytes before it serves.
	largeMainVariable = "SANDBOX_TEST_LARGE_MAIN"
	largeMainSize     = 96 << 20
	memoryLimit       = 512 << 20
	// retainedBlockSize is the memory that the frame "retain" adds to its process.
	retainedBlockSize = 24 << 20
)

var (
	discardLogger  = slog.New(slog.DiscardHandler)
	retainedBlocks = make(chan []byte, 16)
	errSentinel    = errors.New("sentinel")
	snapshot       = roomd.BinaryPart(make([]byte, 1<<20))
	application    = must(roomd.NewApplication(&roomd.Type{
		Name: "test", New: func(room roomd.Object) (roomd.Handler, error) {
			if room.RoomID() == "discard-exit" {
				return exitingDiscarder{}, nil
			}
			return handler{}, nil
		},
		Tasks: map[string]roomd.TaskFunc{"task": func(ctx context.Context, task roomd.Task) ([]byte, error) {
			switch string(task.Input) {
			case "task-exit":
				os.Exit(3)
			case "task-goexit":
				runtime.Goexit()
			case "task-wait":
				<-ctx.Done()
			}
			return nil, errSentinel
		}},
	}, newParentType(1)))
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == childArgument {
		if os.Getenv(largeMainVariable) != "" {
			retainedBlocks <- bytes.Repeat([]byte("x"), largeMainSize)
		}
		must(0, sandbox.Serve(application, time.Minute, discardLogger))
		return
	}
	m.Run()
}

// recurseForever calls no other function, because a crash report names the innermost one.
func recurseForever(depth int) int {
	if depth == 0 {
		return 0
	}
	return recurseForever(depth+1) + 1
}

type handler struct{ roomd.BaseHandler }

func (handler) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) (err error) {
	switch command, argument, _ := strings.Cut(string(frame.Data), " "); command {
	case "kill-once":
		if os.Mkdir(argument, 0o700) == nil {
			_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
			time.Sleep(time.Hour)
		}
		return socket.Send(roomd.Text("survived"))
	case "pid":
		return socket.Send(roomd.Text(strconv.Itoa(os.Getpid())))
	case "append":
		value, _ := room.Storage().Get("key")
		value = append(value, 'x')
		return errors.Join(room.Storage().Put("key", value), room.Broadcast(roomd.Frame{Data: value}), room.SetAlarm(room.Now().Add(time.Hour)))
	case "presence":
		return socket.SetPresence(frame)
	case "snapshot":
		return socket.SendParts(snapshot, roomd.BinaryPart([]byte("end")), snapshot)
	case "large-send":
		return sendLargePayload(socket)
	case "task", "task-goexit", "task-exit", "task-wait", "task-restart", "task-result-exit":
		_, err = room.StartTask("task", frame.Data)
	case "record-exit":
		must(os.CreateTemp(argument, ""))
		os.Exit(3)
	case "exit":
		os.Exit(3)
	case "timer":
		time.AfterFunc(100*time.Millisecond, func() { panic("in a timer") })
	case "overflow":
		return socket.Send(roomd.Text(strconv.Itoa(recurseForever(1))))
	case "fatal":
		new(sync.Mutex).Unlock()
	case "memory":
		defer runtime.KeepAlive(bytes.Repeat([]byte("x"), memoryLimit))
		time.Sleep(time.Hour)
	case "retain":
		retainedBlocks <- bytes.Repeat([]byte("x"), retainedBlockSize)
	case "sleep":
		time.Sleep(100 * time.Millisecond)
	case "hang":
		time.Sleep(time.Hour)
	}
	return err
}

func (handler) OnTaskResult(room roomd.Object, result roomd.TaskResult) error {
	switch string(result.Input) {
	case "task-result-exit":
		os.Exit(3)
	case "task-restart":
		_, err := room.StartTask(result.Name, result.Input)
		return err
	}
	return room.Broadcast(roomd.Text(fmt.Sprint(result.Err, errors.Is(result.Err, errSentinel))))
}

type exitingDiscarder struct{ handler }

func (exitingDiscarder) OnDiscard() { os.Exit(3) }

type fixture struct {
	*sandbox.Application
	t           testing.TB
	causeByRoom sync.Map
}

func newFixture(t testing.TB, maxProcesses int, suspects ...protocol.RoomID) *fixture {
	return newCustomFixture(t, func(config *sandbox.Config) { config.MaxProcesses = maxProcesses }, suspects...)
}

func newCustomFixture(t testing.TB, editConfig func(*sandbox.Config), suspects ...protocol.RoomID) *fixture {
	f := &fixture{t: t}
	config := sandbox.Config{
		NewCommand:   func() *exec.Cmd { return exec.Command(must(os.Executable()), childArgument) },
		MaxProcesses: 2, GetMemoryLimit: func() int { return memoryLimit }, MaxConfirmedMemoryBytes: memoryLimit, Logger: discardLogger,
		ReportFault: func(fault app.Fault) { f.causeByRoom.Store(fault.Room, fault.Cause) },
	}
	editConfig(&config)
	f.Application = sandbox.NewApplication(evidence.NewRecorder(application, must(evidence.NewTable())), config)
	f.setSuspects(suspects...)
	return f
}

func (f *fixture) setSuspects(rooms ...protocol.RoomID) {
	isConfirmed := map[protocol.RoomID]bool{}
	for _, room := range rooms {
		isConfirmed[room] = false
	}
	f.SetIsolatedRooms(isConfirmed)
}

func (f *fixture) listFaults() (faults []string) {
	for room, cause := range f.causeByRoom.Range {
		faults = append(faults, fmt.Sprint(room, ": ", cause))
	}
	return faults
}

// testRoom has the sockets 1 and 2.
type testRoom struct{ *apptest.Host }

func (f *fixture) openRoom(id protocol.RoomID) testRoom {
	room := testRoom{apptest.NewHost(f, id, discardLogger)}
	f.t.Cleanup(func() { room.Room.Close() })
	for _, socket := range []protocol.SocketID{1, 2} {
		room.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventOpen, Socket: socket, Request: &protocol.Request{}}})
	}
	return room
}

func newFrameEvent(socket protocol.SocketID, text string) app.Event {
	return app.Event{Gateway: 1, Stream: 1, Seq: 5, Input: protocol.Event{Socket: socket, Payload: []byte(text)}}
}

func (r testRoom) sendFrame(text string) *app.Effects { return r.RunTurn(newFrameEvent(1, text)) }

func (r testRoom) requestText(text string) string {
	return string(r.sendFrame(text).Outputs[0].Payload)
}

func (r testRoom) getPID() int { return must(strconv.Atoi(r.requestText("pid"))) }

func (r testRoom) finishTask(task app.Task) *app.Effects {
	return r.RunTurn(app.Event{Kind: app.EventTaskResult, TaskResult: task(context.Background())})
}

func (r testRoom) requireInterruptedTask(t *testing.T, task app.Task) {
	require.Empty(t, r.finishTask(task).Outputs)
	r.Now = time.UnixMilli(r.AlarmTime)
	require.Contains(t, string(r.RunTurn(app.Event{Kind: app.EventAlarm}).Outputs[0].Payload), roomd.ErrTaskInterrupted.Error())
}

func TestCrashingTaskResultFailsBesideARestartedTask(t *testing.T) {
	room := newFixture(t, 1, "test/a").openRoom("test/a")
	room.sendFrame("task-restart")
	room.finishTask(room.sendFrame("task-result-exit").Tasks[0])
	failureCount, restartCount := 0, 0
	for range 20 {
		room.Now = time.UnixMilli(room.AlarmTime)
		effects := room.RunTurn(app.Event{Kind: app.EventAlarm})
		failureCount += effects.FailureCount
		restartCount += len(effects.Tasks)
	}
	require.Equal(t, 1, failureCount)
	require.Equal(t, 2, restartCount)
}

func TestIsolatedRoomHasTheEffectsOfALocalOne(t *testing.T) {
	for field := range reflect.TypeFor[app.Effects]().Fields() {
		_, isSent := reflect.TypeFor[sandbox.TurnReply]().FieldByName(field.Name)
		require.True(t, isSent || field.Name == "Tasks", "TurnReply must carry Effects.%s", field.Name)
	}
	f := newFixture(t, 1, "test/isolated")
	local, isolated := f.openRoom("test/local"), f.openRoom("test/isolated")
	for _, text := range []string{"append", "append", "presence", "snapshot", "snapshot"} {
		require.Equal(t, local.sendFrame(text), isolated.sendFrame(text), text)
	}
	require.Equal(t, local.finishTask(local.sendFrame("task").Tasks[0]), isolated.finishTask(isolated.sendFrame("task").Tasks[0]))
	getSnapshot := func() *byte { return &isolated.sendFrame("snapshot").Outputs[0].Blob.Parts[0][0] }
	require.Same(t, getSnapshot(), getSnapshot())
}

func TestRoomKeepsItsStateThroughIsolationMoveAndRelease(t *testing.T) {
	f := newFixture(t, 2)
	room := f.openRoom("test/room")
	require.Equal(t, "x", room.requestText("append"))
	localTask := room.sendFrame("task-wait").Tasks[0]

	f.setSuspects("test/room")
	require.Equal(t, "xx", room.requestText("append"))
	room.requireInterruptedTask(t, localTask)
	defer room.Room.Close()
	room.MoveRoom()
	require.Equal(t, "xxx", room.requestText("append"))
	remoteTask := room.sendFrame("task").Tasks[0]

	f.setSuspects()
	pid := room.getPID()
	require.Equal(t, "sentinel true", string(room.finishTask(remoteTask).Outputs[0].Payload))
	require.Equal(t, os.Getpid(), room.getPID())
	require.Equal(t, "xxxx", room.requestText("append"))
	require.Eventually(t, func() bool { return syscall.Kill(pid, 0) != nil }, time.Minute, time.Millisecond)
}

func TestCrashFailsOnlyItsEventAndConfirmsOnlyItsRoom(t *testing.T) {
	const faultyID = `test/"fäulty"`
	for text, expectedCause := range map[string]string{
		"exit":     "exit status 3",
		"overflow": "stack overflow in sandbox_test.recurseForever",
		"fatal":    "fatal error",
		"memory":   "it exceeded the memory limit",
	} {
		t.Run(text, func(t *testing.T) {
			f := newFixture(t, 1, "test/first", "test/second", faultyID)
			first, second, faulty := f.openRoom("test/first"), f.openRoom("test/second"), f.openRoom(faultyID)
			require.NotEqual(t, first.getPID(), faulty.getPID())
			require.Equal(t, second.getPID(), faulty.getPID())
			requireAppends := func(expected string) {
				for _, room := range []testRoom{first, second, faulty} {
					require.Equal(t, expected, room.requestText("append"))
				}
			}
			requireAppends("x")
			require.Equal(t, protocol.CloseHandlerFailed, faulty.RunTurn(newFrameEvent(2, text)).Outputs[0].Code)
			requireAppends("xx")
			require.Len(t, f.listFaults(), 1)
			require.Contains(t, f.listFaults()[0], faultyID+": "+expectedCause)
		})
	}
}

func TestTaskThatEndsTheSharedProcessIsConfirmedInItsOwn(t *testing.T) {
	f := newFixture(t, 1, "test/first", "test/faulty")
	f.openRoom("test/first")
	faulty := f.openRoom("test/faulty")
	faulty.requireInterruptedTask(t, faulty.sendFrame("task-exit").Tasks[0])
	require.Empty(t, f.listFaults())
	faulty.requireInterruptedTask(t, faulty.sendFrame("task-exit").Tasks[0])
	require.Equal(t, []string{"test/faulty: exit status 3"}, f.listFaults())
}

func TestGoexitIsTheErrorOfItsTask(t *testing.T) {
	f := newFixture(t, 1, "test/isolated")
	for _, room := range []testRoom{f.openRoom("test/local"), f.openRoom("test/isolated")} {
		require.Contains(t, string(room.finishTask(room.sendFrame("task-goexit").Tasks[0]).Outputs[0].Payload), "runtime.Goexit")
	}
	require.Empty(t, f.listFaults())
}

func TestLastOnDiscardOfAProcessRunsAndCanConfirmItsRoom(t *testing.T) {
	f := newFixture(t, 1, "test/discard-exit")
	require.Eventually(t, func() bool {
		f.openRoom("test/discard-exit").Room.Close()
		return len(f.listFaults()) > 0
	}, 20*time.Second, 100*time.Millisecond)
	require.Equal(t, []string{"test/discard-exit: exit status 3"}, f.listFaults())
}

func TestTimerThatEndsTheSharedProcessIsConfirmedInItsOwn(t *testing.T) {
	f := newFixture(t, 1, "test/first", "test/faulty")
	f.openRoom("test/first")
	faulty := f.openRoom("test/faulty")
	for range 2 {
		pid := faulty.getPID()
		faulty.RunTurn(newFrameEvent(2, "timer"))
		require.Eventually(t, func() bool { return syscall.Kill(pid, 0) != nil }, time.Minute, 50*time.Millisecond)
	}
	require.Eventually(t, func() bool { return len(f.listFaults()) > 0 }, 20*time.Second, time.Millisecond)
	require.Contains(t, f.listFaults()[0], "test/faulty: panic: in a timer")
}

func TestSuspectsOfAnApplicationWithASlowStartWaitForNoProcess(t *testing.T) {
	var startCount atomic.Int32
	f := newCustomFixture(t, func(config *sandbox.Config) {
		newCommand := config.NewCommand
		config.HasSlowStart = true
		config.NewCommand = func() *exec.Cmd {
			startCount.Add(1)
			return newCommand()
		}
	}, "test/healthy", "test/faulty", "test/recent")
	f.SetRecentSuspects(map[protocol.RoomID]bool{"test/recent": true})
	require.EqualValues(t, 2, startCount.Load())
	f.openRoom("test/healthy").Room.Close()
	f.openRoom("test/recent")
	healthy, faulty := f.openRoom("test/healthy"), f.openRoom("test/faulty")
	require.EqualValues(t, 2, startCount.Load())

	require.Equal(t, protocol.CloseHandlerFailed, faulty.RunTurn(newFrameEvent(2, "exit")).Outputs[0].Code)
	require.Equal(t, []string{"test/faulty: exit status 3"}, f.listFaults())
	require.Equal(t, "x", healthy.requestText("append"))
}

func TestProcessThatCannotStartFailsTheEventButConfirmsNoRoom(t *testing.T) {
	t.Parallel()
	f := newCustomFixture(t, func(config *sandbox.Config) { config.NewCommand = func() *exec.Cmd { return exec.Command("false") } })
	room := f.openRoom("test/room")
	f.setSuspects("test/room")
	require.Contains(t, room.sendFrame("append").Failure, "cannot start a process")
	require.Empty(t, f.listFaults())
}

func TestKilledProcessFailsNoEvent(t *testing.T) {
	room := newFixture(t, 1, "test/room").openRoom("test/room")
	for index := range 12 {
		require.NoError(t, syscall.Kill(room.getPID(), syscall.SIGKILL))
		require.Len(t, room.requestText("append"), index+1)
	}
}

func TestCloseEndsAHungTurnButNoOtherRoom(t *testing.T) {
	f := newFixture(t, 1, "test/first", "test/second", "test/third")
	dedicated, shared, neighbor := f.openRoom("test/first"), f.openRoom("test/second"), f.openRoom("test/third")
	for _, room := range []testRoom{dedicated, shared} {
		time.AfterFunc(100*time.Millisecond, room.Room.Close)
		require.Error(t, room.Room.RunTurn(new(newFrameEvent(1, "hang")), new(app.Effects)))
	}
	require.Equal(t, "x", neighbor.requestText("append"))
	require.Empty(t, f.listFaults())
}

func TestSleepingTurnIsSeenAsBlockedInEitherProcess(t *testing.T) {
	f := newFixture(t, 1, "test/isolated")
	for _, room := range []testRoom{f.openRoom("test/local"), f.openRoom("test/isolated")} {
		go func() { _ = room.Room.RunTurn(new(newFrameEvent(1, "hang")), new(app.Effects)) }()
		require.Eventually(t, func() bool { return room.Room.(app.CPUSampler).IsTurnBlocked(time.Hour) }, time.Minute, 10*time.Millisecond)
	}
}

func TestSleepingTurnIsSeenAsBlockedWhileAllProcessorsAreBusy(t *testing.T) {
	if knownissue.ExpectFailure(t, "Condition never satisfied") {
		return
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for range 2 {
		go func() {
			for t.Context().Err() == nil {
				continue
			}
		}()
	}
	room := newFixture(t, 1).openRoom("test/busy")
	go func() { _ = room.Room.RunTurn(new(newFrameEvent(1, "hang")), new(app.Effects)) }()
	require.Eventually(t, func() bool { return room.Room.(app.CPUSampler).IsTurnBlocked(time.Hour) }, 2*time.Second, 10*time.Millisecond)
}

func BenchmarkTurn(b *testing.B) {
	f := newFixture(b, 1, "test/isolated")
	plain := f.openRoom("test/plain")
	plain.Application = application
	plain.ReloadRoom()
	for name, room := range map[string]testRoom{"plain": plain, "recorded": f.openRoom("test/local"), "isolated": f.openRoom("test/isolated")} {
		b.Run(name, func(b *testing.B) {
			event, effects := newFrameEvent(1, "nothing"), app.Effects{}
			for b.Loop() {
				_ = room.Room.RunTurn(&event, &effects)
			}
		})
	}
}

func BenchmarkProcessStart(b *testing.B) {
	f := newFixture(b, 1, "test/room")
	for b.Loop() {
		f.openRoom("test/room").Room.Close()
	}
}
