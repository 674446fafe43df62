//go:build !race

package e2e

// parallelTestCount replaces the default of one test per CPU. A test mostly waits, and uses about half a CPU.
// The remaining CPUs absorb bursts and the other packages' tests.
var parallelTestCount = min(max(cpuCount/4, 3), 8)

const largeRoomSize = 64 << 20
