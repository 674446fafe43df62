package reactor

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is a level-triggered epoll instance.
type poller struct {
	fd, wakeFD int
	raw        [maxEventsPerWait]unix.EpollEvent
	events     []readiness
	parker     *parker
}

func newPoller() (*poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &poller{fd: fd}
	if p.wakeFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, errors.Join(os.NewSyscallError("eventfd", err), unix.Close(fd))
	}
	if p.parker, err = newParker(fd); err != nil {
		return nil, errors.Join(err, unix.Close(p.wakeFD), unix.Close(fd))
	}
	// Edge triggering reports every write, so the counter is never read.
	if err := controlEpoll(p.fd, unix.EPOLL_CTL_ADD, p.wakeFD, unix.EPOLLIN|unix.EPOLLET); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func controlEpoll(epollFD, operation, fd int, flags uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(epollFD, operation, fd, &unix.EpollEvent{Events: flags, Fd: int32(fd)}))
}

func (i interest) getFlags() (flags uint32) {
	if i.read {
		flags |= unix.EPOLLIN
	}
	if i.write {
		flags |= unix.EPOLLOUT
	}
	return flags
}

func (p *poller) addDescriptor(fd int, events interest) error {
	return controlEpoll(p.fd, unix.EPOLL_CTL_ADD, fd, events.getFlags())
}

func (p *poller) setInterest(fd int, events interest) error {
	return controlEpoll(p.fd, unix.EPOLL_CTL_MOD, fd, events.getFlags())
}

func (p *poller) removeDescriptor(fd int) { _ = controlEpoll(p.fd, unix.EPOLL_CTL_DEL, fd, 0) }

// interruptWait makes a raw system call, because any other kind can wake the runtime's monitor thread.
func (p *poller) interruptWait() {
	increment := uint64(1)
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.wakeFD), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

func (p *poller) waitForEvents(timeout time.Duration) []readiness {
	limit := unix.NsecToTimespec(int64(timeout))
	count, _, errno := unix.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.fd), uintptr(unsafe.Pointer(&p.raw)), maxEventsPerWait, uintptr(unsafe.Pointer(&limit)), 0, 0)
	switch errno {
	case 0, unix.EINTR:
		return p.convertEvents(int(count))
	case unix.ENOSYS, unix.EPERM: // Linux is older than 5.11, or a seccomp filter is.
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(p.fd), Events: unix.POLLIN}}, &limit, nil)
		return p.convertEvents(p.pollEvents())
	default:
		panic(os.NewSyscallError("epoll_pwait2", errno))
	}
}

// pollEvents fills p.raw without waiting, and returns the number of events.
func (p *poller) pollEvents() int {
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.raw)), maxEventsPerWait, 0, 0, 0)
	return int(count)
}

// parkForEvents is like waitForEvents, for a loop that is mostly idle. It may return early.
func (p *poller) parkForEvents(timeout time.Duration) []readiness {
	var count int
	hasEvents := func() bool {
		count = p.pollEvents()
		return count > 0
	}
	if timeout > minParkingTime {
		p.parker.waitUntil(hasEvents, timeout-minParkingTime)
	} else if !hasEvents() && timeout > 0 {
		request, remainder := unix.PollFd{Fd: int32(p.fd), Events: unix.POLLIN}, unix.NsecToTimespec(int64(timeout))
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&remainder)), 0, 0, 0)
		count = p.pollEvents()
	}
	return p.convertEvents(count)
}

func (p *poller) convertEvents(count int) []readiness {
	p.events = p.events[:0]
	for _, event := range p.raw[:max(count, 0)] {
		if int(event.Fd) != p.wakeFD {
			p.events = append(p.events, readiness{int(event.Fd), readyConditions{
				isReadable: event.Events&unix.EPOLLIN != 0,
				isWritable: event.Events&unix.EPOLLOUT != 0,
				hasError:   event.Events&(unix.EPOLLERR|unix.EPOLLHUP) != 0,
			}})
		}
	}
	return p.events
}

func (p *poller) close() {
	p.parker.close()
	_ = unix.Close(p.wakeFD)
	_ = unix.Close(p.fd)
}

func acceptSocket(fd int) (int, unix.Sockaddr, error) {
	return unix.Accept4(fd, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
}

func receiveBytes(fd int, buffer []byte) (int, error) {
	return transferBytes(unix.SYS_RECVFROM, fd, buffer, 0)
}

func sendBytes(fd int, data []byte) (int, error) {
	return transferBytes(unix.SYS_SENDTO, fd, data, unix.MSG_NOSIGNAL)
}

// transfer makes a raw system call, which skips the scheduler because the socket never blocks.
func transferBytes(call uintptr, fd int, data []byte, flags uintptr) (int, error) {
	size, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(size), nil
}
