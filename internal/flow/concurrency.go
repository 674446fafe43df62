package flow

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// ConcurrencyLimit estimates how many operations can be in progress without a standing queue at
// a bottleneck whose capacity is unknown. Its owner may change the exported fields at any time.
type ConcurrencyLimit struct {
	// Min is what remains if the latency has another cause than these operations, such as slow disks.
	Min int
	// Target is the queueing time above which the limit falls. All other work at the bottleneck waits as long.
	Target time.Duration

	adaptive adaptiveLimit
}

// GetLimit returns the current estimate.
func (l *ConcurrencyLimit) GetLimit() int { return max(l.adaptive.limit, l.Min) }

// AddSample records how long an operation took to complete or fail. demand counts the operations
// in progress and those that wait, including this one. The limit doubles per round trip while demand exceeds
// it. It never stays above twice the demand, because a limit that is not in use has not been tested.
func (l *ConcurrencyLimit) AddSample(latency time.Duration, now env.Instant, demand int) {
	l.adaptive.limit = l.GetLimit()
	l.adaptive.addSample(latency, l.Target, now, 1, demand > l.adaptive.limit)
	l.adaptive.limit = min(l.adaptive.limit, 2*demand)
}
