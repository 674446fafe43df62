package reactor

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// poller is a level-triggered kqueue.
type poller struct {
	fd     int
	raw    [maxEventsPerWait]unix.Kevent_t
	events []readiness
}

func newPoller() (*poller, error) {
	fd, err := unix.Kqueue()
	if err != nil {
		return nil, os.NewSyscallError("kqueue", err)
	}
	p := &poller{fd: fd}
	if err := p.applyChanges(unix.Kevent_t{Filter: unix.EVFILT_USER, Flags: unix.EV_ADD | unix.EV_CLEAR}); err != nil {
		p.close()
		return nil, err
	}
	return p, nil
}

func (p *poller) applyChanges(changes ...unix.Kevent_t) error {
	_, err := unix.Kevent(p.fd, changes, nil, nil)
	return os.NewSyscallError("kevent", err)
}

func newFilterChange(fd int, filter int16, isEnabled bool) unix.Kevent_t {
	change := unix.Kevent_t{Ident: uint64(fd), Filter: filter, Flags: unix.EV_ADD | unix.EV_DISABLE}
	if isEnabled {
		change.Flags = unix.EV_ADD | unix.EV_ENABLE
	}
	return change
}

func (p *poller) addDescriptor(fd int, events interest) error { return p.setInterest(fd, events) }

func (p *poller) setInterest(fd int, events interest) error {
	return p.applyChanges(newFilterChange(fd, unix.EVFILT_READ, events.read), newFilterChange(fd, unix.EVFILT_WRITE, events.write))
}

func (p *poller) removeDescriptor(fd int) {
	_ = p.applyChanges(
		unix.Kevent_t{Ident: uint64(fd), Filter: unix.EVFILT_READ, Flags: unix.EV_DELETE},
		unix.Kevent_t{Ident: uint64(fd), Filter: unix.EVFILT_WRITE, Flags: unix.EV_DELETE},
	)
}

func (p *poller) interruptWait() {
	_ = p.applyChanges(unix.Kevent_t{Filter: unix.EVFILT_USER, Fflags: unix.NOTE_TRIGGER})
}

func (p *poller) waitForEvents(timeout time.Duration) []readiness {
	count, err := unix.Kevent(p.fd, nil, p.raw[:], new(unix.NsecToTimespec(int64(timeout))))
	if err != nil && !isTransient(err) {
		panic(os.NewSyscallError("kevent", err))
	}
	p.events = p.events[:0]
	for _, event := range p.raw[:max(count, 0)] {
		if event.Filter != unix.EVFILT_USER {
			p.events = append(p.events, readiness{int(event.Ident), readyConditions{
				isReadable: event.Filter == unix.EVFILT_READ,
				isWritable: event.Filter == unix.EVFILT_WRITE,
			}})
		}
	}
	return p.events
}

func (p *poller) parkForEvents(timeout time.Duration) []readiness { return p.waitForEvents(timeout) }

func (p *poller) close() { _ = unix.Close(p.fd) }

func acceptSocket(listenerFD int) (int, unix.Sockaddr, error) {
	fd, address, err := unix.Accept(listenerFD)
	if err != nil {
		return 0, nil, err
	}
	unix.CloseOnExec(fd)
	if err := unix.SetNonblock(fd, true); err != nil {
		return 0, nil, errors.Join(err, unix.Close(fd))
	}
	return fd, address, nil
}

func receiveBytes(fd int, buffer []byte) (int, error) { return unix.Read(fd, buffer) }

// send relies on the Go runtime, which ignores SIGPIPE for descriptors other than 1 and 2.
func sendBytes(fd int, data []byte) (int, error) { return unix.Write(fd, data) }
