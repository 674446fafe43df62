package cli

import (
	"math"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/host"
)

func TestCollectorAndCachesFollowTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	type limits struct{ collectorBytes, cacheBytes, blobBytes int }
	for _, test := range []struct {
		maxMemoryBytes       int
		configured, expected limits
	}{
		{3840 << 20, limits{math.MaxInt64, 0, 0}, limits{3360 << 20, 1280 << 20, 960 << 20}},
		{64 << 30, limits{math.MaxInt64, 0, 0}, limits{56 << 30, 2 << 30, 1 << 30}},
		{3840 << 20, limits{3 << 30, 2 << 30, 1 << 20}, limits{3 << 30, 2 << 30, 1 << 20}},
	} {
		debug.SetMemoryLimit(int64(test.configured.collectorBytes))
		config := host.Config{MaxCacheBytes: test.configured.cacheBytes, MaxBlobBytes: test.configured.blobBytes}
		(&hostProcesses{config: &config, maxMemoryBytes: test.maxMemoryBytes}).applyMemoryLimit()
		require.Equal(t, test.expected, limits{int(debug.SetMemoryLimit(-1)), config.MaxCacheBytes, config.MaxBlobBytes})
	}
}
