package link

import (
	"errors"
	"io"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// reachabilityRelayCount includes a store, and a node of another zone. See [directory.drawRelays].
const reachabilityRelayCount = 3

// reachabilityTest collects the results of connect tests that other nodes run for this one.
type reachabilityTest struct {
	pendingCount int
	// hasFailedConnect says that a relay has answered, and has not connected to the address.
	hasFailedConnect bool
	links            []*Link
	timer            env.Timer
}

// ConfirmUnreachable asks other nodes to connect to address, which this one cannot. It calls onConfirmed if one of them
// fails and none succeeds, or if there is no node to ask. A node that is itself unreachable counts as neither.
func (e *Endpoint) ConfirmUnreachable(address string, onConfirmed func()) (cancel func()) {
	relays := e.router.directory.drawRelays(e.identity.Node, address, reachabilityRelayCount, e.loop.Rand())
	t := &reachabilityTest{pendingCount: len(relays), timer: e.loop.AfterFunc(0, onConfirmed)}
	if len(relays) > 0 {
		t.timer.Stop()
	}
	for _, relay := range relays {
		t.links = append(t.links, e.dialPath(address, relay, expectedPeer{}, protocol.ClassConnectTest, t))
	}
	return t.cancelTest
}

func (t *reachabilityTest) cancelTest() {
	t.timer.Stop()
	for _, l := range t.links {
		l.handler = nil
		l.Fail(nil)
	}
}

func (*reachabilityTest) OnMessage(*Link, protocol.Message) {}

// OnClose reads the result from the end of the link. See [Endpoint.answerConnectTest].
func (t *reachabilityTest) OnClose(l *Link, err error) {
	if l.IsEstablished() {
		t.cancelTest()
		return
	}
	t.pendingCount--
	if !t.hasFailedConnect && (errors.Is(err, io.EOF) || errors.Is(err, ErrRefused)) {
		t.hasFailedConnect = true
		t.timer.Reset(l.endpoint.getConnectTimeout())
	}
	if t.hasFailedConnect && t.pendingCount == 0 {
		t.timer.Reset(0)
	}
}
