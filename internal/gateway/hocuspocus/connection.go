package hocuspocus

import (
	"iter"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	// MaxDocuments bounds the addresses of one connection, including closed ones that their providers have not detached.
	MaxDocuments = 1000
	// refusalDelay is how long after its first message a connection waits for a second document, if the first is refused.
	refusalDelay = time.Second
)

// Limits are shared by the connections of a gateway.
type Limits struct {
	// MaxFrameRate bounds the frames per second of one connection.
	MaxFrameRate int
	// IdleTimeout ends a connection without an open document.
	IdleTimeout time.Duration
	// MaxUnreadBytes bounds the input that all connections have read ahead of their documents, and separately that which awaits a handshake.
	MaxUnreadBytes int64
	// ConnectionCount is incremented for each document, whose handler decrements it. A connection without documents counts as one.
	ConnectionCount *atomic.Int64

	unreadBytes, heldBytes atomic.Int64
}

// Server serves the documents of one connection.
type Server interface {
	// SelectLoop returns the loop of the document at address.
	SelectLoop(address string) env.Loop
	// AcceptDocument runs on that loop. conn carries WebSocket frames, without an upgrade, and cannot be moved.
	AcceptDocument(address string, conn env.Conn) env.ConnHandler
}

// Connection divides an upgraded WebSocket among documents, by the address that starts each message. It forwards frames as
// they arrive, and reassembles no message. To its handler, each document looks like a connection with one provider.
//
// The invariant is that a provider is told when its messages stop reaching its room. Only a new handshake can repair
// that, and a provider starts one only on a new connection or at its application's request.
//
// Suppose that one of three documents closes with 1013. Its provider gets a message of typeClose, and its further input is
// discarded without acknowledgments. The other two continue. Unless a handshake follows within reconnectDelay, the connection
// closes with 1013, and all three reconnect. After a permanent refusal, such as 4403, the connection stays open.
type Connection struct {
	loop   env.Loop
	conn   env.Conn
	server Server
	limits *Limits

	// routes has those that have not ended, oldest first.
	routes []*route
	// lastRoute is the newest route, and lastProvider has sent the last message.
	lastRoute    *route
	lastProvider *provider
	// providers is nil until the connection has had a second address. It omits the detached ones.
	providers map[string]*provider
	// heldBytes is the size of the providers' frames that wait for a route.
	heldBytes int
	startTime env.Instant
	// closeTimer is nil unless routes is empty.
	closeTimer env.Timer
	// clientClose is the payload of the client's Close frame, and not nil once that has arrived.
	clientClose []byte
	// hasLostInput says that the echo of that frame would be a false confirmation.
	hasLostInput bool
	// hasVersionedProviders says that a token message has named its provider's version, as they do from version 4 on.
	hasVersionedProviders bool
	// hasProbed says that detachProvider has requested a token.
	hasProbed         bool
	allowsCompression bool
	isClosed          bool

	input  inputState
	output outputState
}

// route is the connection's end of a document. Only the connection's loop uses it.
type route struct {
	// provider is nil once that has left. Output is then discarded, because another provider may take the address.
	provider *provider
	pipe     pipe
	progress handshakeProgress
	// unreadBytes have been sent to the pipe, and not yet to its handler.
	unreadBytes int
	// writes wait for the connection.
	writes [][]byte
	// closePayload is that of the document's Close frame, or nil if it has written none.
	closePayload []byte
	// denial is a frame that waits for the end of the route. A provider can answer it with a handshake, which must open a new one.
	denial     []byte
	isEnding   bool // its pipe has closed, and writes remain
	hasEnded   bool
	awaitsPong bool
}

// Options describes a connection.
type Options struct {
	Server Server
	Limits *Limits
	// FirstAddress is that of the first message. It is the only address that Server can get although it is invalid.
	FirstAddress      string
	AllowsCompression bool
}

// NewConnection returns the new handler of conn, which Limits.ConnectionCount must include. It needs all input since the upgrade.
func NewConnection(loop env.Loop, conn env.Conn, options Options) *Connection {
	c := &Connection{
		loop: loop, conn: conn, server: options.Server, limits: options.Limits, allowsCompression: options.AllowsCompression, startTime: loop.Now(),
	}
	c.lastProvider = &provider{address: options.FirstAddress}
	c.openRoute(c.lastProvider)
	return c
}

func (c *Connection) isShared() bool { return c.providers != nil }

func (r *route) isDetached() bool { return r.provider == nil }

func (c *Connection) openRoute(p *provider) *route {
	r, address := &route{provider: p}, p.address
	p.route, c.lastRoute = r, r
	c.setProviderState(p, providerOpen)
	r.pipe = pipe{connection: c, route: r, loop: c.server.SelectLoop(address)}
	if len(c.routes) > 0 {
		c.limits.ConnectionCount.Add(1)
	}
	c.routes = append(c.routes, r)
	stopTimer(&c.closeTimer)
	if r.pipe.isLocal() {
		r.pipe.handler = c.server.AcceptDocument(address, &r.pipe)
	} else {
		r.pipe.loop.Post(func() { r.pipe.handler = c.server.AcceptDocument(address, &r.pipe) })
	}
	return r
}

// beginSharing follows the first message with a second address.
func (c *Connection) beginSharing() {
	if c.isShared() {
		return
	}
	c.providers = map[string]*provider{}
	if first := c.lastProvider; first.state != providerDetached {
		c.providers[first.address] = first
		if first.state == providerClosed {
			c.announceEnd(first, c.lastRoute)
		}
	}
}

func (c *Connection) iterateProviders() iter.Seq[*provider] {
	if c.isShared() {
		return maps.Values(c.providers)
	}
	return slices.Values([]*provider{c.lastProvider})
}

// endRoute follows the last write of r. Its handler has stopped counting in Limits.ConnectionCount, or soon will.
func (c *Connection) endRoute(r *route) {
	if r.hasEnded || c.isClosed {
		return
	}
	r.hasEnded, r.writes = true, nil
	c.routes = slices.DeleteFunc(c.routes, func(other *route) bool { return other == r })
	if len(c.routes) == 0 {
		c.limits.ConnectionCount.Add(1)
	}
	c.releaseInput(r, r.unreadBytes)
	if !r.isDetached() {
		r.provider.route = nil
		c.setProviderState(r.provider, providerClosed)
		if r.denial != nil {
			c.queueNotice(r.denial)
		}
	}
	code, reason := r.getCloseStatus()
	isEcho := c.clientClose != nil && r.closePayload != nil && string(r.closePayload) == string(c.clientClose)
	c.hasLostInput = c.hasLostInput || !isEcho && (!r.isDetached() || code != protocol.CloseNormal)
	switch isOnlyRoute := !c.isShared() && r == c.lastRoute; {
	case isOnlyRoute && r.closePayload == nil:
		c.abortConnection()
	case isOnlyRoute && (c.output.writer == r || !r.isDetached() && !isPermanent(code)):
		c.closeLikeLastRoute()
	case c.output.writer == r:
		c.closeWithStatus(protocol.CloseTryAgainLater, "lost output: a document closed within a message")
	case c.clientClose != nil:
		c.answerClientClose()
	case r.isDetached():
		c.scheduleIdleClose(c.limits.IdleTimeout)
	case isOnlyRoute:
		c.scheduleIdleClose(c.startTime.Add(refusalDelay).Sub(c.loop.Now()))
	case code == protocol.CloseGatewayDraining: // That code would also confirm the messages of the other documents.
		c.closeWithStatus(protocol.CloseTryAgainLater, reason)
	default:
		c.announceEnd(r.provider, r)
		c.scheduleIdleClose(c.limits.IdleTimeout)
	}
}

// isPermanent reports whether a new handshake would have the same result as the one that ended with code.
func isPermanent(code protocol.CloseCode) bool {
	return code == protocol.CloseNormal || code == protocol.ClosePolicyViolation || code >= 3000
}

func (r *route) getCloseStatus() (protocol.CloseCode, string) {
	if r.closePayload == nil {
		return protocol.CloseTryAgainLater, "overload: the document's input or output is stalled"
	}
	return websocket.DecodeClose(r.closePayload)
}

// scheduleIdleClose does nothing while the connection has a route.
func (c *Connection) scheduleIdleClose(delay time.Duration) {
	switch {
	case len(c.routes) > 0 || c.isClosed:
	case delay <= 0:
		c.closeIdleConnection()
	default:
		c.closeTimer = c.loop.AfterFunc(delay, c.closeIdleConnection)
	}
}

func (c *Connection) closeIdleConnection() {
	if c.isShared() {
		c.closeWithStatus(protocol.CloseTryAgainLater, "the connection has no open document")
	} else {
		c.closeLikeLastRoute()
	}
}

// answerClientClose waits for the last document. Like that of a socket, its echo confirms all of the client's messages.
func (c *Connection) answerClientClose() {
	switch {
	case len(c.routes) > 0:
	case !c.isShared():
		c.closeLikeLastRoute()
	default:
		c.echoClientClose()
	}
}

// closeLikeLastRoute closes a connection that is not shared.
func (c *Connection) closeLikeLastRoute() {
	if payload := c.lastRoute.closePayload; c.clientClose != nil && string(payload) == string(c.clientClose) {
		c.echoClientClose()
	} else {
		c.closeWithPayload(payload)
	}
}

func (c *Connection) echoClientClose() {
	if c.hasLostInput || slices.ContainsFunc(slices.Collect(c.iterateProviders()), (*provider).hasUnsentInput) {
		c.closeWithStatus(protocol.CloseTryAgainLater, "a document was closed: its last messages may not have committed")
	} else {
		c.closeWithPayload(c.clientClose)
	}
}

func (c *Connection) abortConnection() {
	c.conn.Abort()
	c.OnClose(nil)
}

func (c *Connection) closeWithStatus(code protocol.CloseCode, reason string) {
	c.closeWithPayload(websocket.EncodeClose(code, reason))
}

func (c *Connection) closeWithPayload(payload []byte) {
	if !c.isClosed {
		c.OnClose(nil)
		env.Cork(c.conn)
		c.conn.Write(websocket.AppendFrame(nil, websocket.OpClose, payload))
		c.conn.Close()
	}
}

// OnClose implements [env.ConnHandler]. Each document still gets the input that has been read for it.
func (c *Connection) OnClose(error) {
	if c.isClosed {
		return
	}
	c.isClosed = true
	for _, timer := range []*env.Timer{&c.closeTimer, &c.input.stallTimer, &c.input.rateTimer} {
		stopTimer(timer)
	}
	for p := range c.iterateProviders() {
		c.releaseProvider(p)
	}
	if len(c.routes) == 0 {
		c.limits.ConnectionCount.Add(-1)
	}
	for _, r := range c.routes {
		r.writes = nil
		r.pipe.loop.Post(r.pipe.handleConnectionEnd)
	}
}

// OnInputEnd implements [env.InputEndHandler]. A half-closed client can still read the answer to its Close frame.
func (c *Connection) OnInputEnd() {
	if c.clientClose != nil {
		c.input.hasEnded = true
		c.updateReadPause()
	}
}

func stopTimer(timer *env.Timer) {
	if *timer != nil {
		(*timer).Stop()
		*timer = nil
	}
}
