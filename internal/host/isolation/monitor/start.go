package monitor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"time"

	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
)

const restartDelay = time.Second

// Start keeps a monitor of this process running until stop is called. The process
// from newCommand must call [Run].
//
// A controller waits for evidence only from a monitor that has connected, so the host must not join the cluster
// earlier. Start therefore returns when the first monitor has connected or ended, or when startContext has ended.
func Start(startContext context.Context, table *evidence.Table, newCommand func() *exec.Cmd, logger *slog.Logger) (stop func()) {
	table.RecordHeartbeat(0) // The stacks that main has left must not count as growth.
	ctx, cancel := context.WithCancel(context.Background())
	startContext, endWait := context.WithCancel(startContext)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for ctx.Err() == nil {
			err := runProcess(ctx, table, newCommand(), endWait)
			endWait()
			if ctx.Err() == nil {
				logger.Error("restarting the monitor process, without which a crash of this host is not attributed to a room", "error", err)
			}
			select {
			case <-ctx.Done():
			case <-time.After(restartDelay):
			}
		}
	}()
	<-startContext.Done()
	if errors.Is(startContext.Err(), context.DeadlineExceeded) {
		logger.Error("the monitor process is late; until it has started, a crash of this host is not attributed to a room")
	}
	return func() {
		cancel()
		<-stopped
	}
}

func runProcess(ctx context.Context, table *evidence.Table, command *exec.Cmd, onReady func()) error {
	crashInput, crashOutput, err := os.Pipe()
	if err != nil {
		return err
	}
	defer crashInput.Close()
	if err := evidence.SetCrashOutput(crashOutput); err != nil {
		return fmt.Errorf("set the crash output: %w", err)
	}
	readyInput, readyOutput, err := os.Pipe()
	if err != nil {
		return err
	}
	defer readyInput.Close()
	defer readyOutput.Close()
	go func() {
		if _, err := readyInput.Read(make([]byte, 1)); err == nil {
			onReady()
		}
	}()
	command.ExtraFiles = []*os.File{table.File, crashInput, readyOutput}
	command.Env = append(command.Environ(), "GOMAXPROCS=2")
	// A reader left open here would block a long crash report forever once the monitor has exited.
	if err := errors.Join(command.Start(), crashInput.Close()); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })()
	return command.Wait()
}
