package pacing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
)

// countPresenceWrites offers byteCount bytes every 30 ms for a minute.
func countPresenceWrites(start time.Duration, byteCount, socketCount int) (writeCount int) {
	var budget PresenceBudget
	random := rand.New(rand.NewPCG(1, 1))
	for offset := time.Duration(0); offset < time.Minute; offset += 30 * time.Millisecond {
		if now := env.Instant(0).Add(start + offset); budget.IsAvailable(now) {
			budget.ChargeBytes(now, byteCount, socketCount, random.Float64())
			writeCount++
		}
	}
	return writeCount
}

func TestPresenceBudget(t *testing.T) {
	const wrapTime = 1 << 32 * presenceTimeUnit
	for _, start := range []time.Duration{0, time.Hour, wrapTime / 2, wrapTime - 30*time.Second} {
		assert.Equal(t, 2000, countPresenceWrites(start, 1<<10, 50), "a dozen cursors")
		assert.InDelta(t, 240, countPresenceWrites(start, 16<<10, 512), 12, "the socket's rate")
		assert.InDelta(t, 30, countPresenceWrites(start, 16<<10, 4096), 4, "the room's rate")
		assert.InDelta(t, 12, countPresenceWrites(start, 16<<20, 4096), 3, "the longest wait")
	}
}
