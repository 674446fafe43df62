package reactor

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryLoopHasAProcessorIfLoopsOutnumberCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	loopCount := coreCount + spareProcessorCount + 1
	for range loopCount {
		loop, err := Start()
		require.NoError(t, err)
		t.Cleanup(loop.Stop)
	}
	require.Greater(t, runtime.GOMAXPROCS(0), loopCount)
}
