// Package flow bounds queues by time.
//
// Senders that share a path share a [Window].
// A receiver sizes a [Credit] by the time that its own input queues, and a sender spends it
// through a [CreditBalance]. Work that can wait for its start, such as a join, waits in a queue of package
// admission, which a [ConcurrencyLimit] can size. Work that has failed is retried after a [Backoff].
//
// The types get the time as a value, start no timer, and are not safe for concurrent use.
package flow

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// TargetDelay is the queueing time above which work is held back. It is also the period of the
// adjustments, because the effect of one is not visible sooner.
const TargetDelay = 100 * time.Millisecond

// maxPathLatency bounds the latency that is not counted as queueing, because the first sample may have queued.
const maxPathLatency = 300 * time.Millisecond

// delayFilter tells a standing queue from a burst and from a long path, as CoDel does.
type delayFilter struct {
	minLatency, periodMinLatency time.Duration
	periodEnd                    env.Instant // zero between periods
	// Work that began before congestionTime does not show the effect of the reduction at that time.
	congestionTime env.Instant
	hasSamples     bool
}

// addSample returns, once per period, the least time that its samples have queued. The caller reduces its work if that exceeds target.
func (f *delayFilter) addSample(latency, target time.Duration, now env.Instant) (delay time.Duration, isPeriodOver bool) {
	if !f.hasSamples {
		f.minLatency, f.hasSamples = min(latency, maxPathLatency), true
	}
	if now.Add(-latency) < f.congestionTime {
		return 0, false
	}
	if f.periodEnd == 0 {
		f.periodMinLatency, f.periodEnd = latency, now.Add(TargetDelay)
	}
	f.minLatency, f.periodMinLatency = min(f.minLatency, latency), min(f.periodMinLatency, latency)
	if now < f.periodEnd {
		return 0, false
	}
	f.periodEnd = 0
	delay = f.periodMinLatency - f.minLatency
	if delay > target {
		f.congestionTime = now
	}
	return delay, true
}

// raiseMinLatency attributes the last period's delay to the path. Any faster sample undoes that.
func (f *delayFilter) raiseMinLatency() { f.minLatency = min(f.periodMinLatency, maxPathLatency) }

// reduceLimit returns the part of limit that would queue for target instead of delay, but at least half.
func reduceLimit(limit int, delay, target time.Duration) int {
	return max(1, limit/2, int(time.Duration(limit)*target/delay))
}

// adaptiveLimit is the amount of work that can be in progress without queueing for longer than a target.
type adaptiveLimit struct {
	limit  int
	filter delayFilter
}

// addSample records the latency of a completed amount. While more work waits, the limit doubles per round trip.
func (l *adaptiveLimit) addSample(latency, target time.Duration, now env.Instant, amount int, hasWaitingWork bool) (isPeriodOver bool) {
	delay, isPeriodOver := l.filter.addSample(latency, target, now)
	switch {
	case delay > target:
		l.limit = reduceLimit(l.limit, delay, target)
	case latency-l.filter.minLatency < target/2 && hasWaitingWork:
		l.limit += amount
	}
	return isPeriodOver
}
