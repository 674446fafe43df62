package diagnosis

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// A host is behind if gateways on minWitnessMachines machines wait for it, or half of all gateways. A majority
	// is not needed: loss stalls only some connections at a time, and each of those closes its sockets.
	minWitnessMachines = 3
	// lateHeartbeatAge is the heartbeat age from which a node shows a sign of a fault.
	lateHeartbeatAge = 2*membership.HeartbeatInterval + TickInterval
	// From maxHandoverDelay on, a takeover is faster than a planned move, which needs several round trips through the host's queue.
	maxHandoverDelay = 2 * flow.TargetDelay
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
func (d *Diagnosis) findStalledHosts(live liveNodes) {
	gateways := live.byRole[protocol.RoleGateway]
	witnesses, behind := d.findWitnesses(gateways), map[protocol.NodeID]bool{}
	isMajority := func(id protocol.NodeID) bool { return 2*len(witnesses[id]) >= len(gateways) }
	for id := range witnesses {
		if isMajority(id) || countMachines(witnesses[id]) >= minWitnessMachines {
			behind[id] = true
		}
	}
	if len(behind) == 0 || d.IsOverloaded || d.hasCommonCause(behind) {
		return
	}
	widespreadCount := max(minWitnessMachines, countMachines(gateways)/4)
	for id := range behind {
		if d.impairedNodes[id] || isMajority(id) && len(witnesses[id]) > 1 || countMachines(witnesses[id]) >= widespreadCount {
			d.StalledNodes[id] = true
		}
	}
}

// recordSaturation examines a node whose links are outliers. Flow control holds a saturated node's queue above
// [flow.TargetDelay] and below the age that gateways report, while its work accumulates at the senders.
func (d *Diagnosis) recordSaturation(node *Node) {
	delay := node.Links.Typical.Delay
	if delay < flow.TargetDelay || delay >= maxLateness { // A longer delay is a pause.
		return
	}
	d.saturatedNodes[node.ID] = true
	if node.IsDegraded && node.HasRooms && delay >= maxHandoverDelay {
		d.StalledNodes[node.ID] = true
	}
}

// findStalledStores finds the impaired stores for which a healthy host waits. One witness suffices, because moving a leadership costs little.
func (d *Diagnosis) findStalledStores(live liveNodes) {
	for _, host := range live.byRole[protocol.RoleHost] {
		for _, store := range host.Unreachable {
			if d.impairedNodes[store] && !d.impairedNodes[host.ID] && !d.IsOverloaded {
				d.StalledNodes[store] = true
				d.SlowNodes[store] = "hosts wait for it much longer than for other stores"
			}
		}
	}
}

// findWitnesses returns the gateways that wait for each host. It omits a gateway that
// is impaired itself or waits for most hosts, such as one whose machine is starved of CPU.
func (d *Diagnosis) findWitnesses(gateways []*Node) map[protocol.NodeID][]*Node {
	witnesses := map[protocol.NodeID][]*Node{}
	for _, gateway := range gateways {
		if d.impairedNodes[gateway.ID] || 2*len(gateway.Lagging) > d.memberCounts[protocol.RoleHost] {
			continue
		}
		for _, id := range gateway.Lagging {
			witnesses[id] = append(witnesses[id], gateway)
		}
	}
	return witnesses
}

func countMachines(nodes []*Node) int {
	machines := make([]string, len(nodes))
	for index, node := range nodes {
		machines[index] = node.Machine
	}
	slices.Sort(machines)
	return len(slices.Compact(machines))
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
