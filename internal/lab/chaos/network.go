package chaos

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// triggerDelay holds back a message that triggered a fault, so that the fault takes effect first.
const triggerDelay = 30 * time.Millisecond

// route is one direction between two nodes.
type route struct{ from, to string }

// routeState is the sum of the faults on a route.
type routeState struct {
	blockCount int
	delay      time.Duration
}

// messageFilter selects a message. Calls are serialized, and none follows a match.
type messageFilter func(route, protocol.Message) bool

// trigger waits for one message.
type trigger struct {
	matches messageFilter
	fired   chan struct{}
	// released is nil unless the proxy must hold the message until it is closed.
	released chan struct{}
}

// streamKey identifies a stream in the cluster.
type streamKey struct {
	gatewayID string
	stream    protocol.StreamID
}

// network decides when the proxies deliver. A blocked route holds its bytes until
// it is unblocked, which is what TCP's retransmission makes of lost packets.
type network struct {
	mutex    sync.Mutex
	changed  sync.Cond
	routes   map[route]routeState
	triggers map[*trigger]struct{}
	// rooms has the room of each stream that has attached.
	rooms map[streamKey]protocol.RoomID
}

func newNetwork() *network {
	n := &network{routes: map[route]routeState{}, triggers: map[*trigger]struct{}{}, rooms: map[streamKey]protocol.RoomID{}}
	n.changed.L = &n.mutex
	return n
}

func (n *network) blockRoutes(routes []route) (undo func()) {
	n.addToRoutes(routes, 1, 0)
	return func() { n.addToRoutes(routes, -1, 0) }
}

func (n *network) delayRoutes(routes []route, delay time.Duration) (undo func()) {
	n.addToRoutes(routes, 0, delay)
	return func() { n.addToRoutes(routes, 0, -delay) }
}

func (n *network) addToRoutes(routes []route, blockCount int, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, r := range routes {
		n.routes[r] = routeState{n.routes[r].blockCount + blockCount, n.routes[r].delay + delay}
	}
	n.changed.Broadcast()
}

// waitForDelivery returns when what entered r at sendTime may leave it.
func (n *network) waitForDelivery(r route, sendTime time.Time) {
	n.mutex.Lock()
	for n.routes[r].blockCount > 0 {
		n.changed.Wait()
	}
	delay := n.routes[r].delay
	n.mutex.Unlock()
	time.Sleep(time.Until(sendTime.Add(delay)))
}

// waitForMessage reports whether nodeID sent or was sent a message of messageType before ctx ended.
// An empty nodeID matches any sender and receiver.
func (n *network) waitForMessage(ctx context.Context, messageType protocol.MessageType, nodeID string) bool {
	return n.waitForMatch(ctx, func(r route, message protocol.Message) bool {
		return message.Type() == messageType && (nodeID == "" || nodeID == r.from || nodeID == r.to)
	})
}

// waitForMatch reports whether matches selected a message before ctx ended.
func (n *network) waitForMatch(ctx context.Context, matches messageFilter) bool {
	return n.waitForTrigger(ctx, &trigger{matches: matches, fired: make(chan struct{})})
}

// holdMessage is like waitForMatch, but the selected message arrives only after the call of
// release, and is the last one of its connection. The caller must kill its sender.
func (n *network) holdMessage(ctx context.Context, matches messageFilter) (release func(), isHeld bool) {
	t := &trigger{matches: matches, fired: make(chan struct{}), released: make(chan struct{})}
	return func() { close(t.released) }, n.waitForTrigger(ctx, t)
}

func (n *network) waitForTrigger(ctx context.Context, t *trigger) (hasFired bool) {
	n.mutex.Lock()
	n.triggers[t] = struct{}{}
	n.mutex.Unlock()
	select {
	case <-t.fired:
	case <-ctx.Done():
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	_, isWaiting := n.triggers[t]
	delete(n.triggers, t)
	return !isWaiting
}

// findRoom may be called only by a messageFilter, which runs under the mutex.
func (n *network) findRoom(gatewayID string, stream protocol.StreamID) protocol.RoomID {
	return n.rooms[streamKey{gatewayID, stream}]
}

// observeMessage reports whether any trigger was waiting for message, and whether one holds it until released is closed.
func (n *network) observeMessage(r route, message protocol.Message) (hasFired bool, released <-chan struct{}) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if attach, isAttach := message.(*protocol.Attach); isAttach {
		n.rooms[streamKey{r.from, attach.Stream}] = protocol.RoomID(strings.Clone(string(attach.Room)))
	}
	for t := range n.triggers {
		if t.matches(r, message) {
			delete(n.triggers, t)
			close(t.fired)
			hasFired = true
			if t.released != nil {
				released = t.released
			}
		}
	}
	return hasFired, released
}
