package controller

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// gatewayConfirmationTimeout is below the store's lease of a forced recovery.
	gatewayConfirmationTimeout      = 2 * time.Second
	gatewayConfirmationPollInterval = 10 * time.Millisecond
)

// gatewayConfirmation waits for one gateway to confirm a forced recovery, or to refuse connections.
type gatewayConfirmation struct {
	address string
	// session has been sent the order, or is nil.
	session     *session
	isConfirmed bool
	exit        exitProbe
}

// confirmAtGateways calls onConfirmed once every gateway has confirmed recovery, has exited or is among stoppedIDs.
// Otherwise it fails the call. Every acknowledgment passes a gateway, so that stops replicas which no node can reach.
func (call *adminCall) confirmAtGateways(recovery protocol.ForcedRecovery, stoppedIDs []protocol.NodeID, onConfirmed func()) {
	if call.link.IsClosed() {
		return
	}
	pending := map[protocol.NodeID]*gatewayConfirmation{}
	for _, gateway := range call.cluster.listKnownGateways() {
		pending[gateway.ID] = &gatewayConfirmation{address: gateway.Address}
	}
	deadline := call.loop.Now().Add(gatewayConfirmationTimeout)
	var timer env.Timer
	call.cancel = func() {
		timer.Stop()
		for _, id := range slices.Sorted(maps.Keys(pending)) {
			pending[id].exit.resetProbe()
		}
	}
	timer = env.Repeat(call.loop, gatewayConfirmationPollInterval, func() {
		var silentIDs []protocol.NodeID
		for _, id := range slices.Sorted(maps.Keys(pending)) {
			p := call.cluster.findLiveGateway(id)
			if p == nil && slices.Contains(stoppedIDs, id) {
				continue
			}
			if !call.pollGateway(pending[id], p, recovery) {
				silentIDs = append(silentIDs, id)
			}
		}
		switch {
		case len(silentIDs) == 0:
			call.cancel()
			onConfirmed()
		case call.loop.Now() >= deadline:
			call.cancel()
			call.sendReply(nil, fmt.Errorf("the gateways %v have not confirmed the recovery, so they could acknowledge writes that it loses; "+
				"reconnect or upgrade them, or make sure that they are stopped and list them in --stopped-gateways", silentIDs))
		}
	})
}

// pollGateway reports whether the gateway has confirmed recovery or has exited. live is nil unless it heartbeats.
func (call *adminCall) pollGateway(g *gatewayConfirmation, live *peer, recovery protocol.ForcedRecovery) bool {
	switch {
	case g.isConfirmed:
	case live == nil:
		g.exit.dialIfDue(call.endpoint, g.address)
		return g.exit.isRefused
	case live.session != g.session:
		g.session = live.session
		order := protocol.Order{Kind: protocol.OrderConfirmRecovery, Recovery: recovery}
		live.sendOrder(order, func(_ []byte, err error) { g.isConfirmed = g.isConfirmed || err == nil })
	}
	return g.isConfirmed
}

// listKnownGateways includes evicted gateways, which still serve if they are only cut off. Later elements are newer.
func (c *clusterState) listKnownGateways() (gateways []protocol.Member) {
	for _, eviction := range c.view.Evictions {
		gateways = append(gateways, eviction.Member)
	}
	for _, p := range c.peers.all {
		if p.listing != nil || p.wasEvicted() || p.session != nil && c.isOwnNode(p) {
			gateways = append(gateways, p.Member)
		}
	}
	return slices.DeleteFunc(gateways, func(member protocol.Member) bool { return member.Role != protocol.RoleGateway })
}

// findLiveGateway returns the latest process with id that heartbeats, or nil.
func (c *clusterState) findLiveGateway(id protocol.NodeID) *peer {
	for _, p := range slices.Backward(c.peers.all) {
		if p.ID == id && p.Role == protocol.RoleGateway && p.isAlive() && !c.isForeign(p) {
			return p
		}
	}
	return nil
}
