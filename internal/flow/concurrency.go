package flow

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// MinConcurrency is what remains of a [ConcurrencyLimit] if the latency has another cause than a queue, such as slow disks.
const MinConcurrency = 16

// ConcurrencyLimit estimates how many operations can be in progress without a standing queue at
// a bottleneck whose capacity is unknown. The zero value allows MinConcurrency.
type ConcurrencyLimit struct {
	adaptive adaptiveLimit
}

// GetLimit returns the current estimate.
func (l *ConcurrencyLimit) GetLimit() int { return max(l.adaptive.limit, MinConcurrency) }

// AddSample records how long an operation took to complete or fail. demand counts the operations
// in progress and those that wait, including this one. The limit doubles per round trip while demand exceeds
// it. It never stays above twice the demand, because a limit that is not in use has not been tested.
func (l *ConcurrencyLimit) AddSample(latency time.Duration, now env.Instant, demand int) {
	l.adaptive.limit = l.GetLimit()
	l.adaptive.addSample(latency, now, 1, demand > l.adaptive.limit)
	l.adaptive.limit = min(l.adaptive.limit, 2*demand)
}
