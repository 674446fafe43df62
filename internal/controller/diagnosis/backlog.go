package diagnosis

import (
	"maps"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// backlogTracker knows the hosts whose queues are explained by a surge or an overload. Such queues grow
// and shrink at different times, so the first and the last ones look like faults of single machines.
//
// Its invariant is that a host has a backlog only if its queue has lasted since many machines had one. For example,
// a zone's clients return, and all hosts send four times as much. A machine that alone has a queue then has a fault.
type backlogTracker struct {
	// remainingTime runs from the last sign of a surge or an overload.
	remainingTime time.Duration
	hosts         map[protocol.NodeID]bool
}

// recordDiagnosis accounts for d having been current for elapsed. hasExcessLoad says that d shows a surge or an overload.
func (b *backlogTracker) recordDiagnosis(d *Diagnosis, hasExcessLoad bool, elapsed time.Duration) {
	b.remainingTime = max(b.remainingTime-elapsed, 0)
	if hasExcessLoad {
		b.remainingTime = overloadEndDelay
	}
	if !b.isPossible() {
		b.hosts = nil
		return
	}
	queuedHosts := maps.Clone(d.queuedHosts)
	if !d.hasCommonCause(queuedHosts) {
		maps.DeleteFunc(queuedHosts, func(id protocol.NodeID, _ bool) bool { return !b.hosts[id] })
	}
	b.hosts = queuedHosts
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
