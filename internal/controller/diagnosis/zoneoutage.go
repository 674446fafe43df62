package diagnosis

import "time"

const (
	// zoneOutageMemory is how long after a zone's outage its nodes can still look faulty, because their links are reconnecting.
	zoneOutageMemory = 5 * time.Second
	// zoneHoldDivisor shortens the hold of a node that has left service in an outage of its zone.
	zoneHoldDivisor = 10
)

// zoneOutages remembers the zones in which several machines were silent while no node responded. The zero value is empty.
//
// Such an outage is no evidence against a machine. When it ends, a third of the clients reconnect, and the other zones need
// help at once: the zone's stores take their share of the leaderships, and its hosts answer first attaches. Rooms still return slowly.
type zoneOutages struct {
	remainingTimes map[string]time.Duration
}

// recordNodes accounts for the reports of nodes having been current for elapsed.
func (z *zoneOutages) recordNodes(nodes []Node, elapsed time.Duration) {
	previous := z.remainingTimes
	z.remainingTimes = map[string]time.Duration{}
	for zone, remaining := range previous {
		if remaining > elapsed {
			z.remainingTimes[zone] = remaining - elapsed
		}
	}

	isResponsive := map[string]bool{}
	for index := range nodes {
		if !nodes[index].IsUnresponsive {
			isResponsive[nodes[index].Zone] = true
		}
	}
	firstMachines := map[string]string{}
	for index := range nodes {
		node := &nodes[index]
		switch firstMachine, isFound := firstMachines[node.Zone]; {
		case node.Zone == "" || isResponsive[node.Zone]:
		case !isFound:
			firstMachines[node.Zone] = node.Machine
		case node.Machine != firstMachine:
			z.remainingTimes[node.Zone] = zoneOutageMemory
		}
	}
}

func (z *zoneOutages) hasRecentOutage(zone string) bool { return z.remainingTimes[zone] > 0 }
