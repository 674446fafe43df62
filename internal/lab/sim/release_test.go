package sim

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

// Neither a finished test nor a goroutine or global of a closed node may retain a world.
// This test is not parallel, so that its garbage collections see a small heap.
func TestFinishedTestReleasesItsWorld(t *testing.T) {
	var world weak.Pointer[simenv.World]
	var finishedTest *testing.T
	t.Run("load", func(t *testing.T) {
		c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 2, gatewayCount: 1})
		generator := c.startLoad("", "{duration: 4s, classes: [{rooms: 20, sockets: 2, edit_rate: 200, edit_size: 128}]}")
		require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
		generator.BeginLoad(0)
		c.world.RunFor(time.Second)
		world, finishedTest = weak.Make(c.world), t
	})
	require.Eventually(t, func() bool {
		runtime.GC()
		return world.Value() == nil
	}, 10*time.Second, 10*time.Millisecond)
	runtime.KeepAlive(finishedTest)
}
