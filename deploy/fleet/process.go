package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

const pollInterval = 20 * time.Millisecond

func (l *launcher) getOutputPath(p process, extension string) string {
	return filepath.Join(l.outputDirectory, p.getID()+extension)
}

// findPID returns 0 if p is not running. A process inherits the lock on its PID
// file, so a file that has outlived its process never names an unrelated one.
func (l *launcher) findPID(p process) (pid int, err error) {
	file, err := os.Open(l.getOutputPath(p, ".pid"))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	// A concurrent fork would keep the shared lock until its exec.
	defer syscall.Flock(int(file.Fd()), syscall.LOCK_UN) //nolint:errcheck // Close also unlocks.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
		return 0, err
	}
	if _, err := fmt.Fscan(file, &pid); err != nil {
		return 0, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return pid, nil
}

// startProcess starts p in a session of its own. It fails if p is running.
func (l *launcher) startProcess(p process, args []string) error {
	if err := os.MkdirAll(l.outputDirectory, 0o755); err != nil {
		return err
	}
	pidFile, err := os.OpenFile(l.getOutputPath(p, ".pid"), os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	defer pidFile.Close()
	if err := syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("the process is already running: lock %s: %w", pidFile.Name(), err)
	}
	if err := pidFile.Truncate(0); err != nil {
		return err
	}
	log, err := os.OpenFile(l.getOutputPath(p, ".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()

	child := exec.Command(l.binary, args...)
	if p.role == roleController { // A controller of release 0.5.0 ignores the variable, and would refuse the flag.
		child.Env = append(os.Environ(), "ROOMD_DATA_DIR="+filepath.Join(l.dataDirectory, p.getID()))
	}
	child.Stdout, child.Stderr, child.ExtraFiles = log, log, []*os.File{pidFile}
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if err := child.Start(); err != nil {
		return err
	}
	go func() { _ = child.Wait() }()
	_, err = pidFile.WriteString(strconv.Itoa(child.Process.Pid) + "\n")
	return err
}

// sendSignal has no effect if p is not running.
func (l *launcher) sendSignal(p process, signal syscall.Signal) error {
	pid, err := l.findPID(p)
	if pid == 0 {
		return err
	}
	return syscall.Kill(pid, signal)
}

func (l *launcher) stopProcess(ctx context.Context, p process, signal syscall.Signal) error {
	if err := l.sendSignal(p, signal); err != nil {
		return err
	}
	return l.waitForExit(ctx, p)
}

func (l *launcher) waitForExit(ctx context.Context, p process) error {
	for ; ctx.Err() == nil; time.Sleep(pollInterval) {
		if pid, err := l.findPID(p); pid == 0 {
			return err
		}
	}
	return errors.New("the process is still running after --timeout")
}

func (l *launcher) waitUntilReady(ctx context.Context, p process) error {
	for ; ; time.Sleep(pollInterval) {
		if pid, err := l.findPID(p); err != nil {
			return err
		} else if pid == 0 {
			return fmt.Errorf("the process is not running; its log ends with: %s", l.readLogTail(p))
		}
		if _, err := l.fetchMonitoringPath(p, "/readyz"); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

func (l *launcher) readLogTail(p process) string {
	content, err := os.ReadFile(l.getOutputPath(p, ".log"))
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	// A usage error has two lines.
	return strings.Join(lines[max(len(lines)-2, 0):], "\n")
}
