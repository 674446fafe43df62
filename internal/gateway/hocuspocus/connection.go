package hocuspocus

import (
	"fmt"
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
	// reconnectDelay is how long a provider has to repeat its handshake, before the whole connection is made to reconnect.
	reconnectDelay = 3 * time.Second
)

// Limits are shared by the connections of a gateway.
type Limits struct {
	// MaxFrameRate bounds the frames per second of one connection.
	MaxFrameRate int
	// IdleTimeout ends a connection without an open document.
	IdleTimeout time.Duration
	// MaxUnreadBytes bounds the input that all connections have read ahead of their documents.
	MaxUnreadBytes int64
	// ConnectionCount is incremented for each document, whose handler decrements it. A connection without documents counts as one.
	ConnectionCount *atomic.Int64

	unreadBytes atomic.Int64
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
	// lastRoute got the last message, and is the only route of a connection that is not shared.
	lastRoute *route
	// routesByAddress is nil until the connection has had a second address. It includes ended routes, and omits detached ones.
	routesByAddress map[string]*route
	startTime       env.Instant
	// closeTimer runs while routes is empty, and reconnectTimer while a route needs a handshake. Each is nil otherwise.
	closeTimer, reconnectTimer env.Timer
	// clientClose is the payload of the client's Close frame, and not nil once that has arrived.
	clientClose []byte
	// hasLostInput says that the echo of that frame would be a false confirmation.
	hasLostInput      bool
	allowsCompression bool
	isClosed          bool

	input  inputState
	output outputState
}

// route is the connection's end of a document. Only the connection's loop uses it.
type route struct {
	address string
	pipe    pipe
	// unreadBytes have been sent to the pipe, and not yet to its handler.
	unreadBytes int
	// writes wait for the connection.
	writes [][]byte
	// closePayload is that of the document's Close frame, or nil if it has written none.
	closePayload []byte
	// denial is a frame that waits for the end of the route. A provider can answer it with a token, which must open a new one.
	denial []byte
	// isDetached says that the provider has left. Output is discarded, because another provider may take the address.
	isDetached     bool
	isEnding       bool // its pipe has closed, and writes remain
	hasEnded       bool
	needsHandshake bool
	awaitsPong     bool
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
	c.lastRoute = c.openRoute(options.FirstAddress)
	return c
}

func (c *Connection) isShared() bool { return c.routesByAddress != nil }

func (c *Connection) openRoute(address string) *route {
	r := &route{address: address}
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

// selectRoute returns the route of a message that starts with prefix, or nil to discard it.
func (c *Connection) selectRoute(prefix []byte) *route {
	address, body := CutField(prefix)
	r := c.lastRoute
	switch {
	case hasInvalidAddress(prefix): // The room of lastRoute would close an unrelated document.
		if IsValidAddress(r.address) { // Otherwise this is the first provider, whose refusal may close the connection.
			c.beginSharing()
		}
		c.hasLostInput = true
		return nil
	case address == nil: // The room ignores or refuses it.
		body = nil
	case string(address) != r.address:
		c.beginSharing()
		r = c.routesByAddress[string(address)]
	}
	isClose := hasType(body, typeClose)
	if isNew := r == nil || r.isDetached; body != nil && !isClose && (isNew || r.hasEnded && hasType(body, TypeToken)) {
		r = c.replaceRoute(r, string(address))
	}
	if r == nil {
		return nil
	}
	c.lastRoute = r
	if isClose {
		r.isDetached = true
		delete(c.routesByAddress, r.address)
	}
	if isClose || !r.hasEnded && hasType(body, typeSyncStep1) {
		r.needsHandshake = false
	}
	if r.hasEnded {
		return nil
	}
	return r
}

// beginSharing follows the first message with a second address.
func (c *Connection) beginSharing() {
	if c.isShared() {
		return
	}
	c.routesByAddress = map[string]*route{}
	if first := c.lastRoute; !first.isDetached {
		c.routesByAddress[first.address] = first
		if first.hasEnded {
			c.announceEnd(first)
		}
	}
}

// replaceRoute opens a route for address. previous may be nil. It returns nil if it has closed the connection.
func (c *Connection) replaceRoute(previous *route, address string) *route {
	if c.isClosed {
		return nil
	}
	if previous == nil && len(c.routesByAddress) >= MaxDocuments || len(c.routes) >= 2*MaxDocuments {
		c.closeWithStatus(protocol.ClosePolicyViolation, fmt.Sprintf("too many documents: the limit is %d per connection", MaxDocuments))
		return nil
	}
	c.chargeRate(openCost)
	r := c.openRoute(address)
	r.needsHandshake = previous != nil && previous.needsHandshake
	if c.isShared() {
		c.routesByAddress[address] = r
	}
	return r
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
	if r.denial != nil && !r.isDetached {
		c.queueNotice(r.denial)
	}
	code, reason := r.getCloseStatus()
	isEcho := c.clientClose != nil && r.closePayload != nil && string(r.closePayload) == string(c.clientClose)
	c.hasLostInput = c.hasLostInput || !isEcho && (!r.isDetached || code != protocol.CloseNormal)
	switch isOnlyRoute := !c.isShared() && r == c.lastRoute; {
	case isOnlyRoute && r.closePayload == nil:
		c.abortConnection()
	case isOnlyRoute && (c.output.writer == r || !r.isDetached && !isPermanent(code)):
		c.closeWithPayload(r.closePayload)
	case c.output.writer == r:
		c.closeWithStatus(protocol.CloseTryAgainLater, "lost output: a document closed within a message")
	case c.clientClose != nil:
		c.answerClientClose()
	case r.isDetached:
		c.scheduleIdleClose(c.limits.IdleTimeout)
	case isOnlyRoute:
		c.scheduleIdleClose(c.startTime.Add(refusalDelay).Sub(c.loop.Now()))
	case code == protocol.CloseGatewayDraining: // That code would also confirm the messages of the other documents.
		c.closeWithStatus(protocol.CloseTryAgainLater, reason)
	default:
		c.announceEnd(r)
		c.scheduleIdleClose(c.limits.IdleTimeout)
	}
}

// isPermanent reports whether a new handshake would have the same result as the one that ended with code.
func isPermanent(code protocol.CloseCode) bool {
	return code == protocol.CloseNormal || code == protocol.ClosePolicyViolation || code >= 3000
}

// announceEnd tells the provider of r. Its close event always has code 1000, so the reason starts with the document's code.
func (c *Connection) announceEnd(r *route) {
	code, reason := r.getCloseStatus()
	notice := EncodeMessage(r.address, typeClose, fmt.Sprintf("%d: %s", code, reason))
	c.queueNotice(websocket.AppendFrame(nil, websocket.OpBinary, notice))
	if r.needsHandshake = !isPermanent(code); r.needsHandshake && c.reconnectTimer == nil && !c.isClosed {
		c.reconnectTimer = c.loop.AfterFunc(reconnectDelay, c.reconnectIfNeeded)
	}
}

func (r *route) getCloseStatus() (protocol.CloseCode, string) {
	if r.closePayload == nil {
		return protocol.CloseTryAgainLater, "overload: the document's input or output is stalled"
	}
	return websocket.DecodeClose(r.closePayload)
}

func (c *Connection) reconnectIfNeeded() {
	c.reconnectTimer = nil
	for _, r := range c.routesByAddress {
		if r.needsHandshake {
			c.closeWithStatus(protocol.CloseTryAgainLater, "a closed document needs a new handshake")
			return
		}
	}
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
		c.closeWithPayload(c.lastRoute.closePayload)
	}
}

// answerClientClose waits for the last document. Like that of a socket, its echo confirms all of the client's messages.
func (c *Connection) answerClientClose() {
	switch {
	case len(c.routes) > 0:
	case !c.isShared():
		c.closeWithPayload(c.lastRoute.closePayload)
	case c.hasLostInput:
		c.closeWithStatus(protocol.CloseTryAgainLater, "a document was closed: its last messages may not have committed")
	default:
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
	for _, timer := range []*env.Timer{&c.closeTimer, &c.reconnectTimer, &c.input.stallTimer, &c.input.rateTimer} {
		stopTimer(timer)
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
