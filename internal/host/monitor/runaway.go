package monitor

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/host/evidence"
)

const (
	// minStackJumpBytes is the growth of stacks between two heartbeats that indicates a deep recursion.
	// Go doubles a full stack, and copying a smaller one is too brief to stall a host.
	minStackJumpBytes = 16 << 20
	// ordinaryStackBytes is the part of that growth which each new goroutine explains.
	ordinaryStackBytes = 64 << 10
	// stackJumpLifetime exceeds the time between two doublings of a stack that is about to overflow.
	stackJumpLifetime = 5 * time.Second

	// stallTimeout gets the evidence to the controllers before they remove a silent host.
	stallTimeout = 250 * time.Millisecond
	// minStallGrowthBytes is the growth of resident memory during one stall that indicates a large copy.
	minStallGrowthBytes = 128 << 20
)

// runawayDetector recognizes an unbounded recursion or allocation before it has ended the host.
//
// Go cannot preempt the copy of a stack or a slice, so a large one stops all goroutines at the next
// garbage collection. The controller then evicts the host seconds before it crashes, and without
// evidence the next owner would run the same event in its own process.
//
// A stall alone is no evidence, because a paused, starved or overloaded host stalls too, in the turns
// of healthy rooms. The detector therefore requires the memory growth that such a copy causes.
type runawayDetector struct {
	// heartbeat is the latest one. It was first seen at heartbeatTime, with heartbeatMemoryBytes resident.
	heartbeat            evidence.Heartbeat
	heartbeatTime        time.Time
	heartbeatMemoryBytes int
	// stackJumpExpiry is compared with heartbeatTime, so that a jump does not expire during a stall.
	stackJumpExpiry time.Time
}

// addSample returns what the host did that implicates its running rooms, or "".
func (d *runawayDetector) addSample(now time.Time, heartbeat evidence.Heartbeat, memoryBytes int) (symptom string) {
	if isFirst := d.heartbeatTime.IsZero(); isFirst || heartbeat != d.heartbeat {
		if !isFirst && hasStackJump(d.heartbeat, heartbeat) {
			d.stackJumpExpiry = now.Add(stackJumpLifetime)
		}
		d.heartbeat = heartbeat
		d.heartbeatTime = now
		d.heartbeatMemoryBytes = memoryBytes
	}
	switch {
	case d.heartbeatTime.Before(d.stackJumpExpiry):
		return "was in a deep recursion"
	case now.Sub(d.heartbeatTime) >= stallTimeout && memoryBytes-d.heartbeatMemoryBytes >= minStallGrowthBytes:
		return "stalled in a large allocation"
	}
	return ""
}

func hasStackJump(previous, current evidence.Heartbeat) bool {
	explainedBytes := max(current.GoroutineCount-previous.GoroutineCount, 0) * ordinaryStackBytes
	return current.StackBytes-previous.StackBytes-explainedBytes >= minStackJumpBytes
}
