package sim_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/lab/sim"
)

func TestCopiesAreWholeAndMessagesSurviveRestoresDuringFaults(t *testing.T) {
	sim.SkipLargeScenario(t)
	t.Parallel()
	var restoreCount, versionCopyCount atomic.Int64
	count := (*sim.SeedCount + 49) / 50
	forEachSeed(*sim.FirstSeed, count, func(seed uint64) {
		result := checkRun(t, sim.RunRestores, seed)
		restoreCount.Add(int64(result.RestoreCount))
		versionCopyCount.Add(int64(result.VersionCopyCount))
	})
	t.Logf("%d seeds, %d restores, %d copies of versions", count, restoreCount.Load(), versionCopyCount.Load())
	assert.Positive(t, restoreCount.Load())
	assert.Positive(t, versionCopyCount.Load())
}
