package reactor

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// parker waits for a descriptor in Go's own poller, without blocking a thread.
//
// After a long blocking system call, the runtime's monitor thread polls about 60 times,
// which was most of an idle node's CPU time. A parked goroutine lets it sleep.
//
// Go's poller watches an intermediate epoll instance, which watches the descriptor only
// during a wait. Otherwise every event of a busy loop would wake another thread.
type parker struct {
	fd, watchedFD int
	file          *os.File
	rawConn       syscall.RawConn
}

func newParker(watchedFD int) (*parker, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = unix.SetNonblock(fd, true) // makes NewFile register it
	p := &parker{fd: fd, watchedFD: watchedFD, file: os.NewFile(uintptr(fd), "epoll")}
	p.rawConn, _ = p.file.SyscallConn() // fails only for a nil file
	// SetReadDeadline fails if the registration did.
	if err := errors.Join(err, p.file.SetReadDeadline(time.Time{}), controlEpoll(fd, unix.EPOLL_CTL_ADD, watchedFD, 0)); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

// waitUntil calls isReady at once and whenever the descriptor becomes readable, until it returns true or timeout passes.
func (p *parker) waitUntil(isReady func() bool, timeout time.Duration) {
	_ = controlEpoll(p.fd, unix.EPOLL_CTL_MOD, p.watchedFD, unix.EPOLLIN)
	_ = p.file.SetReadDeadline(time.Now().Add(timeout))
	_ = p.rawConn.Read(func(uintptr) bool { return isReady() }) // fails at the deadline
	_ = controlEpoll(p.fd, unix.EPOLL_CTL_MOD, p.watchedFD, 0)
}

func (p *parker) close() { _ = p.file.Close() }
