package diagnosis

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// machine is a set of hosts that share a network interface and cores, and therefore fail together.
type machine []*Node

// groupByMachine partitions hosts. The hosts of a machine that has over a third of them
// count as one machine each, because they can never leave service together.
func groupByMachine(hosts []*Node) (machines []machine) {
	byName := map[string]machine{}
	for _, host := range hosts {
		byName[host.Machine] = append(byName[host.Machine], host)
	}
	for _, host := range hosts {
		switch group := byName[host.Machine]; {
		case len(group) > getDegradedLimit(len(hosts)):
			machines = append(machines, machine{host})
		case group[0] == host:
			machines = append(machines, group)
		}
	}
	return machines
}

// countHostsIn returns how many of the machine's hosts are in set.
func (m machine) countHostsIn(set map[protocol.NodeID]bool) (count int) {
	for _, host := range m {
		if set[host.ID] {
			count++
		}
	}
	return count
}

// hasCommonCause reports whether hosts are on more machines than independent faults explain.
func (d *Diagnosis) hasCommonCause(hosts map[protocol.NodeID]bool) bool {
	affectedCount := 0
	for _, m := range d.machines {
		affectedCount += min(m.countHostsIn(hosts), 1)
	}
	return affectedCount > max(1, min(getDegradedLimit(len(d.machines)), getIndependentFaultLimit(len(d.machines))))
}

// ListHostsWithSameFault returns the other hosts of the machine of a failed host, if one of them is impaired or stalled too,
// or several gateways wait for it. They would otherwise receive rooms of the first, which have no time for a second takeover.
// The gateways' evidence matters under packet loss, where a host looks healthy after each heartbeat that gets through.
func (d *Diagnosis) ListHostsWithSameFault(failed protocol.NodeID) (ids []protocol.NodeID) {
	for _, m := range d.machines {
		if !slices.ContainsFunc(m, func(host *Node) bool { return host.ID == failed }) {
			continue
		}
		for _, host := range m {
			if host.ID != failed && (!host.IsDegraded || host.HasRooms) {
				ids = append(ids, host.ID)
			}
		}
	}
	hasSign := func(id protocol.NodeID) bool {
		return d.impairedNodes[id] || d.StalledNodes[id] || d.gatewayLag.isBehind(id)
	}
	if !slices.ContainsFunc(ids, hasSign) {
		return nil
	}
	return ids
}
