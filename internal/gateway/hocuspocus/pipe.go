package hocuspocus

import (
	"bytes"
	"io"
	"net/netip"

	"github.com/mabrook-studio/roomd/internal/env"
)

// remoteWindowSize is the output that a pipe on another loop may have in transit without counting as blocked, like a kernel's buffer.
const remoteWindowSize = 16 << 10

// pipe is the document's end of a route, and implements [env.Conn]. Only the document's loop uses it. On the connection's
// own loop it passes bytes without a copy, and on another the two ends post them to each other.
type pipe struct {
	connection *Connection
	route      *route
	loop       env.Loop
	handler    env.ConnHandler
	unread     []byte
	// unwrittenBytes have not been acknowledged by the connection.
	unwrittenBytes int
	isPaused       bool
	// hasConnectionEnded says that OnClose follows the unread input.
	hasConnectionEnded bool
	isClosed           bool
}

func (p *pipe) isLocal() bool { return p.loop == p.connection.loop }

// callConnection runs callback on the connection's loop.
func (p *pipe) callConnection(callback func(*Connection)) {
	if p.isLocal() {
		callback(p.connection)
	} else {
		p.connection.loop.Post(func() { callback(p.connection) })
	}
}

func (p *pipe) Write(data []byte) {
	switch {
	case p.isClosed || p.hasConnectionEnded || len(data) == 0:
	case p.isLocal():
		if !p.connection.tryWrite(p.route, data) {
			p.unwrittenBytes += len(data)
		}
	default:
		p.unwrittenBytes += len(data)
		copied := bytes.Clone(data)
		p.callConnection(func(c *Connection) {
			if c.tryWrite(p.route, copied) {
				c.acknowledgeWrite(p.route, len(copied))
			}
		})
	}
}

func (p *pipe) Buffered() int {
	if !p.isLocal() && p.unwrittenBytes <= remoteWindowSize {
		return 0
	}
	return p.unwrittenBytes
}

func (p *pipe) handleAcknowledgment(size int) {
	wasBlocked := p.Buffered() > 0
	p.unwrittenBytes = max(0, p.unwrittenBytes-size)
	if wasBlocked && p.Buffered() == 0 && !p.isClosed {
		p.handler.OnDrained()
	}
}

// deliverInput returns what the handler does not accept now.
func (p *pipe) deliverInput(data []byte) (rest []byte) {
	for len(data) > 0 && !p.isPaused && !p.isClosed {
		if size := min(len(data), env.GetReadLimit(p.handler)); size > 0 {
			p.handler.OnData(data[:size])
			data = data[size:]
		}
	}
	return data
}

func (p *pipe) receiveInput(data []byte) {
	p.unread = append(p.unread, data...)
	p.deliverUnread()
}

func (p *pipe) deliverUnread() {
	unread := p.unread
	p.unread = nil
	if rest := p.deliverInput(unread); len(rest) > 0 && !p.isClosed {
		p.unread = rest
	}
	p.releaseInput(len(unread) - len(p.unread))
	if p.hasConnectionEnded && !p.isPaused {
		p.handleAbort()
	}
}

func (p *pipe) releaseInput(size int) {
	if size > 0 {
		p.connection.limits.unreadBytes.Add(-int64(size))
		p.callConnection(func(c *Connection) { c.releaseInput(p.route, size) })
	}
}

func (p *pipe) handleConnectionEnd() {
	p.hasConnectionEnded = true
	p.handleAcknowledgment(p.unwrittenBytes)
	p.deliverUnread()
}

func (p *pipe) handleAbort() {
	if handler := p.handler; p.markClosed() {
		handler.OnClose(io.EOF)
	}
}

func (p *pipe) markClosed() (wasOpen bool) {
	if p.isClosed {
		return false
	}
	size := len(p.unread)
	p.isClosed, p.handler, p.unread, p.unwrittenBytes = true, nil, nil, 0
	p.releaseInput(size)
	return true
}

func (p *pipe) SetReadPaused(isPaused bool) {
	if p.isPaused && !isPaused && (len(p.unread) > 0 || p.hasConnectionEnded) {
		p.loop.Defer(p.deliverUnread)
	}
	p.isPaused = isPaused
}

func (p *pipe) SetHandler(handler env.ConnHandler) { p.handler = handler }

func (p *pipe) Close() {
	if p.markClosed() {
		p.callConnection(func(c *Connection) { c.closeRoute(p.route) })
	}
}

func (p *pipe) Abort() {
	if p.markClosed() {
		p.callConnection(func(c *Connection) { c.endRoute(p.route) })
	}
}

func (*pipe) IsConnecting() bool { return false }

// RemoteAddr returns zero. The [Server] knows the client's address.
func (*pipe) RemoteAddr() netip.AddrPort { return netip.AddrPort{} }

func (*pipe) MoveTo(env.Loop, func(env.Conn) env.ConnHandler) {
	panic("hocuspocus: a document must stay on the loop of Server.SelectLoop")
}

// GetTCPStatus lets the gateway measure its network through a pipe on the connection's loop.
func (p *pipe) GetTCPStatus() env.TCPStatus {
	if !p.isLocal() {
		return env.TCPStatus{}
	}
	return env.GetTCPStatus(p.connection.conn)
}
