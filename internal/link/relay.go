package link

import (
	"container/list"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxRelayedLinks bounds the links that a node forwards, each with two descriptors.
	maxRelayedLinks = 1024
	// maxRelayBacklog is the backlog of one connection at which a relay stops reading the other.
	maxRelayBacklog = 64 << 10
)

// relayedLink forwards the bytes of a link between two other nodes. Each of its two
// connections has its own TLS session, because all nodes of a cluster trust each other equally.
type relayedLink struct {
	list              *list.List
	element           *list.Element
	conns             [2]env.Conn  // to the dialer and to the listener
	trusts            [2]connTrust // of conns
	ticksSinceReceive int
}

// startRelay takes over the connection of l, whose hello names another node's address.
func (e *Endpoint) startRelay(l *Link, hello *protocol.Hello) {
	address := hello.Destination
	switch {
	case !e.router.directory.hasAddress(address):
		l.refuseHandshake(fmt.Errorf("node %q knows no node at address %q", e.identity.Node, address))
		return
	case e.relayedLinks.Len() == maxRelayedLinks:
		l.refuseHandshake(fmt.Errorf("node %q already relays %d links", e.identity.Node, maxRelayedLinks))
		return
	case hello.Class == protocol.ClassConnectTest:
		e.answerConnectTest(l, address)
		return
	}
	r := &relayedLink{list: &e.relayedLinks, trusts: [...]connTrust{l.trust, {isDialer: true}}}
	r.element = r.list.PushBack(r)
	l.removeFromEndpoint()
	l.conn.SetHandler(relayHandler{r, 0})
	transport := e.loop.Dial(address, nil)
	secured, handler := e.secureConn(transport, &r.trusts[1], relayHandler{r, 1})
	transport.SetHandler(handler)
	r.conns = [...]env.Conn{l.conn, secured}

	hello.Destination, hello.Relay = "", e.identity.Node
	secured.Write(append(e.appendMessage(nil, hello), l.decoder.partial...))
}

func (e *Endpoint) answerConnectTest(l *Link, address string) {
	l.SetReadPaused(true)
	var cancel func()
	cancel = e.testConnect(address, func(isConnected bool) {
		cancel()
		if isConnected {
			answer := l.newHello()
			answer.Relay = e.identity.Node
			l.Send(answer)
		}
		l.Close()
	})
}

// checkIdleTimeout closes a link whose ends have both vanished. A live end closes it sooner.
func (r *relayedLink) checkIdleTimeout() {
	r.ticksSinceReceive++
	if r.ticksSinceReceive > relaxedKeepalives.timeoutTicks {
		r.closeConns()
	}
}

func (r *relayedLink) closeConns() {
	r.list.Remove(r.element)
	for _, conn := range r.conns {
		if conn.IsConnecting() {
			conn.Abort()
		} else {
			conn.Close()
		}
	}
}

// relayHandler handles conns[index].
type relayHandler struct {
	*relayedLink
	index int
}

func (h relayHandler) OnData(data []byte) {
	h.ticksSinceReceive = 0
	other := h.conns[1-h.index]
	other.Write(data)
	if other.Buffered() > maxRelayBacklog {
		h.conns[h.index].SetReadPaused(true)
	}
}

func (h relayHandler) OnDrained()    { h.conns[1-h.index].SetReadPaused(false) }
func (h relayHandler) OnClose(error) { h.closeConns() }
