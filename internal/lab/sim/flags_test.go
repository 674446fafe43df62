package sim

import (
	"flag"
	"io"
	"testing"
)

var (
	FirstSeed = flag.Uint64("first-seed", 1, "the first seed of TestSeeds, and the seed of each scenario")
	SeedCount = flag.Uint64("seed-count", 100, "the number of seeds of TestSeeds")
	raceLarge = flag.Bool("race-large", false, "run the large scenarios under the race detector too")
	traceRun  = flag.Bool("trace-run", false, "print the faults, logs and messages of each run")
)

// GetTraceOutput returns nil without -trace-run.
func GetTraceOutput(t testing.TB) io.Writer {
	if *traceRun {
		return t.Output()
	}
	return nil
}
