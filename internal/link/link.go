package link

import (
	"container/list"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/tlsconn"
	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// congestionThreshold is the backlog at which a sender should wait for OnDrained.
	congestionThreshold = 1 << 20
	// maxBacklog fails a link whose sender does not wait.
	maxBacklog = 4 * protocol.MaxMessageSize
	// maxRetainedOutput is the largest output buffer that a link keeps through a tick without needing it.
	maxRetainedOutput = 256 << 10
	// backgroundReadSize is the most that a background link reads in one iteration of the loop.
	backgroundReadSize = 64 << 10
)

// ErrKeepaliveTimeout closes a link whose peer has stopped sending keepalives.
var ErrKeepaliveTimeout = errors.New("link: the peer is silent")

// Handler receives the events of a link.
type Handler interface {
	// OnMessage delivers a message, which the handler may retain. Its byte slices
	// share memory with other messages, so long-lived data should be cloned.
	OnMessage(l *Link, message protocol.Message)
	// OnClose reports that the link failed or that the peer closed it.
	OnClose(l *Link, err error)
}

// DrainHandler is a Handler that stops sending while its link is congested.
type DrainHandler interface {
	Handler
	// OnDrained reports that a link which was congested has no backlog.
	OnDrained(l *Link)
}

// KeepaliveHandler is a Handler that adds a message to the keepalives of an idle link.
type KeepaliveHandler interface {
	Handler
	// OnKeepalive reports that the link is about to write a keepalive.
	OnKeepalive(l *Link)
}

// ScratchHandler is a Handler that does not retain its most frequent messages, which the
// link then decodes without allocating them or copying its input.
type ScratchHandler interface {
	Handler
	// GetScratchMessage returns the empty value into which the next message of messageType is
	// decoded, or nil for a new one. Its byte slices are valid only during OnMessage.
	GetScratchMessage(messageType protocol.MessageType) protocol.Message
}

// scratchMessages are an endpoint's own frequent messages. Each is valid during one call.
type scratchMessages struct {
	sentKeepalive, receivedKeepalive protocol.Keepalive
	sentProbe, receivedProbe         protocol.Probe
}

// Link is one connection. No method calls the handler before it returns.
type Link struct {
	endpoint  *Endpoint
	element   *list.Element // in endpoint.links; nil once closed
	conn      env.Conn
	transport env.Conn // conn without TLS
	trust     connTrust
	handler   Handler
	accept    func(*Link) Handler // nil on the dialing side
	// scratchHandler is handler, or nil if that retains all messages.
	scratchHandler ScratchHandler

	address   string // of the peer, on the dialing side
	isRelayed bool
	// expectedNode is the node of [Endpoint.DialNode], or empty.
	expectedNode protocol.NodeID

	class protocol.LinkClass
	peer  protocol.Identity
	// peerFormat is the [protocol.Hello.LatestFormat] of the peer.
	peerFormat protocol.Format
	version    uint32 // zero until the peer's Hello

	output         []byte
	flushCallback  func()
	isFlushDue     bool
	wasCongested   bool
	hasLargeFlush  bool // since the last tick
	ticksSinceSend int
	lazyTicks      int // since output that waits for a flush was sent

	coalescing coalescing
	copies     copyState

	isRelaxed, isPeerRelaxed bool

	decoder           Decoder
	isReadPaused      bool
	lastReceived      env.Instant
	ticksSinceReceive int
	// recentInputSize counts the received bytes, and halves with each tick.
	recentInputSize int
	// replyDueTime is when the Hello or a reply became due, or zero. replyDueTicks is the
	// value of ticksSinceReceive at [Link.ExpectReply], or math.MaxInt.
	replyDueTicks int
	replyDueTime  env.Instant

	prober peerhealth.Prober
	// lastRoundTrip can be the age of the handshake. It is cleared after roundTripExpiry, because an idle link gets no new one.
	lastRoundTrip           time.Duration
	roundTripExpiry         env.Instant
	receipts                receiptTracker
	hasLinearRetransmission bool
	isProbeDue              bool
}

// Peer returns the identity of the other end, which is zero until it has been established.
func (l *Link) Peer() protocol.Identity { return l.peer }

// GetPeerFormat returns the newest stored format that the other end reads, or zero until the link has been established.
func (l *Link) GetPeerFormat() protocol.Format { return l.peerFormat }

// Class returns the class that the dialer chose.
func (l *Link) Class() protocol.LinkClass { return l.class }

// IsEstablished reports whether the handshake has completed.
func (l *Link) IsEstablished() bool { return l.version != 0 }

// IsClosed reports whether the link has closed or failed.
func (l *Link) IsClosed() bool { return l.element == nil }

// LastReceived returns when the link's current silence began: at the arrival of bytes, at its creation, or at [Link.ResumeKeepalives].
func (l *Link) LastReceived() env.Instant { return l.lastReceived }

// Backlog returns the number of sent bytes that the kernel has not accepted.
func (l *Link) Backlog() int { return len(l.output) + l.conn.Buffered() }

// IsCongested reports whether the sender should wait for [DrainHandler.OnDrained].
func (l *Link) IsCongested() bool { return l.Backlog() >= congestionThreshold }

// SetReadPaused stops or resumes reading. Messages that were already read are still delivered.
func (l *Link) SetReadPaused(paused bool) {
	l.isReadPaused = paused
	l.conn.SetReadPaused(paused)
}

// ReadInBackground limits the link's share of each iteration of the loop, for a transfer that no
// client waits for. From then on, the handler must not retain a message's byte slices.
func (l *Link) ReadInBackground() { l.decoder.reusesBuffer = true }

// Send encodes message before it returns, so the caller may reuse it. On a closed link it does nothing.
func (l *Link) Send(message protocol.Message) {
	if l.coalescing.minInterval > 0 {
		l.SendCoalesced(message, 0)
		return
	}
	l.scheduleFlush()
	l.SendLazily(message)
}

// SendLazily is like Send, but message waits up to a second to share a later write.
func (l *Link) SendLazily(message protocol.Message) {
	if l.IsClosed() {
		return
	}
	start := len(l.output)
	l.appendMessage(message)
	size := len(l.output) - start - headerSize
	switch backlog := l.Backlog(); {
	case size > protocol.MaxMessageSize:
		l.Fail(fmt.Errorf("link: %T has %d bytes, above the limit of %d", message, size, protocol.MaxMessageSize))
	case backlog > maxBacklog:
		l.Fail(fmt.Errorf("link: the backlog of %d bytes is above the limit of %d", backlog, maxBacklog))
	case backlog >= congestionThreshold:
		l.wasCongested = true
		l.scheduleFlush()
	}
}

// Flush writes the messages of [Link.SendLazily] at the end of the loop's iteration.
func (l *Link) Flush() { l.scheduleFlush() }

func (l *Link) appendMessage(message protocol.Message) {
	l.output = l.endpoint.appendMessage(l.output, message)
	l.receipts.sentCount++
	if l.copies.sentHelloSize == 0 {
		l.copies.sentHelloSize = uint64(len(l.output))
	}
}

// Close sends the pending messages and closes the link. The handler gets no further calls.
func (l *Link) Close() {
	l.handler = nil
	if !l.IsClosed() {
		l.flushOutput()
		l.writeDeferredOutput()
		l.removeFromEndpoint()
		l.conn.Close()
	}
}

// Fail resets the link and reports err to the handler's OnClose.
func (l *Link) Fail(err error) {
	if l.IsClosed() {
		return
	}
	l.removeFromEndpoint()
	l.conn.Abort()
	mayHaveBadPath := errors.Is(err, ErrKeepaliveTimeout) || l.isRelayed && !l.IsEstablished() && !errors.Is(err, ErrReplaced)
	if mayHaveBadPath && !isTestClass(l.class) {
		l.endpoint.router.reportOverdue(l.address, 0)
	}
	l.endpoint.loop.Defer(func() {
		if l.handler != nil && !l.endpoint.isClosed {
			l.handler.OnClose(l, err)
		}
	})
}

func (l *Link) setHandler(handler Handler) {
	l.handler = handler
	l.scratchHandler, l.decoder.copiesEachMessage = handler.(ScratchHandler)
	l.decoder.getScratch = l.getScratchMessage
}

func (l *Link) getScratchMessage(messageType protocol.MessageType) protocol.Message {
	switch scratch := &l.endpoint.scratch; {
	case messageType == protocol.TypeKeepalive:
		scratch.receivedKeepalive = protocol.Keepalive{}
		return &scratch.receivedKeepalive
	case messageType == protocol.TypeProbe:
		scratch.receivedProbe = protocol.Probe{}
		return &scratch.receivedProbe
	case l.scratchHandler != nil:
		return l.scratchHandler.GetScratchMessage(messageType)
	}
	return nil
}

func (l *Link) removeFromEndpoint() {
	l.endpoint.links.Remove(l.element)
	l.element, l.output = nil, nil
}

// setConn runs the link over conn, through TLS if configured, and returns the handler for conn.
func (l *Link) setConn(conn env.Conn) (handler env.ConnHandler) {
	l.transport = conn
	l.trust.isDialer = l.accept == nil
	l.conn, handler = l.endpoint.secureConn(conn, &l.trust, connHandler{l})
	return handler
}

func (l *Link) scheduleFlush() {
	if !l.isFlushDue && !l.IsClosed() {
		l.isFlushDue = true
		l.endpoint.loop.Defer(l.flushCallback)
	}
}

func (l *Link) flushOutput() {
	l.isFlushDue = false
	if len(l.output) == 0 {
		return
	}
	if l.isProbeDue {
		l.appendProbe()
	}
	l.writeOutput(l.output)
	l.endpoint.writtenBytes += uint64(len(l.output))
	l.receipts.recordWrite(l.endpoint.loop.Now())
	l.coalescing.recordFlush(l.endpoint.loop.Now())
	l.ticksSinceSend, l.lazyTicks = 0, 0
	l.hasLargeFlush = l.hasLargeFlush || len(l.output) > maxRetainedOutput
	l.output = l.output[:0]
	if l.wasCongested {
		// Posting keeps a bulk sender from occupying the loop with deferred flushes.
		l.endpoint.loop.Post(l.notifyDrained)
	}
}

func (l *Link) notifyDrained() {
	if !l.wasCongested || l.IsClosed() || l.conn.Buffered() > 0 {
		return
	}
	l.wasCongested = l.IsCongested()
	if handler, ok := l.handler.(DrainHandler); ok && !l.wasCongested {
		handler.OnDrained(l)
	}
}

// connHandler keeps the methods of env.ConnHandler out of the API of Link.
type connHandler struct{ *Link }

func (l connHandler) GetReadLimit() int {
	if l.decoder.reusesBuffer { // set by ReadInBackground
		return backgroundReadSize
	}
	return math.MaxInt
}

func (l connHandler) OnDrained() { l.notifyDrained() }

func (l connHandler) OnClose(err error) {
	if errors.Is(err, tlsconn.ErrHandshake) && l.accept != nil {
		l.endpoint.logger.Debug("refused a link", "remote_address", l.conn.RemoteAddr(), "error", err)
	}
	if errors.Is(err, io.EOF) && !l.IsEstablished() {
		err = fmt.Errorf("%w before the handshake; check that both ends or neither use TLS", err)
	}
	l.Fail(err)
	// A firewall or a router can fail a connect at once, so that the link never becomes overdue.
	if l.accept == nil && !l.IsEstablished() && !isTestClass(l.class) {
		l.endpoint.router.reportOverdue(l.address, 0)
	}
}

func (l connHandler) OnData(data []byte) { l.decodeInput(l.copies.skipCopiedInput(data)) }

func (l *Link) decodeInput(data []byte) {
	l.copies.decodedCount += uint64(len(data))
	l.lastReceived, l.ticksSinceReceive, l.replyDueTicks, l.replyDueTime = l.endpoint.loop.Now(), 0, math.MaxInt, 0
	l.recentInputSize += len(data)
	var relayRequest *protocol.Hello
	err := l.decoder.Feed(data, func(message protocol.Message) bool {
		if !l.IsEstablished() {
			relayRequest = l.completeHandshake(message)
		} else if keepalive, ok := message.(*protocol.Keepalive); ok {
			l.handleKeepalive(keepalive)
		} else if probe, ok := message.(*protocol.Probe); ok {
			l.handleProbe(probe)
		} else {
			l.endpoint.loop.CountMessage()
			l.handler.OnMessage(l, message)
		}
		return !l.IsClosed() && relayRequest == nil
	})
	if relayRequest != nil {
		l.endpoint.startRelay(l, relayRequest)
	}
	if err != nil && l.IsEstablished() {
		l.endpoint.logMalformedMessage(l.peer, err)
	}
	if err != nil {
		l.Fail(err)
	}
}
