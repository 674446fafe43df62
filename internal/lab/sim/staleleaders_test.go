package sim_test

import (
	"testing"

	"github.com/mabrook-studio/roomd/internal/lab/sim"
)

func TestStaleLeadersStopNoReplica(t *testing.T) {
	t.Parallel()
	forEachSeed(*sim.FirstSeed, (*sim.SeedCount+3)/4, func(seed uint64) { checkRun(t, sim.RunStaleLeaders, seed) })
}
