package diagnosis

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// A host is behind if gateways on minWitnessMachines machines wait for it, or half of all gateways. A majority
	// is not needed: loss stalls only some connections at a time, and each of those closes its sockets.
	minWitnessMachines = 3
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
	behind := findHostsBehind(live.byRole[protocol.RoleGateway], d.memberCounts[protocol.RoleHost])
	if d.IsOverloaded || d.hasCommonCause(behind) {
		return
	}
	for id := range behind {
		if d.impairedNodes[id] {
			d.StalledNodes[id] = true
		}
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

// findHostsBehind returns the hosts that enough gateways wait for.
func findHostsBehind(gateways []*Node, hostCount int) map[protocol.NodeID]bool {
	witnessMachines := map[protocol.NodeID][]string{}
	for _, gateway := range gateways {
		if 2*len(gateway.Lagging) > hostCount { // The fault is the gateway's own, or common to all.
			continue
		}
		for _, id := range gateway.Lagging {
			witnessMachines[id] = append(witnessMachines[id], gateway.Machine)
		}
	}
	behind := map[protocol.NodeID]bool{}
	for id, machines := range witnessMachines {
		slices.Sort(machines)
		if 2*len(machines) >= len(gateways) || len(slices.Compact(machines)) >= minWitnessMachines {
			behind[id] = true
		}
	}
	return behind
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
