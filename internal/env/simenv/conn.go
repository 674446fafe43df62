package simenv

import (
	"cmp"
	"container/list"
	"errors"
	"io"
	"net/netip"
	"syscall"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	maxReadSize = 64 << 10
	// splitOdds is the inverse probability that a read ends at a random offset.
	splitOdds = 16
)

// remoteAddress is the default of every peer, as behind a load balancer, so it is private.
var remoteAddress = netip.MustParseAddrPort("10.10.0.1:1024")

// segment is one write in flight, or with err set, the end of the stream.
type segment struct {
	data      []byte // the part of buffer that the peer has not read
	buffer    []byte
	err       error
	arrival   env.Instant
	lossCount int
	// isUnsent says that the segment has used no interface yet, because its connection was not established or its route was blocked.
	isUnsent, isFirst bool
}

// conn is one end of a connection. It holds what it has written until the peer reads it.
type conn struct {
	network  *Network
	process  *Process
	element  *list.Element // in network.conns; nil once closed
	route    route
	peer     *conn // nil until connected
	handler  env.ConnHandler
	tap      func(data []byte)
	isDialer bool
	isPrompt bool
	// deliverCallback is deliver, whose method value would be allocated at each use.
	deliverCallback func()

	output              []segment
	outputSize          int
	isDeliveryScheduled bool
	isReadPaused        bool
	isEndDeferred       bool // OnInputEnd has paused reads
	isMoving            bool
	isReset             bool
	hasSent             bool
	hasLinearTimeouts   bool
	segmentCounts       env.SegmentCounts
	status              env.TCPStatus
	pendingAcks         []pendingAck
	droppedSize         int // bytes that wait for a retransmission after a packetQueue was full
}

func (n *Network) newConn(process *Process, r route) *conn {
	c := &conn{network: n, process: process, route: r}
	c.deliverCallback = c.deliver
	c.element = n.conns.PushBack(c)
	return c
}

func (c *conn) isClosed() bool { return c.element == nil }

func (c *conn) Write(data []byte) {
	if !c.isClosed() && !c.isReset && len(data) > 0 {
		buffer := append(c.network.buffers.takeBuffer(len(data)), data...)
		c.send(segment{data: buffer, buffer: buffer})
	}
}

func (c *conn) Buffered() int {
	if c.isClosed() {
		return 0
	}
	return max(0, c.outputSize-c.network.WindowSize)
}

func (c *conn) IsConnecting() bool { return c.peer == nil && !c.isClosed() }

func (c *conn) SetReadPaused(paused bool) {
	c.isReadPaused = paused
	if !paused && c.peer != nil {
		c.peer.scheduleDelivery()
	}
	if !paused && c.isEndDeferred {
		c.isEndDeferred = false
		c.process.Post(func() { c.fail(io.EOF) })
	}
}

func (c *conn) SetHandler(handler env.ConnHandler) { c.handler = handler }

func (c *conn) MoveTo(target env.Loop, adopt func(env.Conn) env.ConnHandler) {
	c.isMoving = true
	target.Post(func() {
		c.isMoving = false
		c.handler = adopt(c)
		c.SetReadPaused(c.isReadPaused)
	})
}

func (c *conn) RemoteAddr() netip.AddrPort {
	return cmp.Or(c.network.RemoteAddresses[c.route.to], remoteAddress)
}

func (c *conn) Close() {
	if !c.isClosed() {
		c.send(segment{err: io.EOF})
		c.release()
	}
}

// CloseWrite ends only the sending direction, as [net.TCPConn.CloseWrite] does.
func (c *conn) CloseWrite() { c.send(segment{err: io.EOF}) }

func (c *conn) Abort() {
	if !c.isClosed() {
		c.discardOutput(c.network.WindowSize)
		c.send(segment{err: syscall.ECONNRESET})
		c.release()
	}
}

func (c *conn) release() {
	c.network.conns.Remove(c.element)
	c.element = nil
	c.SetReadPaused(false) // a closed end discards its input
}

func (c *conn) fail(err error) {
	if c.isMoving {
		c.process.Post(func() { c.fail(err) })
		return
	}
	if errors.Is(err, io.EOF) && !c.isClosed() {
		env.NotifyInputEnd(c.handler)
		if c.isEndDeferred = c.isReadPaused; c.isEndDeferred {
			return
		}
	}
	if !c.isClosed() {
		c.Abort()
		c.handler.OnClose(err)
	}
}

func (c *conn) reset() {
	c.isReset = true
	c.discardOutput(0)
	c.network.world.scheduleEvent(c.process, c.network.drawDelay(c.route), func() { c.fail(syscall.ECONNRESET) })
}

// discardOutput keeps the first keptSize bytes in flight. Without a peer, none have left.
func (c *conn) discardOutput(keptSize int) {
	if keptSize == 0 || c.peer == nil {
		c.output, c.outputSize = nil, 0
	}
	for c.outputSize > keptSize {
		last := &c.output[len(c.output)-1]
		excess := min(c.outputSize-keptSize, len(last.data))
		c.outputSize -= excess
		last.data = last.data[:len(last.data)-excess]
		if len(last.data) == 0 {
			c.output = c.output[:len(c.output)-1]
		}
	}
}

func (c *conn) send(s segment) {
	s.isFirst = !c.hasSent && s.err == nil
	s.isUnsent = c.peer == nil || c.network.blocked[c.route]
	s.arrival = c.network.world.Now()
	if !s.isUnsent {
		s.arrival = c.network.queueWrite(c.route, len(s.data), s.isFirst)
	}
	s.arrival = s.arrival.Add(c.queuePackets(len(s.data)) + c.network.drawDelay(c.route))
	c.applyLoss(&s)
	c.expectAck(&s)
	c.hasSent = true
	c.output = append(c.output, s)
	c.outputSize += len(s.data)
	c.scheduleDelivery()
}

func (c *conn) scheduleDelivery() {
	if !c.isDeliveryScheduled && c.peer != nil && len(c.output) > 0 {
		c.isDeliveryScheduled = true
		c.network.world.scheduleEvent(nil, c.output[0].arrival.Sub(c.process.Now()), c.deliverCallback)
	}
}

// deliver hands the segments that have arrived to the peer, if it can read them.
func (c *conn) deliver() {
	c.isDeliveryScheduled = false
	switch receiver := c.peer; {
	case len(c.output) == 0:
	case c.network.blocked[c.route]:
		c.isDeliveryScheduled = true
		c.network.onHeal = append(c.network.onHeal, c.deliver)
	case c.output[0].isUnsent:
		c.queueUnsentSegments()
		c.deliver()
	case receiver.isClosed() && c.isReadPaused && c.Buffered() > 0:
		c.reset() // As in the reactor, a pending write reports the failure although reading is paused.
	case receiver.isClosed():
		hasData := c.outputSize > 0
		if c.discardOutput(0); hasData && !c.isClosed() {
			receiver.send(segment{err: syscall.ECONNRESET})
		}
	case receiver.isReadPaused || receiver.isMoving:
	case receiver.process.isPaused || len(receiver.process.backlog) > 0 || receiver.handler == nil:
		receiver.process.Post(c.scheduleDelivery)
	case c.output[0].arrival > c.process.Now():
		c.scheduleDelivery()
	case !receiver.process.tryPoll(receiver.isPrompt):
		c.isDeliveryScheduled = true
		c.network.world.scheduleEvent(nil, receiver.process.polls.NextPollTime.Sub(c.process.Now()), c.deliverCallback)
	case c.output[0].err != nil:
		receiver.fail(c.output[0].err)
	default:
		limit := min(env.GetReadLimit(receiver.handler), maxReadSize)
		if limit == 0 {
			return
		}
		data := c.takeArrivedData(limit)
		if c.tap != nil {
			c.tap(data) // may pause or kill the receiver
		}
		receiver.process.runStep(func() {
			if !receiver.isClosed() && !receiver.isReset {
				receiver.handler.OnData(data)
				clear(data) // A real loop reuses its read buffer, so a handler that retains data must fail here too.
			}
			c.network.buffers.releaseBuffer(data)
		})
		c.scheduleDelivery()
	}
}

// queueUnsentSegments charges nothing if either end has closed, because a reset ends a real connection's retransmissions.
func (c *conn) queueUnsentSegments() {
	for index := range c.output {
		if s := &c.output[index]; s.isUnsent {
			s.isUnsent = false
			if !c.isClosed() && !c.peer.isClosed() {
				s.arrival = max(s.arrival, c.network.queueWrite(c.route, len(s.data), s.isFirst))
			}
		}
	}
}

func (c *conn) takeArrivedData(limit int) (data []byte) {
	if random := c.network.world.random; random.IntN(splitOdds) == 0 {
		limit = 1 + random.IntN(min(limit, c.outputSize))
	}
	data = c.network.buffers.takeBuffer(min(limit, c.outputSize))
	for len(data) < limit && len(c.output) > 0 && c.output[0].err == nil && !c.output[0].isUnsent && c.output[0].arrival <= c.process.Now() {
		first := &c.output[0]
		size := min(len(first.data), limit-len(data))
		data = append(data, first.data[:size]...)
		first.data = first.data[size:]
		if len(first.data) == 0 {
			c.network.buffers.releaseBuffer(first.buffer)
			c.output = dropFirst(c.output)
		}
	}
	wasBuffered := c.Buffered() > 0
	c.outputSize -= len(data)
	if wasBuffered && c.Buffered() == 0 {
		c.network.world.scheduleEvent(c.process, c.network.drawDelay(c.peer.route), func() {
			if !c.isClosed() && !c.isMoving && c.Buffered() == 0 {
				c.handler.OnDrained()
			}
		})
	}
	return data
}
