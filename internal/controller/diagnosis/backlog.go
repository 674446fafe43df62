package diagnosis

import (
	"maps"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxBacklogGap is how long a host can report no queue between two bursts of one surge.
const maxBacklogGap = time.Second

// backlogTracker knows the hosts whose queues are explained by a surge or an overload. Such queues grow
// and shrink at different times, so the first and the last ones look like faults of single machines.
//
// Its invariant is that a host has a backlog only if its queue has lasted since many machines had one. For example,
// a zone's clients return, and all hosts send four times as much. A machine that alone has a queue then has a fault.
// The queue may pause for maxBacklogGap, as long as that of another host lasts.
type backlogTracker struct {
	// remainingTime runs from the last sign of a surge or an overload.
	remainingTime time.Duration
	hosts         map[protocol.NodeID]bool
	// remainingGaps has the time for which each current or former member of hosts can still return there.
	remainingGaps map[protocol.NodeID]time.Duration
}

// recordDiagnosis accounts for d having been current for elapsed. hasExcessLoad says that d shows a surge or an overload.
func (b *backlogTracker) recordDiagnosis(d *Diagnosis, hasExcessLoad bool, elapsed time.Duration) {
	b.remainingTime = max(b.remainingTime-elapsed, 0)
	if hasExcessLoad {
		b.remainingTime = overloadEndDelay
	}
	if !b.isPossible() {
		b.hosts, b.remainingGaps = nil, nil
		return
	}
	queuedHosts := maps.Clone(d.queuedHosts)
	if !d.hasCommonCause(queuedHosts) {
		maps.DeleteFunc(queuedHosts, func(id protocol.NodeID, _ bool) bool { return b.remainingGaps[id] <= 0 })
	}
	b.hosts = queuedHosts
	b.updateGaps(elapsed)
}

func (b *backlogTracker) updateGaps(elapsed time.Duration) {
	if len(b.hosts) == 0 || b.remainingGaps == nil {
		b.remainingGaps = map[protocol.NodeID]time.Duration{}
	}
	for id := range b.remainingGaps {
		b.remainingGaps[id] -= elapsed
	}
	for id := range b.hosts {
		b.remainingGaps[id] = maxBacklogGap
	}
}

// isPossible reports whether the hosts had a surge or an overload within overloadEndDelay.
func (b *backlogTracker) isPossible() bool { return b.remainingTime > 0 }

func (d *Diagnosis) findQueuedHosts() map[protocol.NodeID]bool {
	hosts := map[protocol.NodeID]bool{}
	for _, host := range d.hosts {
		if host.HasRooms && (host.getTotalDelay() >= minSaturationDelay || host.hasLateHeartbeat() || d.StalledNodes[host.ID]) {
			hosts[host.ID] = true
		}
	}
	return hosts
}
