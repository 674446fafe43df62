package diagnosis

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// takeoverLoadTime covers the acquisitions, loads and constructors of a takeover.
	takeoverLoadTime = 5 * time.Second
	// A takeover is large from one in largeTakeoverDivisor of the cluster's rooms.
	largeTakeoverDivisor = 5
)

// takeoverTracker knows when the rooms of removed hosts explain the queues of the others.
//
// Its invariant is that only a large share of all rooms explains anything. Suppose that a host with 37,000 of 39,000 rooms
// is killed. Both survivors then have queues, and wait for stores. Evicting the slower one would give the rooms a second
// takeover, which does not fit into the handoff deadline. The loss of one host in 300 adds no such load.
type takeoverTracker struct {
	// roomCounts has the hosts of the last diagnosis.
	roomCounts map[protocol.Incarnation]uint64
	// lostRoomCount sums the hosts that were removed within takeoverLoadTime of each other. remainingTime runs from the last.
	lostRoomCount uint64
	remainingTime time.Duration
	isLarge       bool
}

// recordHosts accounts for hosts having been the members for elapsed.
func (t *takeoverTracker) recordHosts(hosts []*Node, elapsed time.Duration) {
	if t.remainingTime -= elapsed; t.remainingTime <= 0 {
		*t = takeoverTracker{roomCounts: t.roomCounts}
	}
	lostHosts := t.roomCounts
	t.roomCounts = make(map[protocol.Incarnation]uint64, len(hosts))
	var totalCount, newlyLostCount uint64
	for _, host := range hosts {
		totalCount += lostHosts[host.Incarnation]
		delete(lostHosts, host.Incarnation)
		if !host.IsDraining || host.IsUnresponsive { // The last report of a drained host can still have rooms.
			t.roomCounts[host.Incarnation] = host.RoomCount
		}
	}
	for _, roomCount := range lostHosts {
		newlyLostCount += roomCount
	}
	if newlyLostCount > 0 {
		t.lostRoomCount += newlyLostCount
		t.remainingTime = takeoverLoadTime
		t.isLarge = largeTakeoverDivisor*t.lostRoomCount >= totalCount+newlyLostCount
	}
}

// explainsQueues reports whether a large takeover is in progress.
func (t *takeoverTracker) explainsQueues() bool { return t.isLarge }
