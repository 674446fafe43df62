package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// maxDrainTime is the longest backlog in which a join may wait beyond half of joinTimeout.
	maxDrainTime = joinTimeout * 2 / 5
	// slowGatewayTimeout replaces both of those on a gateway whose own queues limit its joins.
	slowGatewayTimeout = joinTimeout / 4
	// joinRatePeriod is the period over which a joinBacklog counts admissions.
	joinRatePeriod = 2 * time.Second
)

// joinBacklog estimates whether a loop will serve its waiting joins before they time out.
//
// For example, each of ten gateways gets 7,700 joins when a zone heals. Nine serve 600 per second and refuse none, because
// a retry would only add packets. The tenth serves 300. After 10 s it refuses half of the rest, which then find the other nine idle.
type joinBacklog struct {
	periodStart env.Instant
	// admissionCount is that of the current period, and admissionsPerSecond is the rate of the last.
	admissionCount      int
	admissionsPerSecond float64
	// initialCount requests waited for a permit when the current period began, and previousInitialCount when the last did.
	initialCount, previousInitialCount int
}

func (b *joinBacklog) recordAdmission() { b.admissionCount++ }

// updateRate must be called periodically.
func (b *joinBacklog) updateRate(waitingCount int, now env.Instant) {
	if elapsed := now.Sub(b.periodStart); elapsed >= joinRatePeriod {
		*b = joinBacklog{
			periodStart: now, admissionsPerSecond: float64(b.admissionCount) / elapsed.Seconds(),
			initialCount: waitingCount, previousInitialCount: b.initialCount,
		}
	}
}

// getTimeout returns how long a join may wait while waitingCount requests for a permit do. It counts only the backlog
// that preceded the rate's period. A stalled host or shard lowers that rate, but its requests are parked until it answers again.
func (b *joinBacklog) getTimeout(waitingCount int, isGatewaySlow bool) time.Duration {
	takesLongerThan := func(duration time.Duration) bool {
		return float64(min(waitingCount, b.previousInitialCount)) > b.admissionsPerSecond*duration.Seconds()
	}
	switch {
	case isGatewaySlow && takesLongerThan(slowGatewayTimeout):
		return slowGatewayTimeout
	case takesLongerThan(maxDrainTime):
		return joinTimeout / 2
	}
	return joinTimeout
}
