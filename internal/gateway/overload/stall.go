package overload

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// stallHoldTime is the time after a stall in which the loop reads what has queued, and TCP repeats what was dropped.
const stallHoldTime = 500 * time.Millisecond

// recordStall notes a stall if the samples have waited for delay, and none has been acknowledged for as long as congestionDelay.
func (q *queueProbe) recordStall(now env.Instant, delay time.Duration) {
	if min(delay, now.Sub(q.progressTime)) > congestionDelay {
		q.stallEndTime = now.Add(stallHoldTime)
	}
}

// IsNetworkStalled reports whether the congested machine delivers nothing to its clients, or has only just resumed.
// A queue that advances is no stall, and neither is a partition that leaves any sampled client reachable.
func (p *Policy) IsNetworkStalled(now env.Instant) bool {
	return p.IsMachineCongested(now) && now < p.clientProbe.stallEndTime
}
