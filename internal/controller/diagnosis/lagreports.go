package diagnosis

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// minWitnessMachines is the number of machines whose nodes must wait for a node, unless half of all its clients do.
// A majority is not needed: loss stalls only some connections at a time, and each of those closes its sockets.
const minWitnessMachines = 3

// lagReports says which clients wait for which servers: gateways for hosts, or hosts for stores.
//
// Its invariant is that no witness shows a fault of its own. For example, a hypervisor starves four gateway
// machines of CPU. Their gateways are late for random hosts, but they are impaired, so no host is behind.
type lagReports struct {
	clients   []*Node
	witnesses map[protocol.NodeID][]*Node // by server
}

// canWitness also excludes a host without rooms. After a partition, its report describes the links that it had before.
func (d *Diagnosis) canWitness(client *Node) bool {
	return !d.impairedNodes[client.ID] && (client.Role != protocol.RoleHost || client.HasRooms && !client.IsDegraded)
}

// collectLagReports omits a client that waits for most nodes of serverRole.
func (d *Diagnosis) collectLagReports(clients []*Node, serverRole protocol.Role) lagReports {
	reports := lagReports{clients: clients, witnesses: map[protocol.NodeID][]*Node{}}
	for _, client := range clients {
		if !d.canWitness(client) || 2*len(client.Lagging) > d.memberCounts[serverRole] {
			continue
		}
		for _, server := range client.Lagging {
			reports.witnesses[server] = append(reports.witnesses[server], client)
		}
	}
	return reports
}

// countHostWitnesses counts, for each host, the gateways that wait for it in any way.
func (d *Diagnosis) countHostWitnesses(gateways []*Node) map[protocol.NodeID]int {
	counts := map[protocol.NodeID]int{}
	for _, gateway := range gateways {
		if d.canWitness(gateway) {
			for _, host := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(gateway.Lagging, gateway.Awaited)))) {
				counts[host]++
			}
		}
	}
	return counts
}

// isBehind reports whether server has enough witnesses to confirm a sign of a fault.
func (r lagReports) isBehind(server protocol.NodeID) bool {
	witnesses := r.witnesses[server]
	return len(witnesses) > 0 && (2*len(witnesses) >= len(r.clients) || countMachines(witnesses) >= minWitnessMachines)
}

func (r lagReports) findNodesBehind() map[protocol.NodeID]bool {
	behind := map[protocol.NodeID]bool{}
	for server := range r.witnesses {
		if r.isBehind(server) {
			behind[server] = true
		}
	}
	return behind
}

// isConclusive reports whether server has so many witnesses that it needs no sign of its own.
func (r lagReports) isConclusive(server protocol.NodeID) bool {
	return r.isBehind(server) && isConclusiveCount(len(r.witnesses[server]), len(r.clients))
}

// isConclusiveCount reports whether laggingCount of a node's linkCount links to one role are more than faults of single paths explain.
func isConclusiveCount(laggingCount, linkCount int) bool { return laggingCount >= max(2, linkCount/4) }

// countLaggingStores returns, for each of hosts that has rooms, how many stores it waits for
// through a fault on its own side: they are not impaired, and no other machine waits for them.
func (d *Diagnosis) countLaggingStores(hosts []*Node) map[protocol.NodeID]int {
	waitingHosts := map[protocol.NodeID][]*Node{}
	for _, host := range hosts {
		for _, store := range host.Lagging {
			if host.HasRooms && !d.impairedNodes[store] {
				waitingHosts[store] = append(waitingHosts[store], host)
			}
		}
	}
	storeCounts := map[protocol.NodeID]int{}
	for _, group := range waitingHosts {
		if countMachines(group) == 1 && 2*len(group) <= len(hosts) { // What most hosts have in common is the store's fault.
			for _, host := range group {
				storeCounts[host.ID]++
			}
		}
	}
	return storeCounts
}

// isWidespread reports whether more clients wait for server than the stray retransmissions of a large fleet explain.
func (r lagReports) isWidespread(server protocol.NodeID) bool {
	return len(r.witnesses[server]) >= len(r.clients)/10
}

func countMachines(nodes []*Node) int {
	machines := make([]string, len(nodes))
	for index, node := range nodes {
		machines[index] = node.Machine
	}
	slices.Sort(machines)
	return len(slices.Compact(machines))
}
