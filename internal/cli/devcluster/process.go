package devcluster

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxLogTailBytes bounds the part of a log that an error quotes.
const maxLogTailBytes = 2048

// process is one execution of a node.
type process struct {
	node    Node
	command *exec.Cmd
	// logOffset is where this execution's output starts in the node's log.
	logOffset int64
	// exited is closed after the process has been reaped.
	exited chan struct{}
	// The process is stopped while isPaused or burstCount is set. Cluster.mutex guards both.
	isPaused   bool
	burstCount int
}

func startProcess(node Node) (*process, error) {
	log, err := os.OpenFile(node.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	logOffset, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	command := exec.Command(node.Args[0], node.Args[1:]...)
	if node.Role == protocol.RoleController { // A controller of release 0.5.0 ignores the variable, and would refuse the flag.
		command.Env = append(os.Environ(), "ROOMD_DATA_DIR="+node.DataDirectory)
	}
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = newProcessAttributes()
	p := &process{node: node, command: command, logOffset: logOffset, exited: make(chan struct{})}
	started := make(chan error)
	go p.runCommand(started)
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start %s: %w", node.ID, err)
	}
	return p, nil
}

func (p *process) runCommand(started chan<- error) {
	// Linux sends the parent-death signal when the thread that forked ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	err := p.command.Start()
	started <- err
	if err == nil {
		_ = p.command.Wait() // The outcome is read from ProcessState.
		close(p.exited)
	}
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// sendSignal has no effect on a process that has exited.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

func (p *process) resumeUnlessStopped() {
	if !p.isPaused && p.burstCount == 0 {
		p.sendSignal(syscall.SIGCONT)
	}
}

func (p *process) waitForExit(ctx context.Context) error {
	select {
	case <-p.exited:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%s has not exited: %w; see %s", p.node.ID, context.Cause(ctx), p.node.LogFile)
	}
}

func (p *process) waitForSuccess(ctx context.Context) error {
	if err := p.waitForExit(ctx); err != nil {
		return err
	}
	if !p.command.ProcessState.Success() {
		return p.describeExit()
	}
	return nil
}

// describeExit returns an error with the exit status and the end of the output.
func (p *process) describeExit() error {
	return fmt.Errorf("%s ended with %s; %s ends with:\n%s", p.node.ID, p.command.ProcessState, p.node.LogFile, p.readLogTail())
}

func (p *process) readLogTail() string {
	log, err := os.Open(p.node.LogFile)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	size, _ := log.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(log, max(p.logOffset, size-maxLogTailBytes), maxLogTailBytes))
	return strings.TrimSpace(string(tail))
}
