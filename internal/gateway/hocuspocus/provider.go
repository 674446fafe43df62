package hocuspocus

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	// handshakeTimeout is how long a new provider has for its handshake. A provider itself reconnects after that long without a message.
	handshakeTimeout = 30 * time.Second
	// reconnectDelay is how long a provider has to repeat its handshake, before the whole connection is made to reconnect.
	reconnectDelay = 3 * time.Second
	// tokenRetryInterval separates the requests to a provider whose token function has failed.
	tokenRetryInterval = 10 * time.Second

	// maxHeldBytes bounds the messages that one connection holds for providers without a route.
	maxHeldBytes = 16 << 20
	// minHeldBytes is what a connection may hold even if all connections together hold Limits.MaxUnreadBytes.
	minHeldBytes = 32 << 10
)

type providerState uint8

const (
	providerNew            providerState = iota // the connection reconnects after handshakeTimeout
	providerOpen                                // it has a route
	providerTokenFailed                         // it has sent a state vector without a token, and is asked for one
	providerNeedsHandshake                      // the connection reconnects after reconnectDelay
	providerClosed                              // it has been told of a permanent close
	providerDetached
)

// provider is what a connection knows of the sender of one address.
//
// The invariant is that only a handshake, which is a token and then a state vector, gives a provider a route, and that no earlier
// update reaches that route. The provider resets its count of unsynced changes with the vector, so the acknowledgment of an earlier update
// would confirm a later one. Nothing is lost, because its SyncStep2 repeats them all. Only the connection's first message opens a route
// by itself, since a client with one document may send its messages in any order. The room orders those: see yjs/early.go.
//
// Suppose that a document closes with 1013 while its provider's new token and two edits are in flight. None of them opens a route.
// The application answers the notice with authenticate(), and that handshake opens the only route that can acknowledge anything.
type provider struct {
	address string
	state   providerState
	// route is nil unless state is providerOpen.
	route *route
	// timer is nil unless the state has a timeout, or updateAnswerTimeout has started one.
	timer env.Timer
	// token and statelessMessages are frames that wait for a route. token is nil until one has arrived.
	token, statelessMessages []byte
	// hasDiscardedUpdates lasts until a SyncStep2 has repeated them.
	hasDiscardedUpdates bool
}

// destination takes the frames of one message. The zero value discards them.
type destination struct {
	route  *route
	buffer *[]byte
}

// selectDestination takes the first bytes of a message, and a lower bound on its size.
func (c *Connection) selectDestination(prefix []byte, size int64) destination {
	address, body := CutField(prefix)
	if hasType(body, TypeToken) {
		tokenSize, start := binary.Uvarint(body[len(TypeToken):])
		versionOffset := uint64(len(prefix)-len(body)+len(TypeToken)+start) + tokenSize
		c.hasVersionedProviders = c.hasVersionedProviders || uint64(size) > versionOffset
	}
	p := c.lastProvider
	switch {
	case hasInvalidAddress(prefix):
		c.refuseInvalidAddress(address, body)
		return destination{}
	case address == nil: // The room ignores or refuses it.
		return destination{route: p.route}
	case string(address) != p.address:
		c.beginSharing()
		p = c.providers[string(address)]
	case p.state == providerDetached:
		p = c.providers[p.address]
	}
	if c.isClosed || p == nil && hasType(body, typeClose) {
		return destination{}
	}
	if p == nil {
		if p = c.addProvider(string(address)); p == nil {
			return destination{}
		}
	}
	c.lastProvider = p
	switch r := p.route; {
	case hasType(body, typeClose):
		c.detachProvider(p)
		return destination{route: r}
	case r == nil:
		return c.continueHandshake(p, body)
	default:
		c.updateAnswerTimeout(p, body)
		r.progress.recordMessage(body)
		p.hasDiscardedUpdates = p.hasDiscardedUpdates && !r.progress.hasSyncStep2
		return destination{route: r}
	}
}

// updateAnswerTimeout gives p, which has a route, handshakeTimeout for its first SyncStep2 once it has repeated its state vector.
//
// The room sends its own vector only once. Suppose that a provider is destroyed while its handshake is in the connection's queue.
// That handshake opens a route, and nothing receives the room's vector. A later provider of that address could never answer it.
func (c *Connection) updateAnswerTimeout(p *provider, body []byte) {
	switch progress := p.route.progress; {
	case progress.hasSyncStep2:
	case IsSyncStep2(body):
		stopTimer(&p.timer)
	case progress.hasSyncStep1 && isSyncStep1(body) && p.timer == nil:
		p.timer = c.loop.AfterFunc(handshakeTimeout, c.forceReconnect)
	}
}

// handshakeProgress has the messages of a handshake that a route has received.
type handshakeProgress struct{ hasToken, hasSyncStep1, hasSyncStep2 bool }

func (h *handshakeProgress) recordMessage(body []byte) {
	h.hasToken = h.hasToken || hasType(body, TypeToken)
	h.hasSyncStep1 = h.hasSyncStep1 || isSyncStep1(body)
	h.hasSyncStep2 = h.hasSyncStep2 || IsSyncStep2(body)
}

// refuseInvalidAddress answers each token with a close notice, unless the address is too long to be in a message's prefix.
func (c *Connection) refuseInvalidAddress(address, body []byte) {
	c.hasLostInput = true
	if !IsValidAddress(c.lastProvider.address) { // This is the first provider, whose refusal may close the connection.
		return
	}
	if c.beginSharing(); hasType(body, TypeToken) {
		reason := fmt.Sprintf("a document's name must have 1 to %d bytes", MaxAddressSize)
		c.sendCloseNotice(string(address), protocol.ClosePolicyViolation, reason, false)
	}
}

// addProvider returns nil if it has closed the connection.
func (c *Connection) addProvider(address string) *provider {
	if len(c.providers) >= MaxDocuments {
		c.closeForDocumentLimit()
		return nil
	}
	p := &provider{address: address}
	if c.isShared() {
		c.providers[address] = p
	}
	c.setProviderState(p, providerNew)
	return p
}

func (c *Connection) closeForDocumentLimit() {
	c.closeWithStatus(protocol.ClosePolicyViolation, fmt.Sprintf("too many documents: the limit is %d per connection", MaxDocuments))
}

// continueHandshake handles a message of p, which has no route.
func (c *Connection) continueHandshake(p *provider, body []byte) destination {
	switch isNotified := p.state == providerClosed || p.state == providerNeedsHandshake; {
	case hasType(body, TypeToken):
		c.releaseHeldFrames(&p.token)
		// A provider answers a request with only a token, and then considers its document open.
		if p.state == providerTokenFailed || p.state == providerNew && c.hasProbed {
			c.setProviderState(p, providerNeedsHandshake)
		}
		return destination{buffer: &p.token}
	case isSyncStep1(body) && p.token != nil:
		return destination{route: c.completeHandshake(p)}
	case isSyncStep1(body) && p.state == providerNew:
		c.setProviderState(p, providerTokenFailed)
	case IsSyncStep2(body) && p.state == providerNew && c.hasProbed: // It has answered the room of a detached route, and may ignore the probe.
		c.setProviderState(p, providerNeedsHandshake)
	case hasType(body, typeStateless) && !isNotified:
		return destination{buffer: &p.statelessMessages}
	case hasType(body, typeStateless):
		c.hasLostInput = true
	case hasType(body, typeUpdate):
		p.hasDiscardedUpdates = true
	}
	return destination{}
}

// completeHandshake returns nil if it has closed the connection.
func (c *Connection) completeHandshake(p *provider) *route {
	if len(c.routes) >= 2*MaxDocuments {
		c.closeForDocumentLimit()
		return nil
	}
	c.chargeRate(openCost)
	r := c.openRoute(p)
	r.progress = handshakeProgress{hasToken: true, hasSyncStep1: true}
	c.sendInput(r, c.releaseHeldFrames(&p.token))
	c.sendInput(r, c.releaseHeldFrames(&p.statelessMessages))
	return r
}

// detachProvider follows a message of typeClose.
//
// A connection that was down sends its queue after the handshakes of its new socket. The message can thus be from a provider that
// preceded p, unless p has answered its room. A request for a token probes for that: only an attached provider answers it.
func (c *Connection) detachProvider(p *provider) {
	mayBeQueued := p.state != providerClosed && (p.route == nil || !p.route.progress.hasSyncStep2)
	c.hasLostInput = c.hasLostInput || p.hasUnsentInput()
	if p.route != nil {
		p.route.provider, p.route = nil, nil
	}
	c.releaseProvider(p)
	delete(c.providers, p.address)
	if mayBeQueued {
		c.hasProbed = true
		c.requestToken(p.address)
	}
}

func (c *Connection) releaseProvider(p *provider) {
	c.setProviderState(p, providerDetached)
	c.releaseHeldFrames(&p.token)
	c.releaseHeldFrames(&p.statelessMessages)
}

func (p *provider) hasUnsentInput() bool { return p.hasDiscardedUpdates || p.statelessMessages != nil }

// setProviderState starts the timeout of state.
func (c *Connection) setProviderState(p *provider, state providerState) {
	p.state = state
	stopTimer(&p.timer)
	switch {
	case c.isClosed:
	case state == providerNew:
		p.timer = c.loop.AfterFunc(handshakeTimeout, c.forceReconnect)
	case state == providerNeedsHandshake:
		p.timer = c.loop.AfterFunc(reconnectDelay, c.forceReconnect)
	case state == providerTokenFailed:
		p.timer = c.loop.AfterFunc(tokenRetryInterval, func() {
			c.requestToken(p.address)
			c.setProviderState(p, providerTokenFailed)
		})
	}
}

func (c *Connection) forceReconnect() {
	c.closeWithStatus(protocol.CloseTryAgainLater, "a closed document needs a new handshake")
}

func (c *Connection) requestToken(address string) { c.queueMessage(EncodeMessage(address, TypeToken)) }

// announceEnd tells p that its route r has ended.
func (c *Connection) announceEnd(p *provider, r *route) {
	switch code, reason := r.getCloseStatus(); {
	case isPermanent(code):
		c.setProviderState(p, providerClosed)
		c.sendCloseNotice(p.address, code, reason, r.denial != nil)
	case !r.progress.hasToken && r.progress.hasSyncStep1:
		c.setProviderState(p, providerTokenFailed)
	case !r.progress.hasToken: // Its handshake is pending, and the application would answer a notice with a second one.
		c.setProviderState(p, providerNew)
	case !c.hasVersionedProviders: // Such a provider cannot repeat its handshake.
		c.closeWithStatus(protocol.CloseTryAgainLater, reason)
	default:
		c.setProviderState(p, providerNeedsHandshake)
		c.sendCloseNotice(p.address, code, reason, false)
	}
}

// sendCloseNotice starts the reason with code, because a provider's close event always has code 1000.
// Version 2 throws an exception on a notice, and looks like version 3. A denial first detaches it, so that it does not get the notice.
func (c *Connection) sendCloseNotice(address string, code protocol.CloseCode, reason string, isDenied bool) {
	reason = fmt.Sprintf("%d: %s", code, reason)
	if !c.hasVersionedProviders && !isDenied {
		c.queueMessage(EncodeMessage(address, TypeDenial, reason))
	}
	c.queueMessage(EncodeMessage(address, typeClose, reason))
}

func (c *Connection) queueMessage(message []byte) {
	c.queueNotice(websocket.AppendFrame(nil, websocket.OpBinary, message))
}

// holdFrames appends data to a buffer of a provider, or closes the connection.
func (c *Connection) holdFrames(buffer *[]byte, data []byte) {
	*buffer = append(*buffer, data...)
	c.heldBytes += len(data)
	totalBytes := c.limits.heldBytes.Add(int64(len(data)))
	if c.heldBytes > maxHeldBytes || c.heldBytes > minHeldBytes && totalBytes > c.limits.MaxUnreadBytes {
		c.closeWithStatus(protocol.CloseTryAgainLater, "overload: too many messages precede their handshakes")
	}
}

func (c *Connection) releaseHeldFrames(buffer *[]byte) (frames []byte) {
	frames, *buffer = *buffer, nil
	c.heldBytes -= len(frames)
	c.limits.heldBytes.Add(-int64(len(frames)))
	return frames
}
