package controller

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// gatewayConfirmationTimeout is below the store's lease of a forced recovery.
	gatewayConfirmationTimeout      = 2 * time.Second
	gatewayConfirmationPollInterval = 10 * time.Millisecond
)

// gatewayConfirmation waits for one gateway to confirm a forced recovery.
type gatewayConfirmation struct {
	id protocol.NodeID
	// session has been sent the order, or is nil.
	session     *session
	isConfirmed bool
}

// confirmAtGateways calls onConfirmed once every gateway has confirmed recovery or is among stoppedIDs. Otherwise it
// fails the call. Every acknowledgment passes a gateway, so that stops replicas which no node can reach.
//
// A refused connection counts for nothing, because a firewall, a proxy or a wildcard address refuses for a running gateway.
func (call *adminCall) confirmAtGateways(recovery protocol.ForcedRecovery, stoppedIDs []protocol.NodeID, onConfirmed func()) {
	if call.link.IsClosed() {
		return
	}
	var pending []*gatewayConfirmation
	for _, id := range call.cluster.listPossibleGateways() {
		pending = append(pending, &gatewayConfirmation{id: id})
	}
	deadline := call.loop.Now().Add(gatewayConfirmationTimeout)
	var timer env.Timer
	timer = env.Repeat(call.loop, gatewayConfirmationPollInterval, func() {
		var silentIDs []string
		for _, g := range pending {
			live := call.cluster.findLiveGateway(g.id)
			if live != nil {
				g.sendOrderOnce(live, recovery)
			}
			if !g.isConfirmed && (live != nil || !slices.Contains(stoppedIDs, g.id)) {
				silentIDs = append(silentIDs, string(g.id))
			}
		}
		switch {
		case len(silentIDs) == 0:
			timer.Stop()
			onConfirmed()
		case call.loop.Now() >= deadline:
			timer.Stop()
			call.sendReply(nil, fmt.Errorf("the gateways [%s] have not confirmed the recovery, so they could acknowledge writes that it loses; "+
				"reconnect or upgrade them, or make sure that they are stopped and list them in --stopped-gateways", strings.Join(silentIDs, ",")))
		}
	})
	call.cancel = timer.Stop
}

func (g *gatewayConfirmation) sendOrderOnce(live *peer, recovery protocol.ForcedRecovery) {
	if !g.isConfirmed && live.session != g.session {
		g.session = live.session
		order := protocol.Order{Kind: protocol.OrderConfirmRecovery, Recovery: recovery}
		live.sendOrder(order, func(_ []byte, err error) { g.isConfirmed = g.isConfirmed || err == nil })
	}
}

// listPossibleGateways returns the sorted IDs of the gateways that may be serving.
func (c *clusterState) listPossibleGateways() []protocol.NodeID {
	ids := slices.Concat(c.view.BuildGatewayRoster().IDs, c.gatewayRoster.IDs)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// updateGatewayRoster adopts the latest roster among the view and the other controllers' reports.
// After a restart, the view can come from a store that missed the admission of a gateway.
func (c *clusterState) updateGatewayRoster() {
	if c.getVersion() > c.gatewayRoster.View {
		c.gatewayRoster = c.view.BuildGatewayRoster()
	}
	for _, p := range c.peers.all {
		if p.gatewayRoster.View > c.gatewayRoster.View && c.view != nil && p.clusterRecord != nil && p.clusterRecord.Cluster == c.view.Cluster {
			c.gatewayRoster = p.gatewayRoster
		}
	}
}

// checkGatewayAdmission returns why p may not join yet, or "". A gateway that has confirmed a recovery refuses hosts of
// release 0.5.0, but a new process does not, and such a host learns of the recovery only from a controller.
func (d *draft) checkGatewayAdmission(p *peer) string {
	if p.Role != protocol.RoleGateway || len(d.cluster.recoveries) == 0 || d.Format >= protocol.Format6 {
		return ""
	}
	for _, host := range d.cluster.peers.members[protocol.RoleHost] {
		if !host.isAlive() && host.readableFormat < protocol.Format6 && d.getListing(host) != nil {
			return fmt.Sprintf("waiting until host %q reconnects or is removed: if it is of release 0.5.0, "+
				"it could use replicas that a forced recovery has excluded", host.ID)
		}
	}
	return ""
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
