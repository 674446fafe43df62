package monitor

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

// reapDelay lets the monitor read the host's exit status, which Linux before 6.15 discards when the host is reaped.
const reapDelay = 100 * time.Millisecond

// RunAsInit runs a host as the child of a process with ID 1, whose exit would end the
// monitor too. It forwards signals, reaps orphans, and returns the host's status once the monitor has ended.
func RunAsInit(host *exec.Cmd) (syscall.WaitStatus, error) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2)
	childExits := make(chan os.Signal, 1)
	signal.Notify(childExits, syscall.SIGCHLD)
	if err := host.Start(); err != nil {
		return 0, err
	}
	go func() {
		for received := range signals {
			_ = host.Process.Signal(received)
		}
	}()
	hostStatus := make(chan syscall.WaitStatus)
	go func() {
		defer close(hostStatus)
		for {
			var status syscall.WaitStatus
			switch pid, err := syscall.Wait4(-1, &status, syscall.WNOHANG, nil); {
			case pid == host.Process.Pid:
				hostStatus <- status
			case errors.Is(err, syscall.ECHILD):
				return
			case pid == 0:
				<-childExits
				time.Sleep(reapDelay)
			}
		}
	}()
	status := <-hostStatus
	select {
	case <-hostStatus:
	case <-time.After(2 * finalSendTimeout): // the application has left a process running
	}
	return status, nil
}
