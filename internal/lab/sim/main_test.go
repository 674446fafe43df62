package sim

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/mabrook-studio/roomd/internal/lab/longtest"
)

// TestMain trades memory for fewer garbage collections, up to a limit that grows with the number of
// parallel tests. GOGC and GOMEMLIMIT override it. The race detector multiplies the size of
// the heap, so it keeps the defaults. See journal/test-suite.md.
func TestMain(m *testing.M) {
	const gcPercent, baseBytes, bytesPerCore = 400, 2 << 30, 320 << 20
	if !isRaceEnabled && os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(gcPercent)
		debug.SetMemoryLimit(baseBytes + bytesPerCore*int64(runtime.GOMAXPROCS(0)))
	}
	m.Run()
}

// maxSmallNodeCount is the number of stores, hosts and gateways above which a scenario is large.
const maxSmallNodeCount = 10

// skipLargeScenario skips t with -short, and under the race detector without -race-large. A world runs on one goroutine, and
// the smaller scenarios also start the others that it uses: Pebble's and the rooms' coroutines.
func skipLargeScenario(t testing.TB) {
	longtest.SkipUnlessEnabled(t)
	if isRaceEnabled && !*raceLarge || testing.Short() {
		t.Skip("a large scenario does not run with -short, and with -race it needs -race-large")
	}
}
