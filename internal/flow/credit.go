package flow

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// minInterval is the resolution of a credit. A sender that may be faster is not limited.
const (
	minInterval = time.Millisecond
	maxCredit   = int(TargetDelay / minInterval)
	// Without a queue, a credit grows by 1/growthDivisor per period.
	growthDivisor = 3
)

// Credit is how many events a receiver grants each of its senders per [TargetDelay]. Receivers that
// share a queue grant about the same, so only the fastest senders are held back. The zero value is unlimited.
type Credit struct {
	eventCount int
	filter     delayFilter
}

// AddSample records the time from the receipt of an event to its answer. While a queue
// stands, no sender is granted more events than fit in a period at eventDuration each.
func (c *Credit) AddSample(latency, eventDuration time.Duration, now env.Instant) {
	switch delay, isPeriodOver := c.filter.addSample(latency, TargetDelay, now); {
	case !isPeriodOver:
	case delay > TargetDelay:
		capacity := int(TargetDelay / max(eventDuration, minInterval))
		c.eventCount = min(reduceLimit(cmp.Or(c.eventCount, maxCredit), delay, TargetDelay), max(capacity, 1))
	case c.IsLimited():
		c.eventCount += 1 + int(time.Duration(c.eventCount)*(TargetDelay-delay)/TargetDelay)/growthDivisor
		if c.eventCount > maxCredit {
			c.eventCount = 0
		}
	}
}

// IsLimited reports whether the receiver has recently had a standing queue.
func (c *Credit) IsLimited() bool { return c.eventCount > 0 }

// GetInterval returns the credit as the mean time between events, or zero if it is unlimited.
func (c *Credit) GetInterval() time.Duration {
	if !c.IsLimited() {
		return 0
	}
	return TargetDelay / time.Duration(c.eventCount)
}

// CreditBalance is a sender's side of a [Credit]. The events of a period may leave together, so that
// the receiver handles them as a batch. The zero value is unlimited.
type CreditBalance struct {
	// interval falls to grantedInterval by half per period. Otherwise all senders would release their backlogs at once.
	grantedInterval, interval time.Duration
	periodEnd                 env.Instant
	remainingCount            int
}

// SetInterval applies a result of [Credit.GetInterval].
func (b *CreditBalance) SetInterval(interval time.Duration) {
	if excess := b.interval - max(interval, TargetDelay); excess > 0 {
		b.interval, b.periodEnd = b.interval-excess, b.periodEnd.Add(-excess)
	}
	b.grantedInterval, b.interval = interval, max(b.interval, interval)
}

// CanSend reports whether an event may be sent.
func (b *CreditBalance) CanSend(now env.Instant) bool {
	return b.remainingCount > 0 || now >= b.periodEnd
}

// RecordEvent spends the credit of one event.
func (b *CreditBalance) RecordEvent(now env.Instant) {
	if b.interval > 0 && now >= b.periodEnd {
		b.interval = max(b.grantedInterval, b.interval/2).Truncate(minInterval)
		b.remainingCount = max(1, int(TargetDelay/max(b.interval, minInterval)))
		b.periodEnd = now.Add(time.Duration(b.remainingCount) * b.interval)
	}
	b.remainingCount = max(b.remainingCount-1, 0)
}
