//go:build race

package e2e

// Under the race detector, one cluster under load needs more than a core to meet the handoff deadline.
var parallelTestCount = min(max(cpuCount/4, 1), 6)

// largeRoomSize is twice the slow-reader limit. Under the race detector, encoding 64 MiB
// in one turn can exceed the stall timeout.
const largeRoomSize = 16 << 20
