package overload

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/flow"
)

// journal/slow-gateways.md has the measurements behind these constants.
const (
	// minByteQuota is three packets. A smaller write would save little, and nothing if packets are the limit.
	minByteQuota = 4 << 10
	// initialShare is the part of the recent output at which a limit begins.
	initialShare = 0.5
	// The queue's target rises from flow.TargetDelay to maxTargetDelay while the sockets' lag rises from minTargetLag to maxTargetLag.
	maxTargetDelay = 250 * time.Millisecond
	minTargetLag   = time.Second
	maxTargetLag   = 3 * time.Second
	// The rate is chosen to bring the queue to its target within drainTime. It is at least minRateShare of the capacity.
	drainTime    = 400 * time.Millisecond
	minRateShare = 0.05
	// The delay is that of the oldest write. While it grows, the newest will wait longer, by about the growth of growthHorizon updates.
	growthHorizon = 2
	// An update changes the capacity by capacityGain for a queue that is empty or twice the target, and lowers it by at most maxDecrease.
	capacityGain = 0.03
	maxDecrease  = 0.06
	// Each consecutive update whose delay is well below the target adds gainIncrease to the gain, up to maxGain.
	gainIncrease = 0.01
	maxGain      = 0.25
	// demandHorizon is the number of updates over which the output is averaged.
	demandHorizon = 4
)

// byteLimiter finds the rate of output at which the machine's queue stays at its target. It is a proportional-integral
// controller: capacity integrates the queue's excess, and rate drains that excess. Both are zero without a limit.
//
// Suppose that the queue is 300 ms long. The rate is then half of the capacity, which itself falls by 6% per update.
type byteLimiter struct {
	// All rates are in bytes per second.
	demand, capacity, rate float64
	byteCount              int // since the last update
	lastDelay              time.Duration
	emptyUpdateCount       int // consecutive ones well below the target, which a delay that no limit shortens also is once the target has risen
}

func (b *byteLimiter) isLimiting() bool          { return b.capacity > 0 }
func (b *byteLimiter) recordBytes(byteCount int) { b.byteCount += byteCount }
func (b *byteLimiter) removeLimit()              { *b = byteLimiter{demand: b.demand, lastDelay: b.lastDelay} }

// getTargetDelay accepts a longer queue before sockets close for their lag. A machine that is often descheduled
// delays its packets by 100 to 200 ms however few bytes it sends, and a lower target would only stop its output.
func getTargetDelay(lag time.Duration) time.Duration {
	share := min(max(float64(lag-minTargetLag)/float64(maxTargetLag-minTargetLag), 0), 1)
	return flow.TargetDelay + time.Duration(share*float64(maxTargetDelay-flow.TargetDelay))
}

// updateRate takes the delay of the machine's output, and the age of the oldest output that the limit has withheld since the last update.
func (b *byteLimiter) updateRate(queueDelay, lag time.Duration) {
	b.demand += (float64(b.byteCount)/UpdateInterval.Seconds() - b.demand) / demandHorizon
	b.byteCount = 0
	excess := queueDelay - getTargetDelay(lag)
	relativeExcess := float64(excess) / float64(flow.TargetDelay)
	switch {
	case !b.isLimiting():
		if findLevel(queueDelay) >= LevelLimitOutput {
			b.capacity = max(initialShare*b.demand, minByteQuota)
		}
	case excess >= 0:
		// Far below the actual output, a lower capacity would only delay the recovery.
		floor := min(max(initialShare*b.demand, minByteQuota), b.capacity)
		b.capacity = max(b.capacity*(1-min(capacityGain*relativeExcess, maxDecrease)), floor)
	case lag > 0:
		b.capacity *= 1 - relativeExcess*min(capacityGain+gainIncrease*float64(b.emptyUpdateCount), maxGain)
	}
	b.emptyUpdateCount++
	if excess >= -flow.TargetDelay/2 {
		b.emptyUpdateCount = 0
	}
	predictedExcess := excess + growthHorizon*max(queueDelay-b.lastDelay, 0)
	b.rate = b.capacity * max(1-float64(predictedExcess)/float64(drainTime), minRateShare)
	b.lastDelay = queueDelay
}
