//go:build race

package e2e

import "runtime"

// Under the race detector, one cluster under load needs more than a core to meet the handoff deadline.
var parallelTestCount = min(max(runtime.GOMAXPROCS(0)/4, 1), 6)
