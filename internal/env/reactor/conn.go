package reactor

import (
	"context"
	"io"
	"net"
	"net/netip"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/arrival"
)

const (
	dialTimeout = 10 * time.Second
	// lingerTimeout bounds a graceful close. Closing a socket with unread input
	// resets it, which can destroy output that the peer has not read yet.
	lingerTimeout = 5 * time.Second
	// minBulkReadSize is the size of a read that gains nothing from further batching.
	minBulkReadSize = 64 << 10
	// maxLinkReadSize bounds how far one read overruns its time slice. It can hold the events of a thousand rooms.
	maxLinkReadSize = minBulkReadSize
)

type connState uint8

const (
	stateDialing connState = iota
	stateOpen
	stateLingering // after Close: sends the backlog and discards input
	stateClosed
)

type conn struct {
	loop           *Loop
	handler        env.ConnHandler // nil after Close, Abort or OnClose
	backlog        []byte
	remote         netip.AddrPort
	cancel         func() // stops the dial or the linger timer
	fd             int
	state          connState
	class          readyClass
	isReadPaused   bool
	isPrompt       bool
	hasBatchedSend bool
	hasSendFailed  bool // a send has consumed the socket's error
	registered     interest
	arrivals       *arrival.History // or nil
	guard          *descriptorGuard // counts the descriptor, if a guarded listener has accepted it
}

// Dial implements [env.Loop].
func (l *Loop) Dial(address string, handler env.ConnHandler) env.Conn {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	c := &conn{loop: l, handler: handler, cancel: cancel}
	var (
		fd     int
		remote netip.AddrPort
		err    error
	)
	l.Go(func() {
		defer cancel()
		var socket net.Conn
		if socket, err = (&net.Dialer{Control: useAllLocalPorts}).DialContext(ctx, "tcp", address); err == nil {
			remote = socket.RemoteAddr().(*net.TCPAddr).AddrPort()
			fd, err = takeDescriptor(socket.(*net.TCPConn))
		}
	}, func() {
		switch {
		case err != nil:
			c.closeWithError(err)
		case c.state == stateClosed:
			_ = unix.Close(fd)
		default:
			c.remote, c.cancel = remote, nil
			if c.adoptDescriptor(fd); c.handler == nil {
				c.Close() // Close was called during the dial
			}
		}
	})
	return c
}

func (c *conn) adoptDescriptor(fd int) {
	c.fd, c.registered = fd, c.getInterest()
	if err := c.loop.registerDescriptor(fd, c, c.registered); err != nil {
		c.closeDescriptor()
		c.closeWithError(err)
		return
	}
	c.state = stateOpen
	c.class = classDefault
}

func (c *conn) getInterest() interest {
	return interest{read: !c.isReadPaused, write: len(c.backlog) > 0}
}

func (c *conn) hasDescriptor() bool { return c.state == stateOpen || c.state == stateLingering }

func (c *conn) updateInterest() {
	if events := c.getInterest(); events != c.registered && c.hasDescriptor() {
		c.registered = events
		if err := c.applyInterest(); err != nil {
			c.closeWithError(err)
		}
	}
}

func (c *conn) onReady(event readiness) {
	if event.isWritable && len(c.backlog) > 0 {
		c.sendBacklog()
	}
	switch {
	case !c.hasDescriptor():
	case !c.isReadPaused && (event.isReadable || event.hasError):
		c.readInput()
	case event.hasError:
		if code, _ := unix.GetsockoptInt(c.fd, unix.SOL_SOCKET, unix.SO_ERROR); code != 0 {
			c.closeWithError(unix.Errno(code))
		} else if c.hasSendFailed {
			c.closeWithError(unix.EPIPE)
		}
	}
}

// readInput queues another read after a full one, so that a link which carries the traffic of thousands of sockets keeps up with them.
func (c *conn) readInput() {
	if c.class == classResumed {
		c.class = classDefault
	}
	if c.class == classDefault {
		c.loop.CountSource(uint64(c.fd))
	}
	c.beginRead()
	isBufferFull := c.readOnce()
	c.loop.read.conn = nil
	if isBufferFull && c.hasDescriptor() {
		c.loop.ready.addEvent(readiness{c.fd, readyConditions{isReadable: true}}, c.class)
	}
}

func (c *conn) readOnce() (isBufferFull bool) {
	bufferSize := readBufferSize
	if c.class == classLink {
		bufferSize = maxLinkReadSize
	}
	limit := min(env.GetReadLimit(c.handler), bufferSize)
	if limit == 0 || !c.hasDescriptor() {
		return false
	}
	size, err := receiveBytes(c.fd, c.loop.readBuffer[:limit])
	c.recordRead(size, limit)
	if size >= minBulkReadSize {
		c.loop.hasBacklog = true
	}
	switch {
	case err != nil:
		if !isTransient(err) {
			c.closeWithError(os.NewSyscallError("read", err))
		}
	case size == 0:
		env.NotifyInputEnd(c.handler)
		if !c.isReadPaused {
			c.closeWithError(io.EOF)
		}
	case c.handler != nil:
		c.handler.OnData(c.loop.readBuffer[:size])
	}
	return size == bufferSize
}

// sendData returns the part of data that remains to be sent.
func (c *conn) sendData(data []byte) []byte {
	size, err := sendBytes(c.fd, data)
	switch {
	case err == nil:
		return data[size:]
	case isTransient(err):
		return data
	case c.isReadPaused:
		c.closeWithError(os.NewSyscallError("write", err))
	}
	// Reading reports the failure, after the bytes that the peer sent before it. If reads are paused first, onReady does.
	c.hasSendFailed = true
	return nil
}

func (c *conn) sendBacklog() {
	c.loop.hasBacklog = true
	c.backlog = c.sendData(c.backlog)
	if len(c.backlog) > 0 {
		return
	}
	c.backlog = nil
	c.updateInterest()
	switch c.state {
	case stateLingering:
		_ = unix.Shutdown(c.fd, unix.SHUT_WR)
	case stateOpen:
		c.handler.OnDrained()
	}
}

func (c *conn) Write(data []byte) {
	c.flushBatchedSend()
	switch {
	case c.state >= stateLingering || len(data) == 0:
	case c.state == stateDialing || len(c.backlog) > 0:
		c.appendBacklog(data)
	case !c.loop.sendBatch.tryAddSend(c, data):
		c.appendBacklog(c.sendData(data))
	}
}

func (c *conn) appendBacklog(data []byte) {
	if len(data) > 0 {
		c.backlog = append(c.backlog, data...)
		c.updateInterest()
	}
}

func (c *conn) Buffered() int { return len(c.backlog) }

func (c *conn) IsConnecting() bool { return c.state < stateOpen }

func (c *conn) SetReadPaused(paused bool) {
	if c.state > stateOpen {
		return
	}
	if paused && c.class == classDefault {
		c.class = classResumed
	}
	c.isReadPaused = paused
	c.updateInterest()
}

func (c *conn) SetHandler(handler env.ConnHandler) {
	if c.handler != nil || c.state <= stateOpen {
		c.handler = handler
	}
}

func (c *conn) RemoteAddr() netip.AddrPort { return c.remote }

func (c *conn) MoveTo(target env.Loop, adopt func(env.Conn) env.ConnHandler) {
	c.flushBatchedSend()
	moved := &conn{loop: target.(*Loop), backlog: c.backlog, remote: c.remote, isReadPaused: c.isReadPaused, guard: c.guard}
	fd, isOpen := c.fd, c.state == stateOpen
	if isOpen {
		c.loop.unregisterDescriptor(fd)
		c.state = stateClosed
	}
	c.Abort()
	target.Post(func() {
		if isOpen {
			moved.adoptDescriptor(fd)
		} else {
			moved.closeWithError(net.ErrClosed)
		}
		moved.installHandler(adopt)
	})
}

// installHandler sets the handler to the result of getHandler, which may already use or close c.
func (c *conn) installHandler(getHandler func(env.Conn) env.ConnHandler) {
	c.handler = unsetHandler{}
	handler := getHandler(c)
	if c.handler == nil {
		return
	}
	c.handler = handler
	if handler == nil {
		c.Abort()
	}
}

// unsetHandler is the handler of a connection during installHandler, when no event can arrive.
type unsetHandler struct{ env.ConnHandler }

func (c *conn) Close() {
	c.flushBatchedSend()
	c.handler = nil
	if c.state != stateOpen {
		return
	}
	c.state, c.isReadPaused = stateLingering, false
	c.cancel = c.loop.AfterFunc(lingerTimeout, func() {
		limitBackoffAfterClose(c.fd)
		c.releaseDescriptor()
	}).Stop
	if len(c.backlog) == 0 {
		_ = unix.Shutdown(c.fd, unix.SHUT_WR)
	}
	c.updateInterest()
}

func (c *conn) Abort() {
	c.handler = nil
	if c.state == stateOpen {
		_ = unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	if c.state != stateLingering {
		c.releaseDescriptor()
	}
}

func (c *conn) closeWithError(err error) {
	c.releaseDescriptor()
	c.loop.Defer(func() {
		if handler := c.handler; handler != nil {
			c.handler = nil
			handler.OnClose(err)
		}
	})
}

func (c *conn) releaseDescriptor() {
	c.flushBatchedSend()
	if c.cancel != nil {
		c.cancel()
	}
	if c.hasDescriptor() {
		c.loop.unregisterDescriptor(c.fd)
		c.closeDescriptor()
	}
	c.loop.priorityConns.Remove(c)
	c.state, c.backlog, c.cancel = stateClosed, nil, nil
}

func (c *conn) closeDescriptor() {
	_ = unix.Close(c.fd)
	if c.guard != nil {
		c.guard.connectionCount.Add(-1)
	}
}
