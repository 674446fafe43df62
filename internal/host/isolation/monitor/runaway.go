package monitor

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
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
	// minTurnGrowthBytes replaces it for the growth during one turn, if memory still grows in the stall.
	minTurnGrowthBytes = 32 << 20
	// minTurnGrowthPerSecond excludes the ordinary growth of a starved host, whose turns last for seconds.
	minTurnGrowthPerSecond = 32 << 20
	// lateHeartbeatAge exceeds the interval of heartbeats.
	lateHeartbeatAge = 120 * time.Millisecond
)

// growingTurnSymptom is the one symptom that a healthy turn of a starved host can have. It is refuted if that turn ends.
const growingTurnSymptom = "stalled in a turn whose memory grew fast"

// runawayDetector recognizes an unbounded recursion or allocation before it has ended the host.
//
// Go cannot preempt the copy of a stack or a slice, so a large one stops all goroutines at the next
// garbage collection. The controller then evicts the host seconds before it crashes, and without
// evidence the next owner would run the same event in its own process.
//
// A stall alone is no evidence, because a paused, starved or overloaded host stalls too, in the turns
// of healthy rooms. The detector therefore requires the memory growth that such a copy causes.
//
// On a busy machine a copy is slow, and so grows little before the eviction. But a turn that doubles a slice
// has already made all the smaller copies, so the growth since that turn began is evidence too.
type runawayDetector struct {
	// heartbeat is the latest one. It was first seen at heartbeatTime, with heartbeatMemoryBytes resident.
	heartbeat            evidence.Heartbeat
	heartbeatTime        time.Time
	heartbeatMemoryBytes int
	// stackJumpExpiry is compared with heartbeatTime, so that a jump does not expire during a stall.
	stackJumpExpiry time.Time

	previous memorySample
	// firstSamples has the turns that ran when memory last rose, each with the first such sample.
	firstSamples map[evidence.Turn]memorySample
	// runawayTurns has the running turns that updateTurns returned for a rise after a heartbeat had become late.
	// A paused host does not grow, and so has none. They outlast the stall, because a host can be evicted between two copies.
	runawayTurns []evidence.Turn
}

type memorySample struct {
	time  time.Time
	bytes int
}

// addSample returns what the host did that implicates its running rooms, or "".
func (d *runawayDetector) addSample(now time.Time, heartbeat evidence.Heartbeat, memoryBytes int, listTurns func() []evidence.Turn) (symptom string) {
	if isFirst := d.heartbeatTime.IsZero(); isFirst || heartbeat != d.heartbeat {
		if !isFirst && hasStackJump(d.heartbeat, heartbeat) {
			d.stackJumpExpiry = now.Add(stackJumpLifetime)
		}
		d.heartbeat = heartbeat
		d.heartbeatTime = now
		d.heartbeatMemoryBytes = memoryBytes
	}
	current := memorySample{time: now, bytes: memoryBytes}
	if current.bytes-d.previous.bytes >= minGrowthBytes {
		isLate := d.previous.time.Sub(d.heartbeatTime) >= lateHeartbeatAge
		if growing := d.updateTurns(listTurns(), current); isLate && len(growing) > 0 {
			d.runawayTurns = growing
		}
	}
	if len(d.runawayTurns) > 0 {
		running := listTurns()
		d.runawayTurns = slices.DeleteFunc(d.runawayTurns, func(turn evidence.Turn) bool { return !slices.Contains(running, turn) })
	}
	d.previous = current
	switch {
	case d.heartbeatTime.Before(d.stackJumpExpiry):
		return "was in a deep recursion"
	case now.Sub(d.heartbeatTime) >= stallTimeout && memoryBytes-d.heartbeatMemoryBytes >= minStallGrowthBytes:
		return "stalled in a large allocation"
	case len(d.runawayTurns) > 0:
		return growingTurnSymptom
	}
	return ""
}

// updateTurns returns those of turns during which memory has grown far and fast.
func (d *runawayDetector) updateTurns(turns []evidence.Turn, current memorySample) (growing []evidence.Turn) {
	firstSamples := make(map[evidence.Turn]memorySample, len(turns))
	for _, turn := range turns {
		first := cmp.Or(d.firstSamples[turn], current)
		firstSamples[turn] = first
		minBytes := max(minTurnGrowthBytes, int(current.time.Sub(first.time).Seconds()*minTurnGrowthPerSecond))
		if current.bytes-first.bytes >= minBytes {
			growing = append(growing, turn)
		}
	}
	d.firstSamples = firstSamples
	return growing
}

func hasStackJump(previous, current evidence.Heartbeat) bool {
	explainedBytes := max(current.GoroutineCount-previous.GoroutineCount, 0) * ordinaryStackBytes
	return current.StackBytes-previous.StackBytes-explainedBytes >= minStackJumpBytes
}
