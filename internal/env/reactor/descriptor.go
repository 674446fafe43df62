package reactor

import (
	"errors"
	"io"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxEventsPerWait bounds the cost of one call to the poller, and the events of one class that an iteration serves.
const maxEventsPerWait = 512

// interest is the set of events that the poller reports for a descriptor.
type interest struct {
	read, write bool
}

func (l *Loop) registerDescriptor(fd int, owner pollable, events interest) error {
	if err := l.poller.addDescriptor(fd, events); err != nil {
		return err
	}
	if missing := fd + 1 - len(l.pollables); missing > 0 {
		l.pollables = append(l.pollables, make([]pollable, missing)...)
	}
	l.pollables[fd] = owner
	return nil
}

// unregisterDescriptor precedes every close, because a child process that has not yet
// called exec shares the descriptor and would keep its registration alive.
func (l *Loop) unregisterDescriptor(fd int) {
	l.poller.removeDescriptor(fd)
	if l.isPromptDescriptor(fd) {
		l.polls.promptPoller.removeDescriptor(fd)
	}
	l.pollables[fd] = nil
}

func (l *Loop) closeDescriptors() {
	for fd, owner := range l.pollables {
		if owner != nil {
			_ = unix.Close(fd)
		}
	}
	if l.sendBatch.ring != nil {
		l.sendBatch.ring.close()
	}
	if l.polls.pausePoller != nil {
		l.polls.pausePoller.close()
		l.polls.promptPoller.close()
	}
	l.poller.close()
}

// takeDescriptor closes a socket of package net and returns a duplicate of its
// descriptor, which Go's own poller does not watch.
func takeDescriptor(socket interface {
	syscall.Conn
	io.Closer
},
) (int, error) {
	defer func() { _ = socket.Close() }()
	return duplicateDescriptor(socket)
}

func duplicateDescriptor(socket syscall.Conn) (int, error) {
	rawConn, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	var duplicate int
	controlErr := rawConn.Control(func(fd uintptr) { duplicate, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, err)
}

func isTransient(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }
