package sim_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/lab/sim"
)

func TestCopiesAreWholeAndHaveOneResultDuringFaults(t *testing.T) {
	sim.SkipLargeScenario(t)
	t.Parallel()
	var copyCount atomic.Int64
	count := (*sim.SeedCount + 49) / 50
	forEachSeed(*sim.FirstSeed, count, func(seed uint64) { copyCount.Add(int64(checkRun(t, sim.RunCopies, seed).CopyCount)) })
	t.Logf("%d seeds, %d copies", count, copyCount.Load())
	assert.Positive(t, copyCount.Load())
}
