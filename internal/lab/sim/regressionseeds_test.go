package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

// runWithSeeds runs scenario with -first-seed, and with the regressionSeeds on which it once failed.
func runWithSeeds(t *testing.T, regressionSeeds []uint64, scenario func(t *testing.T, seed uint64)) {
	seeds := append([]uint64{*FirstSeed}, regressionSeeds...)
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			scenario(t, seed)
		})
	}
}

// Which seeds fail depends on the schedule. See journal/lossy-host-evicted-during-its-drain.md.
func TestLossyHostIsNotEvictedDuringItsDrain(t *testing.T) {
	t.Parallel()
	if knownissue.ExpectIntermittentFailure(t, `is degraded, because gateways wait for it`) {
		return
	}
	*FirstSeed = 43 // The marker's child process runs no other test.
	c := startLoadedCluster(t, lossEditRate)
	host := c.cluster.findMachine("host-1")
	setOutputLoss(host, 0.05)
	c.requireRelief(t, host, "links lose", 5*time.Second)
}
