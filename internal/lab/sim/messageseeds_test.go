package sim_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/lab/sim"
)

func TestMessagesTakeEffectOnceDuringFaults(t *testing.T) {
	sim.SkipLargeScenario(t)
	t.Parallel()
	var messageCount atomic.Int64
	count := (*sim.SeedCount + 9) / 10
	forEachSeed(*sim.FirstSeed, count, func(seed uint64) { messageCount.Add(int64(checkRun(t, sim.RunMessages, seed).MessageCount)) })
	t.Logf("%d seeds, %d messages", count, messageCount.Load())
	assert.Positive(t, messageCount.Load())
}
