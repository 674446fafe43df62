package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCapacityRecoversQuicklyBesideADelayThatNoLimitShortens(t *testing.T) {
	const delay, initialCapacity = 170 * time.Millisecond, 1 << 20
	limiter := byteLimiter{capacity: initialCapacity, lastDelay: delay}
	for range 2 * time.Second / UpdateInterval {
		limiter.updateRate(delay, maxTargetLag)
	}
	// Transfers can take four fifths of the rate, and the first socket closes 3 s after that lag.
	assert.Greater(t, limiter.capacity, 5.0*initialCapacity)
}
