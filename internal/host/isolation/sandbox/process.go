package sandbox

import (
	"cmp"
	"errors"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The pipes that a child process inherits.
const (
	requestDescriptor = 3 + iota
	replyDescriptor
	crashOutputDescriptor
)

const (
	serviceName = "sandbox"
	// crashReportTimeout ends a process that is printing a crash report. Walking an overflowed stack takes seconds.
	crashReportTimeout = 100 * time.Millisecond
	// startTimeout bounds the application's main function in a child process.
	startTimeout = 5 * time.Minute
	// discardTimeout is how long a process without instances may run calls of OnDiscard.
	discardTimeout = time.Second
)

var errProcessEnded = errors.New("the process has ended")

// pipePair is a connection between two processes.
type pipePair struct {
	io.ReadCloser
	io.WriteCloser
}

func (p pipePair) Close() error { return errors.Join(p.ReadCloser.Close(), p.WriteCloser.Close()) }

// process is a child process.
type process struct {
	owner protocol.RoomID // empty for the shared process
	// initialMemoryLimit is the number of bytes that the process could use when it started.
	initialMemoryLimit int
	// hasConfirmedOwner says that owner was confirmed as faulty when the process started.
	hasConfirmedOwner bool
	command           *exec.Cmd
	client            *rpc.Client
	// hasStarted says that the process has answered, so that its exit can be due to a room.
	hasStarted atomic.Bool
	// isExiting says that the process has begun its crash report or its exit, so that no later turn is the cause.
	isExiting atomic.Bool
	// ended is closed once the process has exited or been killed. A killed process can take seconds to exit.
	ended   chan struct{}
	endOnce sync.Once
	crash   evidence.Crash // set before ended is closed
	// isMemoryReclaimed says that the pool killed the process because others had taken the host's memory.
	isMemoryReclaimed atomic.Bool
	// turnCount counts the turns that the process is running, and that wait for no page.
	turnCount atomic.Int32
	sampler   evidence.CPUSampler
	inspector evidence.Inspector

	// Guarded by the pool's mutex.
	group         sharedGroup // of a shared process
	instanceCount int
	// memoryBytes is the latest measurement, and mainMemoryBytes the one before the first turn. Both need hasStarted.
	memoryBytes, mainMemoryBytes int
	use                          processUse
	lastUseNumber                uint64
	// recentInstances has the IDs of the instances that ran the last turns, the latest first.
	recentInstances []uint64
	// hasFinishedTurn says that a turn has returned. isAwaited says that other rooms need the memory after the current one.
	hasFinishedTurn, isAwaited bool
	// isClosing says that the process has no instances and gets none. It only finishes calls of OnDiscard.
	isClosing bool
}

// startProcess starts command, and calls onExit on another goroutine once it has exited.
func startProcess(command *exec.Cmd, owner protocol.RoomID, onExit func(*process, evidence.Crash)) (*process, error) {
	requestInput, requestOutput, requestError := os.Pipe()
	replyInput, replyOutput, replyError := os.Pipe()
	crashInput, crashOutput, crashError := os.Pipe()
	command.ExtraFiles = []*os.File{requestInput, replyOutput, crashOutput}
	err := errors.Join(requestError, replyError, crashError)
	if err == nil {
		err = command.Start()
	}
	closeFiles(command.ExtraFiles...)
	if err != nil {
		closeFiles(requestOutput, replyInput, crashInput)
		return nil, err
	}
	p := &process{owner: owner, command: command, client: rpc.NewClient(pipePair{replyInput, requestOutput}), ended: make(chan struct{})}
	go func() {
		crash := evidence.ReadCrash(crashInput)
		p.isExiting.Store(true)
		defer time.AfterFunc(crashReportTimeout, func() { _ = command.Process.Kill() }).Stop()
		_, _ = io.Copy(io.Discard, crashInput)
		closeFiles(crashInput)
		_ = command.Wait()
		crash.Cause = cmp.Or(crash.Cause, command.ProcessState.String())
		onExit(p, crash)
	}()
	return p, nil
}

// closeFiles accepts nil files.
func closeFiles(files ...*os.File) {
	for _, file := range files {
		_ = file.Close()
	}
}

// callMethod returns nil or errProcessEnded.
func (p *process) callMethod(method string, request, reply any) error {
	if err := p.client.Call(serviceName+"."+method, request, reply); err != nil {
		_ = p.command.Process.Kill() // in case only the pipes have failed
		return errProcessEnded
	}
	return nil
}

// endProcess kills the process and fails its calls. The first call decides the result of waitForEnd.
func (p *process) endProcess(crash evidence.Crash) {
	p.endOnce.Do(func() {
		_ = p.command.Process.Kill()
		_ = p.client.Close()
		p.crash = crash
		close(p.ended)
	})
}

// sampleCPU must not be called concurrently.
func (p *process) sampleCPU() app.CPUSample {
	sample := p.sampler.SampleProcess(p.command.Process.Pid)
	if sample.RunnableCount > 0 { // The kernel sees only threads, and several turns can share one.
		sample.RunnableCount = max(sample.RunnableCount, int(p.turnCount.Load()))
	}
	return sample
}

func (p *process) inspectRooms() (inspection evidence.Inspection) {
	// A failure leaves the inspection inconclusive, and the turn's own call reports it.
	_ = p.client.Call(serviceName+".Inspect", 0, &inspection)
	return inspection
}

func (p *process) hasEnded() bool {
	select {
	case <-p.ended:
		return true
	default:
		return false
	}
}

func (p *process) canRunTurns() bool { return !p.hasEnded() && !p.isExiting.Load() }

// waitForEnd returns why the process ended. The cause is empty if its rooms are not at fault.
func (p *process) waitForEnd() evidence.Crash {
	<-p.ended
	return p.crash
}
