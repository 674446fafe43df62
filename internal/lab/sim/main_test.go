package sim

import (
	"os"
	"runtime"
	"runtime/debug"
	"testing"
)

// TestMain trades memory for fewer garbage collections, up to a limit that grows with the number of
// parallel tests. GOGC and GOMEMLIMIT override it. See journal/test-suite.md.
func TestMain(m *testing.M) {
	const gcPercent, baseBytes, bytesPerCore = 400, 2 << 30, 320 << 20
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetGCPercent(gcPercent)
		debug.SetMemoryLimit(baseBytes + bytesPerCore*int64(runtime.GOMAXPROCS(0)))
	}
	m.Run()
}
