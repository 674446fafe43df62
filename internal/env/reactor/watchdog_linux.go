package reactor

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// watchdog is a timer that rarely expires. It is a timerfd in Go's poller, because resetting a [time.Timer] wakes a thread.
type watchdog struct {
	fd   int
	file *os.File
}

// startWatchdog returns a disarmed watchdog, which calls onTimeout on a goroutine of its own.
func startWatchdog(onTimeout func()) (*watchdog, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	w := &watchdog{fd: fd, file: os.NewFile(uintptr(fd), "timerfd")}
	go func() {
		var expiryCount [8]byte
		for {
			if _, err := w.file.Read(expiryCount[:]); err != nil {
				return // The watchdog is closed.
			}
			onTimeout()
		}
	}()
	return w, nil
}

// setTimeout disarms the watchdog if timeout is zero.
func (w *watchdog) setTimeout(timeout time.Duration) {
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(timeout))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(w.fd), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (w *watchdog) close() { _ = w.file.Close() }
