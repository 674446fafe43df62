package diagnosis

import (
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/flow"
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

// findImpairedNodes finds the nodes with any sign of a fault of their own, however brief.
func (d *Diagnosis) findImpairedNodes(nodes []Node, typical protocol.LinkQuality) {
	for index := range nodes {
		if node := &nodes[index]; node.IsUnresponsive || node.HeartbeatAge >= lateHeartbeatAge || describeLinkFault(node, typical) != "" {
			d.impairedNodes[node.ID] = true
		}
	}
}

// findStalledHosts finds the hosts whose rooms must be taken over now, if their sockets are to stay open.
//
// The evidence comes from the gateways, because a saturated host reports late or not at all. For example, a machine gets
// 60% of the bandwidth that it needs. Its heartbeats still arrive, but within a second, some gateways have had no confirmation
// for 700 ms. A host without any sign of its own needs more witnesses, because the fault may be on their side.
// The stores that only one host's machine waits for count against that host in the same way.
func (d *Diagnosis) findStalledHosts(live liveNodes) {
	lag := d.collectLagReports(live.byRole[protocol.RoleGateway], protocol.RoleHost)
	d.gatewayLag = lag
	d.laggingStoreCounts = d.countLaggingStores(live.byRole[protocol.RoleHost])
	behind := lag.findNodesBehind()
	if d.IsOverloaded || d.hasCommonCause(behind) {
		return
	}
	for id, storeCount := range d.laggingStoreCounts {
		if isConclusiveCount(storeCount, d.memberCounts[protocol.RoleStore]) {
			d.StalledNodes[id] = true
			d.tentativeStalls[id] = true
		}
	}
	for id := range behind {
		if d.impairedNodes[id] || lag.isConclusive(id) {
			d.StalledNodes[id] = true
			d.tentativeStalls[id] = !d.impairedNodes[id] || !lag.isWidespread(id)
		}
	}
}

// CountWitnesses returns the number of healthy gateways that wait for host.
func (d *Diagnosis) CountWitnesses(host protocol.NodeID) int {
	return len(d.gatewayLag.witnesses[host])
}

// recordSaturation examines a node whose links are outliers. Flow control holds a saturated node's queue above
// [flow.TargetDelay] and below the age that gateways report, while its work accumulates at the senders.
func (d *Diagnosis) recordSaturation(node *Node) {
	delay := node.Links.Typical.Delay
	if delay >= maxLateness { // A longer delay is a pause.
		return
	}
	d.saturatedNodes[node.ID] = delay >= flow.TargetDelay
	switch {
	case !node.HasRooms:
	case node.IsDegraded && delay >= maxHandoverDelay:
		d.StalledNodes[node.ID] = true
	case !d.StalledNodes[node.ID] && d.hasEnoughLaggingLinks(node):
		d.StalledNodes[node.ID] = true
		d.tentativeStalls[node.ID] = true
	}
}

// hasEnoughLaggingLinks reports whether a host whose links are outliers would fail to hand over its rooms in time. Its typical
// delay can hide that: under loss, or a limit that its connections share fairly, only the busy links fall behind.
// One link to a healthy gateway or store suffices for a degraded host, whose rooms must move anyway.
func (d *Diagnosis) hasEnoughLaggingLinks(host *Node) bool {
	gatewayCount := d.CountWitnesses(host.ID)
	storeCount := d.laggingStoreCounts[host.ID]
	if host.IsDegraded {
		return gatewayCount+storeCount > 0
	}
	isQuarter := func(count int, role protocol.Role) bool { return count > 0 && 4*count >= d.memberCounts[role] }
	return host.Links.Typical.Delay >= minSaturationDelay && (isQuarter(gatewayCount, protocol.RoleGateway) || isQuarter(storeCount, protocol.RoleStore))
}

// findStalledStores finds the stores whose leaderships must move now. For an impaired store, one healthy
// host that cannot reach it suffices, because moving a leadership costs little.
func (d *Diagnosis) findStalledStores(live liveNodes) {
	if d.IsOverloaded {
		return
	}
	recordStall := func(store protocol.NodeID) {
		d.StalledNodes[store] = true
		d.SlowNodes[store] = "hosts wait for it much longer than for other stores"
	}
	for _, host := range live.byRole[protocol.RoleHost] {
		for _, store := range host.Unreachable {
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
	for _, m := range d.machines {
		for _, host := range m {
			totalLoad += int(host.CPUPermille)
			if !d.StalledNodes[host.ID] && !host.IsUnresponsive && !host.IsDraining {
				remainingCount++
			}
		}
	}
	return remainingCount > 0 && totalLoad <= maxLoadPermille*remainingCount
}
