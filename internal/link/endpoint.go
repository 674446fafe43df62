// Package link carries protocol messages between two processes over TCP.
//
// A link starts with a versioned handshake, frames each message with its length
// and type, and coalesces everything sent during one loop iteration into one
// write. It delivers messages in order until it closes; it never reconnects or
// resends. A link fails when keepalives time out. If the direct path to a peer
// fails and another node reaches both ends, the next link goes through that node.
package link

import (
	"cmp"
	"container/list"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/tlsconn"
	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// warningInterval limits the log of a peer that redials and repeats a malformed message.
const warningInterval = 10 * time.Second

// ErrReincarnated closes the links of an endpoint that takes a new incarnation.
var ErrReincarnated = errors.New("link: this node took a new incarnation")

// Endpoint creates and owns the links of one loop. It must be used only on that loop.
type Endpoint struct {
	loop         env.Loop
	identity     protocol.Identity
	getTLSConfig func() *tls.Config
	logger       *slog.Logger
	health       *peerhealth.Monitor
	links        list.List
	router       router
	relayedLinks list.List
	listeners    []env.Listener
	ticker       env.Timer
	codec        wire.Codec
	scratch      scratchMessages
	writtenBytes uint64
	isClosed     bool
	isCongested  bool
	// verifiedTLSConfig has admitted every open connection, or is nil.
	verifiedTLSConfig *tls.Config
	// clusterFormat is that of the last view.
	clusterFormat protocol.Format
	// previousIncarnation is zero before the first call of Reincarnate.
	previousIncarnation protocol.Incarnation
	// nextWarning is the earliest time at which a malformed message is logged.
	nextWarning env.Instant
	// typicalRoundTrip is the median of the dialed links.
	typicalRoundTrip     time.Duration
	lastRelayedHandshake env.Instant
}

// NewEndpoint returns an endpoint that presents identity. Its links are plaintext if getTLSConfig is nil.
// That function returns the same pointer until the credentials change.
func NewEndpoint(loop env.Loop, identity protocol.Identity, getTLSConfig func() *tls.Config, logger *slog.Logger) *Endpoint {
	e := &Endpoint{loop: loop, identity: identity, getTLSConfig: getTLSConfig, logger: logger, health: new(peerhealth.Monitor)}
	e.router = newRouter(loop, identity.Node, e)
	e.ticker = env.Repeat(loop, tickInterval, func() {
		for _, l := range e.listLinks() {
			releaseTLSBuffers(l.conn)
			l.tickKeepalive()
		}
		for _, r := range listValues[*relayedLink](&e.relayedLinks) {
			for _, conn := range r.conns {
				releaseTLSBuffers(conn)
			}
			r.checkIdleTimeout()
		}
		e.reverifyPeers()
		e.reportOverdueLinks()
		e.router.maintainRoutes()
		e.health.AddDetours(e.ListDetours())
	})
	return e
}

// Loop returns the endpoint's loop.
func (e *Endpoint) Loop() env.Loop { return e.loop }

// Identity returns the identity that new links present.
func (e *Endpoint) Identity() protocol.Identity { return e.identity }

// LinkCount returns the number of links that have not closed.
func (e *Endpoint) LinkCount() int { return e.links.Len() }

// CountWrittenBytes returns the total output of the endpoint's links, including closed ones.
func (e *Endpoint) CountWrittenBytes() uint64 { return e.writtenBytes }

// SetCluster makes new links refuse peers of any other cluster.
func (e *Endpoint) SetCluster(cluster protocol.ClusterID) { e.identity.Cluster = cluster }

// Reincarnate presents incarnation from now on. It fails with [ErrReincarnated] every
// link that is bound to the previous incarnation, which an accepted link is from its handshake on.
func (e *Endpoint) Reincarnate(incarnation protocol.Incarnation) {
	e.previousIncarnation = e.identity.Incarnation
	e.identity.Incarnation = incarnation
	for _, l := range e.listLinks() {
		if l.accept == nil || l.IsEstablished() && !isBlobLink(l.peer.Role, l.class) {
			l.Fail(ErrReincarnated)
		}
	}
}

// isBlobLink reports whether a link only reads blobs. Those are immutable, so they outlive their host's incarnation.
func isBlobLink(dialer protocol.Role, class protocol.LinkClass) bool {
	return dialer == protocol.RoleGateway && class == protocol.ClassBulk
}

// Listen accepts links on address. accept runs after the peer's handshake and
// returns the link's handler, or nil to refuse the peer.
func (e *Endpoint) Listen(address string, accept func(*Link) Handler) (env.Listener, error) {
	listener, err := e.loop.Listen(address, func(conn env.Conn) env.ConnHandler {
		l := e.newLink(protocol.ClassControl)
		l.accept = accept
		return l.setConn(conn)
	})
	if err != nil {
		return nil, err
	}
	e.listeners = append(e.listeners, listener)
	return listener, nil
}

// Dial opens a link, on which messages can be sent at once. Unless expected is
// zero, a listener with another incarnation refuses the link and handles none of them.
func (e *Endpoint) Dial(address string, expected protocol.Incarnation, class protocol.LinkClass, handler Handler) *Link {
	return e.dialPeer(address, expectedPeer{incarnation: expected}, class, handler)
}

// DialNode is like Dial for any incarnation of node. If another node has taken
// address, the link fails with [ErrRefused] and delivers no message to handler.
func (e *Endpoint) DialNode(address string, node protocol.NodeID, class protocol.LinkClass, handler Handler) *Link {
	return e.dialPeer(address, expectedPeer{node: node}, class, handler)
}

func (e *Endpoint) dialPeer(address string, expected expectedPeer, class protocol.LinkClass, handler Handler) *Link {
	l := e.dialPath(address, e.router.getPath(address), expected, class, handler)
	// The next tick may be too late, because a move can need two new links in a row.
	l.watchConnect(l.getTolerance(), func() { e.router.reportOverdue(address, 0) })
	return l
}

func (e *Endpoint) dialPath(address, path string, expected expectedPeer, class protocol.LinkClass, handler Handler) *Link {
	l := e.newLink(class)
	l.address, l.isRelayed = address, path != directPath
	l.expectedNode = expected.node
	l.setHandler(handler)
	conn := e.loop.Dial(cmp.Or(path, address), nil)
	conn.SetHandler(l.setConn(conn))
	hello := l.newHello()
	hello.Expected = expected.incarnation
	hello.ExpectedNode = expected.node
	if l.isRelayed {
		hello.Destination = address
	}
	l.Send(hello)
	if e.isClosed {
		l.removeFromEndpoint()
		l.conn.Abort()
	}
	return l
}

// Close closes every listener and link, without calling their handlers. Links
// that are dialed later are closed from the start.
func (e *Endpoint) Close() {
	e.isClosed = true
	e.ticker.Stop()
	for _, listener := range e.listeners {
		listener.Close()
	}
	for _, l := range e.listLinks() {
		l.Close()
	}
	for _, r := range listValues[*relayedLink](&e.relayedLinks) {
		r.closeConns()
	}
}

func (e *Endpoint) newLink(class protocol.LinkClass) *Link {
	l := &Link{endpoint: e, class: class, lastReceived: e.loop.Now(), replyDueTime: e.loop.Now(), replyDueTicks: math.MaxInt}
	l.flushCallback = l.flushOutput
	l.element = e.links.PushBack(l)
	return l
}

// logMalformedMessage reports what handlers treat like any other lost link.
func (e *Endpoint) logMalformedMessage(peer protocol.Identity, err error) {
	if now := e.loop.Now(); now >= e.nextWarning {
		e.nextWarning = now.Add(warningInterval)
		e.logger.Warn("a peer sent a malformed message; its build may be incompatible", "peer", peer.Node, "error", err)
	}
}

func (e *Endpoint) listLinks() []*Link { return listValues[*Link](&e.links) }

// listValues returns a copy, which stays valid while source changes.
func listValues[T any](source *list.List) []T {
	values := make([]T, 0, source.Len())
	for element := source.Front(); element != nil; element = element.Next() {
		values = append(values, element.Value.(T))
	}
	return values
}

// appendMessage frames message at the end of output.
func (e *Endpoint) appendMessage(output []byte, message protocol.Message) []byte {
	start := len(output)
	output = e.codec.Append(append(output, 0, 0, 0, 0, byte(message.Type())), message)
	binary.LittleEndian.PutUint32(output[start:], uint32(len(output)-start-headerSize))
	return output
}

// secureConn returns the connection that handler uses, through TLS if configured, and the handler for transport.
// It sets the configuration of trust.
func (e *Endpoint) secureConn(transport env.Conn, trust *connTrust, handler env.ConnHandler) (env.Conn, env.ConnHandler) {
	if e.getTLSConfig == nil {
		return transport, handler
	}
	startTLS := tlsconn.Server
	if trust.isDialer {
		startTLS = tlsconn.Client
	}
	trust.config = e.getTLSConfig()
	secured := startTLS(e.loop, transport, trust.config, handler)
	secured.RetainBuffers()
	return secured, secured.TransportHandler()
}

// releaseTLSBuffers runs at each tick, so an idle link has no large buffer and a busy one rarely allocates one.
func releaseTLSBuffers(conn env.Conn) {
	if secured, ok := conn.(*tlsconn.Conn); ok {
		secured.ReleaseBuffers()
	}
}
