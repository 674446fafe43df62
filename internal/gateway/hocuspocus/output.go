package hocuspocus

import (
	"bytes"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	// maxBufferedBytes bounds the output that the connection itself adds for a client that does not read.
	maxBufferedBytes = 1 << 20
	// lingerTimeout bounds the wait of a closed document's last writes. A provider reconnects after that long without a message.
	lingerTimeout = 30 * time.Second
)

// outputState is the state of the frames to the client. WebSocket cannot interleave
// the fragments of two messages, so the documents take turns between messages.
type outputState struct {
	// writer has written a part of a message, or is nil.
	writer *route
	// waitingRoutes have writes, and are served round-robin.
	waitingRoutes []*route
	// notices are the connection's own data frames, which wait for the end of a message.
	notices []byte
	// blockedRoute wrote the blockedSize bytes that the connection has buffered, or is nil.
	blockedRoute      *route
	blockedSize       int
	isPingOutstanding bool
}

// tryWrite reports whether the connection has taken data, which is whole frames of r, without a queue or a buffer.
// Otherwise the pipe gets an acknowledgment later. It copies what it retains.
func (c *Connection) tryWrite(r *route, data []byte) (isWritten bool) {
	out := &c.output
	switch {
	case c.isClosed || r.hasEnded:
		return true
	case len(r.writes) == 0 && c.conn.Buffered() == 0 && (out.writer == nil || out.writer == r):
		wasInMessage := out.writer != nil
		isWritten = c.writeFrames(r, data)
		if wasInMessage {
			c.flushWrites()
		}
		return isWritten
	case len(r.writes) == 0:
		out.waitingRoutes = append(out.waitingRoutes, r)
	}
	r.writes = append(r.writes, bytes.Clone(data))
	return false
}

// writeFrames omits the frames that concern only the document. It reports whether the connection has buffered nothing.
func (c *Connection) writeFrames(r *route, data []byte) (isWritten bool) {
	out, start := &c.output, 0
	for offset := 0; offset < len(data); {
		header, headerSize := websocket.ParseHeader(data[offset:])
		end, isOmitted := offset+headerSize+int(header.Length), false
		switch {
		case header.OpCode == websocket.OpClose:
			r.closePayload, isOmitted = append([]byte{}, data[offset+headerSize:end]...), true
		case header.OpCode == websocket.OpPing:
			isOmitted = out.isPingOutstanding
			r.awaitsPong, out.isPingOutstanding = true, true
		case header.OpCode == websocket.OpPong:
		case r.isDetached() && out.writer != r:
			isOmitted = true
		case header.Fin && header.OpCode == websocket.OpBinary && header.Rsv == 0 && isDenial(data[offset+headerSize:end]):
			r.denial, isOmitted = bytes.Clone(data[offset:end]), true
		case header.Fin:
			out.writer = nil
		default:
			out.writer = r
		}
		if isOmitted {
			c.conn.Write(data[start:offset])
			start = end
		}
		offset = end
	}
	c.conn.Write(data[start:])
	if c.conn.Buffered() == 0 {
		return true
	}
	out.blockedRoute, out.blockedSize = r, len(data)
	return false
}

func (c *Connection) writePong(payload []byte) {
	if c.conn.Buffered() < maxBufferedBytes {
		c.conn.Write(websocket.AppendFrame(nil, websocket.OpPong, payload))
	}
}

// queueNotice can abort the connection.
func (c *Connection) queueNotice(frame []byte) {
	if c.isClosed {
		return
	}
	if len(c.output.notices)+c.conn.Buffered() >= maxBufferedBytes {
		c.abortConnection()
		return
	}
	c.output.notices = append(c.output.notices, frame...)
	c.flushNotices()
}

func (c *Connection) flushNotices() {
	if out := &c.output; out.writer == nil && out.notices != nil {
		c.conn.Write(out.notices)
		out.notices = nil
	}
}

// OnDrained implements [env.ConnHandler].
func (c *Connection) OnDrained() {
	if out := &c.output; out.blockedRoute != nil {
		c.acknowledgeWrite(out.blockedRoute, out.blockedSize)
		out.blockedRoute = nil
	}
	c.flushWrites()
}

func (c *Connection) flushWrites() {
	out := &c.output
	for c.flushNotices(); !c.isClosed && c.conn.Buffered() == 0; c.flushNotices() {
		index := slices.IndexFunc(out.waitingRoutes, func(r *route) bool { return out.writer == nil || out.writer == r })
		if index < 0 {
			return
		}
		r := out.waitingRoutes[index]
		if out.waitingRoutes = slices.Delete(out.waitingRoutes, index, index+1); r.hasEnded {
			continue
		}
		data := r.writes[0]
		if r.writes = slices.Delete(r.writes, 0, 1); len(r.writes) > 0 {
			out.waitingRoutes = append(out.waitingRoutes, r)
		}
		if c.writeFrames(r, data) {
			c.acknowledgeWrite(r, len(data))
		}
		if r.isEnding && len(r.writes) == 0 {
			c.endRoute(r)
		}
	}
}

func (c *Connection) acknowledgeWrite(r *route, size int) {
	r.pipe.loop.Post(func() { r.pipe.handleAcknowledgment(size) })
}

// closeRoute ends r after its writes.
func (c *Connection) closeRoute(r *route) {
	if r.isEnding = true; len(r.writes) == 0 {
		c.endRoute(r)
	} else {
		c.loop.AfterFunc(lingerTimeout, func() { c.endRoute(r) })
	}
}
