package sim_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/lab/sim"
)

func TestPresenceConvergesDuringFaults(t *testing.T) {
	t.Parallel()
	var transferCount, replayCount atomic.Int64
	count := (*sim.SeedCount + 1) / 2
	forEachSeed(*sim.FirstSeed, count, func(seed uint64) {
		result := checkRun(t, sim.RunPresence, seed)
		transferCount.Add(int64(result.TransferCount))
		replayCount.Add(int64(result.ResumeCount))
	})
	t.Logf("%d seeds, %d transfers, %d replays", count, transferCount.Load(), replayCount.Load())
	assert.Greater(t, transferCount.Load(), int64(count))
}
