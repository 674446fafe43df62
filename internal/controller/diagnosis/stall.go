package diagnosis

import (
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// A host is behind if minLagReportCount gateways wait for it, or half of a few. A majority is not
	// needed: loss stalls only some connections at a time, and each of those closes its sockets.
	minLagReportCount = 3
	// lateHeartbeatAge is the heartbeat age from which a node shows a sign of a fault.
	lateHeartbeatAge = 2*membership.HeartbeatInterval + TickInterval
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
// for 700 ms. A host that is behind and not impaired has a broken path instead, which is left to a relay.
func (d *Diagnosis) findStalledHosts(live liveNodes) {
	gateways := live.byRole[protocol.RoleGateway]
	reportCounts, isBehind := map[protocol.NodeID]int{}, map[protocol.NodeID]bool{}
	for _, gateway := range gateways {
		if 2*len(gateway.Lagging) > d.memberCounts[protocol.RoleHost] { // The fault is the gateway's, or common to all.
			continue
		}
		for _, id := range gateway.Lagging {
			reportCounts[id]++
			isBehind[id] = reportCounts[id] >= minLagReportCount || 2*reportCounts[id] >= len(gateways)
		}
	}
	if d.IsOverloaded || d.hasCommonCause(isBehind) {
		return
	}
	for id := range isBehind {
		if isBehind[id] && d.impairedNodes[id] {
			d.StalledHosts[id] = true
		}
	}
}

// canReplaceStalledHosts reports whether the other hosts have the capacity for their rooms.
func (d *Diagnosis) canReplaceStalledHosts() bool {
	totalLoad, remainingCount := 0, 0
	for _, m := range d.machines {
		for _, host := range m {
			totalLoad += int(host.CPUPermille)
			if !d.StalledHosts[host.ID] && !host.IsUnresponsive && !host.IsDraining {
				remainingCount++
			}
		}
	}
	return remainingCount > 0 && totalLoad <= maxLoadPermille*remainingCount
}
