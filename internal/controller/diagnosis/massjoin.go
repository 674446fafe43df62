package diagnosis

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// In a mass join, the gateways gain one in massJoinDivisor of their sockets per joinSampleInterval, and at least minMassJoinCount.
	joinSampleInterval = time.Second
	massJoinDivisor    = 200
	minMassJoinCount   = 500
	// massJoinHoldTime covers the pauses between the clients' attempts, and the queues that the last joins leave.
	massJoinHoldTime = 5 * time.Second

	// A gateway reports a lagging link after 700 ms, so it has waited for a second once the report has lasted for minLagDuration.
	minLagDuration = 300 * time.Millisecond
	// It reports a waiting event after 400 ms. From 1.5 s on, the planned moves of a host that stays saturated miss the handoff deadline.
	minAwaitedDuration = time.Second
)

// massJoinTracker raises the evidence that evicts a running host while many clients join.
//
// Its invariant is that a host whose links lag is still evicted in time for the handoff deadline. Suppose that a zone heals, and
// its clients rejoin for 20 s. The weakest host machine then has brief queues, and always some gateway whose join waits
// for it. Its takeover would compete with the joins for the stores, and close sockets that the host still serves.
type massJoinTracker struct {
	// socketCounts has the responsive gateways as of the start of the current interval.
	socketCounts               map[protocol.Incarnation]uint64
	intervalAge, remainingTime time.Duration
	// lagDurations and waitDurations say for how long a healthy gateway's link, or its link or event, has waited for each host.
	lagDurations, waitDurations map[protocol.NodeID]time.Duration
}

// recordDiagnosis accounts for d, the diagnosis of nodes, having been current for elapsed.
func (m *massJoinTracker) recordDiagnosis(d *Diagnosis, nodes []Node, elapsed time.Duration) {
	m.remainingTime = max(m.remainingTime-elapsed, 0)
	if m.intervalAge += elapsed; m.intervalAge >= joinSampleInterval {
		m.intervalAge = 0
		m.sampleSockets(nodes)
	}
	m.lagDurations = extendDurations(m.lagDurations, d.gatewayLag.witnesses, elapsed)
	m.waitDurations = extendDurations(m.waitDurations, d.witnessCounts, elapsed)
}

// sampleSockets sums only the gains, because a healed gateway reports the loss of all its sockets when the rejoins begin.
func (m *massJoinTracker) sampleSockets(nodes []Node) {
	previousCounts := m.socketCounts
	m.socketCounts = map[protocol.Incarnation]uint64{}
	var totalCount, gainedCount uint64
	for index := range nodes {
		if node := &nodes[index]; node.Role == protocol.RoleGateway && !node.IsUnresponsive {
			m.socketCounts[node.Incarnation] = node.SocketCount
			totalCount += node.SocketCount
			if previous, isKnown := previousCounts[node.Incarnation]; isKnown && node.SocketCount > previous {
				gainedCount += node.SocketCount - previous
			}
		}
	}
	if gainedCount >= max(totalCount/massJoinDivisor, minMassJoinCount) {
		m.remainingTime = massJoinHoldTime
	}
}

// extendDurations adds elapsed to the duration of each key of current, and omits all other keys.
func extendDurations[T any](
	durations map[protocol.NodeID]time.Duration, current map[protocol.NodeID]T, elapsed time.Duration,
) map[protocol.NodeID]time.Duration {
	extended := make(map[protocol.NodeID]time.Duration, len(current))
	for id := range current {
		extended[id] = durations[id] + elapsed
	}
	return extended
}

func (m *massJoinTracker) isInProgress() bool { return m.remainingTime > 0 }

// explainsStall reports whether the gateways have not yet waited long enough for host. Joins explain only
// the queues of its links: the host admits their wakes by its CPU pressure, so they do not make its turns wait for a core.
func (m *massJoinTracker) explainsStall(host *Node) bool {
	hasWaitedLong := m.lagDurations[host.ID] >= minLagDuration || m.waitDurations[host.ID] >= minAwaitedDuration
	return m.isInProgress() && !hasWaitedLong && host.WorkDelay < maxHandoverDelay
}
