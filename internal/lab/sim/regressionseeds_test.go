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

// With these seeds, one link of the degraded host waited for repeated retransmissions. See journal/bugs/lossy-host-evicted-during-its-drain.md.
func TestLossyHostIsNotEvictedDuringItsDrain(t *testing.T) {
	t.Parallel()
	runWithSeeds(t, []uint64{43, 49, 51, 154, 171}, checkReliefOfLossyHost)
}

// Which seeds fail depends on the schedule. See journal/bugs/lossy-host-evicted-during-its-drain.md.
func TestLossyHostIsDrainedWithinFiveSeconds(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	if knownissue.ExpectIntermittentFailure(t, `(?s)Should be true.*is degraded, because its links lose`) {
		return
	}
	checkReliefOfLossyHost(t, 76)
}

func checkReliefOfLossyHost(t *testing.T, seed uint64) {
	c := startSeededLoadedCluster(t, lossEditRate, seed)
	host := c.cluster.findMachine("host-1")
	setOutputLoss(host, 0.05)
	c.requireRelief(t, host, "links lose", 5*time.Second)
}
