package diagnosis

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// lateHeartbeatAge is the heartbeat age from which a node shows a sign of a fault.
	lateHeartbeatAge = 2*membership.HeartbeatInterval + TickInterval
	// From maxHandoverDelay on, a takeover is faster than a planned move, which needs several round trips through the host's queue.
	maxHandoverDelay = 2 * flow.TargetDelay
	// minSaturationDelay is the typical delay from which the busiest links of a host can have long queues.
	minSaturationDelay = flow.TargetDelay / 2
)

// reasonStoreStall describes a stalled store until its own report shows the cause.
const reasonStoreStall = "hosts wait for it much longer than for other stores"

func (n *Node) hasLateHeartbeat() bool { return n.IsUnresponsive || n.HeartbeatAge >= lateHeartbeatAge }

// findImpairedNodes finds the nodes with any sign of a fault of their own, however brief.
func (d *Diagnosis) findImpairedNodes(nodes []Node, typical protocol.LinkQuality) {
	for index := range nodes {
		if node := &nodes[index]; node.hasLateHeartbeat() || describeLinkFault(node, typical) != "" {
			d.impairedNodes[node.ID] = true
		}
	}
}

// hasQueue reports whether the node's links have a standing queue of at least minDelay. A delay of maxLateness is a pause.
func (n *Node) hasQueue(minDelay time.Duration) bool {
	return n.Links.Typical.Delay >= minDelay && n.Links.Typical.Delay < maxLateness
}

// hasLightLossWithoutQueue reports whether a lagging link of the node probably waits for the retransmission of one segment.
func (n *Node) hasLightLossWithoutQueue() bool {
	quality := n.Links.Typical
	return quality.LossPermille > 0 && quality.LossPermille < heavyLossPermille && quality.Delay <= peerhealth.DelayTolerance
}

// stallEvidence is the strength of the evidence that a host's rooms must be taken over.
type stallEvidence int

const (
	stallAbsent stallEvidence = iota
	// stallRetransmission must last for retransmissionStallDelay.
	stallRetransmission
	// stallTentative must last for tentativeStallDelay.
	stallTentative
	stallConfirmed
)

// findStalledHosts finds the hosts whose rooms must be taken over now, if their sockets are to stay open.
//
// The evidence comes from the gateways, because a saturated host reports late or not at all. For example, a machine gets
// 60% of the bandwidth that it needs. Its heartbeats still arrive, but within a second, some gateways have had no confirmation for 700 ms.
func (d *Diagnosis) findStalledHosts(live liveNodes) {
	d.gatewayLag = d.collectLagReports(live.byRole[protocol.RoleGateway], protocol.RoleHost)
	d.witnessCounts = d.countHostWitnesses(live.byRole[protocol.RoleGateway])
	switch {
	case d.IsOverloaded:
		d.stallObstacle = obstacleOverload
		return
	case d.hasCommonCause(d.gatewayLag.findNodesBehind()):
		d.stallObstacle = obstacleCommonCause
		return
	}
	d.stallObstacle = obstacleFewWitnesses
	laggingStoreCounts := d.countLaggingStores(live.byRole[protocol.RoleHost])
	for _, host := range d.hosts {
		if evidence := d.getStallEvidence(host, laggingStoreCounts[host.ID]); evidence != stallAbsent {
			d.StalledNodes[host.ID] = true
			d.tentativeStalls[host.ID] = evidence != stallConfirmed
			d.retransmissionStalls[host.ID] = evidence == stallRetransmission
		}
	}
}

// getStallEvidence judges a host that waits for storeCount stores through its own fault. The worse its own condition, the fewer
// of its links must lag: under loss, or a limit that its connections share fairly, only the busy ones fall behind.
func (d *Diagnosis) getStallEvidence(host *Node, storeCount int) stallEvidence {
	lag := d.gatewayLag
	gatewayCount := len(lag.witnesses[host.ID])
	isHandingOver := host.IsDegraded && host.HasRooms
	isQuarter := func(count int, role protocol.Role) bool { return count > 0 && 4*count >= d.memberCounts[role] }
	hasLaggingQuarter := isQuarter(gatewayCount, protocol.RoleGateway) || isQuarter(storeCount, protocol.RoleStore)
	if d.isTooSlowToHandOver(host) {
		return stallConfirmed
	}
	if d.impairedNodes[host.ID] {
		switch {
		case lag.isBehind(host.ID) && lag.isWidespread(host.ID):
			return stallConfirmed
		case lag.isBehind(host.ID):
			return stallTentative
		case isHandingOver && gatewayCount+storeCount == 1 && host.hasLightLossWithoutQueue():
			return stallRetransmission
		case isHandingOver && gatewayCount+storeCount > 0: // Its rooms must move anyway.
			return stallTentative
		case hasLaggingQuarter && host.hasQueue(minSaturationDelay):
			return stallTentative
		}
	}
	switch {
	case lag.isConclusive(host.ID) || isConclusiveCount(storeCount, d.memberCounts[protocol.RoleStore]):
		return stallTentative
	case hasLaggingQuarter && host.stallDuration > 0: // Relays have repaired only some of the links.
		return stallTentative
	case lag.isBehind(host.ID) && host.stallDuration > 0: // Under packet loss, one heartbeat that arrives ends no stall.
		return stallTentative
	}
	return stallAbsent
}

// isTooSlowToHandOver needs no lagging link. For example, a hypervisor withholds a machine's cores, and turns wait
// for 500 ms. The loop still sends heartbeats and confirmations in time, so only the gateways' events wait for the host.
func (d *Diagnosis) isTooSlowToHandOver(host *Node) bool {
	hasLongQueue := d.impairedNodes[host.ID] && host.hasQueue(maxHandoverDelay) || host.WorkDelay >= maxHandoverDelay
	return hasLongQueue && host.HasRooms && (host.IsDegraded || host.IsFaulty)
}

// CountWitnesses returns the number of healthy gateways whose link or event waits for host.
func (d *Diagnosis) CountWitnesses(host protocol.NodeID) int { return d.witnessCounts[host] }

// findStalledStores finds the stores whose leaderships must move now. For an impaired store, one healthy
// host that waits for it suffices, because moving a leadership costs little.
func (d *Diagnosis) findStalledStores(live liveNodes) {
	if d.IsOverloaded {
		return
	}
	recordStall := func(store protocol.NodeID) {
		d.StalledNodes[store] = true
		d.SlowNodes[store] = reasonStoreStall
	}
	for _, host := range live.byRole[protocol.RoleHost] {
		for _, store := range slices.Concat(host.Unreachable, host.Lagging) {
			if d.impairedNodes[store] && d.canWitness(host) {
				recordStall(store)
			}
		}
	}
	lag := d.collectLagReports(live.byRole[protocol.RoleHost], protocol.RoleStore)
	if behind := lag.findNodesBehind(); len(behind) <= getDegradedLimit(d.memberCounts[protocol.RoleStore]) {
		for store := range behind {
			if lag.isConclusive(store) {
				recordStall(store)
			}
		}
	}
}

// canReplaceStalledHosts reports whether the other hosts have the capacity for their rooms.
func (d *Diagnosis) canReplaceStalledHosts() bool {
	totalLoad, remainingCount := 0, 0
	for _, host := range d.hosts {
		totalLoad += int(host.CPUPermille)
		if !d.StalledNodes[host.ID] && !host.IsUnresponsive && !host.IsDraining {
			remainingCount++
		}
	}
	return remainingCount > 0 && totalLoad <= maxLoadPermille*remainingCount
}
