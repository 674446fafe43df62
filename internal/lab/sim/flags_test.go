package sim

import (
	"flag"
	"io"
	"testing"

	"github.com/mabrook-studio/roomd/internal/lab/longtest"
)

var (
	FirstSeed = flag.Uint64("first-seed", 1, "the first seed of TestSeeds, and the seed of each scenario")
	SeedCount = flag.Uint64("seed-count", getDefaultSeedCount(), "the number of seeds of TestSeeds")
	raceLarge = flag.Bool("race-large", false, "run the large scenarios under the race detector too")
	traceRun  = flag.Bool("trace-run", false, "print the faults, logs and messages of each run")
)

func getDefaultSeedCount() uint64 {
	if longtest.IsEnabled() {
		return 100
	}
	return 25
}

// GetTraceOutput returns nil without -trace-run.
func GetTraceOutput(t testing.TB) io.Writer {
	if *traceRun {
		return t.Output()
	}
	return nil
}
