package reactor

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// maxAcceptsPerIteration keeps a burst of connections from delaying the established ones.
	maxAcceptsPerIteration = 32
	// acceptRetryDelay is the pause after a failure such as running out of descriptors.
	acceptRetryDelay = 50 * time.Millisecond
	// maxUnsentBytes bounds what the kernel queues for a slow reader. Without it the
	// kernel holds megabytes per socket, which the owner's limits cannot see.
	maxUnsentBytes = 128 << 10
)

type listener struct {
	loop     *Loop
	fd       int
	address  string
	accept   func(env.Conn) env.ConnHandler
	isClosed bool
	// guard is nil unless descriptors are reserved.
	guard *descriptorGuard
}

// Listen implements [env.Loop].
func (l *Loop) Listen(address string, accept func(env.Conn) env.ConnHandler) (env.Listener, error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	socket, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	s, startAccepting, err := l.ShareListener(socket.(*net.TCPListener), accept)
	if err == nil {
		startAccepting()
	}
	return s, err
}

// ShareListener is like Listen for a socket that stays open, and that other processes may share.
// The loop accepts nothing from it until startAccepting is called on the loop.
func (l *Loop) ShareListener(
	socket *net.TCPListener, accept func(env.Conn) env.ConnHandler,
) (_ env.Listener, startAccepting func(), err error) {
	s := &listener{loop: l, address: socket.Addr().String(), accept: accept}
	if s.fd, err = duplicateDescriptor(socket); err != nil {
		return nil, nil, err
	}
	limitBackoff(s.fd)
	if err := l.registerDescriptor(s.fd, s, interest{}); err != nil {
		return nil, nil, errors.Join(err, unix.Close(s.fd))
	}
	return s, func() { s.setAccepting(true) }, nil
}

func (s *listener) Addr() string { return s.address }

func (s *listener) Close() {
	if !s.isClosed {
		s.isClosed = true
		s.loop.unregisterDescriptor(s.fd)
		_ = unix.Close(s.fd)
		if s.guard != nil {
			s.guard.closeSpare()
		}
	}
}

func (s *listener) onReady(readiness) {
	accept := acceptSocket
	if s.guard != nil {
		accept = s.guard.acceptSocket
	}
	for count := 0; count < maxAcceptsPerIteration && !s.isClosed; count++ {
		fd, address, err := accept(s.fd)
		if errors.Is(err, errNoDescriptor) {
			continue
		}
		if isTransient(err) || errors.Is(err, unix.ECONNABORTED) {
			return
		}
		if err != nil {
			s.setAccepting(false)
			s.loop.AfterFunc(acceptRetryDelay, func() { s.setAccepting(true) })
			return
		}
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
		_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		c := &conn{loop: s.loop, remote: convertAddress(address), guard: s.guard}
		c.adoptDescriptor(fd)
		c.installHandler(s.accept)
	}
}

func (s *listener) setAccepting(isAccepting bool) {
	if !s.isClosed {
		_ = s.loop.poller.setInterest(s.fd, interest{read: isAccepting})
	}
}

func convertAddress(address unix.Sockaddr) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr).Unmap(), uint16(address.Port))
	}
	return netip.AddrPort{}
}
