package diagnosis

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// minSilentMachines keeps the faults of one or two machines from counting as that of a small zone.
	minSilentMachines = 3
	// Less than one in otherSilenceDivisor of the machines outside a silent zone may be silent too.
	otherSilenceDivisor = 4
)

// findSilentZone returns the zone in which most machines are silent while those of the other zones respond, or "".
// It counts only hosts and stores, because gateways skip heartbeats. A machine is silent if all its nodes are.
//
// The extensions of the host timeout allow for the pauses and lost packets of one machine. Those do not silence many machines
// of one zone at the same moment. The timeout itself remains: if only two zones lose each other, relays need about 400 ms.
func findSilentZone(nodes []Node) string {
	type zoneMachine struct{ zone, machine string }
	isResponsive := map[zoneMachine]bool{}
	for index := range nodes {
		if node := &nodes[index]; node.Role == protocol.RoleHost || node.Role == protocol.RoleStore && !node.IsDown {
			key := zoneMachine{node.Zone, node.Machine}
			isResponsive[key] = isResponsive[key] || !node.IsUnresponsive || !node.HasHeartbeat
		}
	}
	machineCounts, silentCounts, totalSilentCount := map[string]int{}, map[string]int{}, 0
	for key, isMachineResponsive := range isResponsive {
		machineCounts[key.zone]++
		if !isMachineResponsive {
			silentCounts[key.zone]++
			totalSilentCount++
		}
	}
	for zone, silentCount := range silentCounts { // At most one zone qualifies.
		isMostlySilent := silentCount >= minSilentMachines && 2*silentCount > machineCounts[zone]
		otherCount, otherSilentCount := len(isResponsive)-machineCounts[zone], totalSilentCount-silentCount
		if isMostlySilent && otherSilenceDivisor*otherSilentCount < otherCount && otherSilentCount < silentCount {
			return zone
		}
	}
	return ""
}

// isLostWithZone reports whether host has been silent for long enough, given that its zone is silent too.
func (d *Diagnosis) isLostWithZone(host *Node, hostTimeout time.Duration) bool {
	return d.silentZone != "" && host.Zone == d.silentZone && host.HasHeartbeat && host.HeartbeatAge >= hostTimeout
}
