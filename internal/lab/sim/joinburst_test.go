package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
)

// 6,000 joins with 10 KiB snapshots cross one gateway interface of 4 MiB/s. Only hostCount varies.
func TestJoinBurstBesideEdits(t *testing.T) {
	t.Parallel()
	for _, hostCount := range []int{2, 120} {
		t.Run(fmt.Sprint(hostCount), func(t *testing.T) {
			c := startCountedCluster(t, shape{storeCount: 1, shardCount: 4, hostCount: hostCount, gatewayCount: 1, hasNoDiskFaults: true})
			c.world.Network.Tap = nil
			steady := c.startLoad("steady", "{warmup: 1s, duration: 12s, classes: [{rooms: 40, sockets: 2, edit_rate: 100, edit_size: 128}]}")
			require.True(t, c.world.RunUntil(recoveryTimeout, steady.IsReady))
			steady.BeginLoad(0)
			c.world.Network.SetBandwidth("gateway-0", simenv.Bandwidth{BytesPerSecond: 4 << 20, WriteOverhead: 130})
			c.world.RunFor(time.Second)
			var generators []*loadgen.Generator
			for index := range 30 {
				generators = append(generators, c.startLoad(fmt.Sprint("burst", index), "{duration: 1s, classes: [{rooms: 50, sockets: 4, state_size: 10KiB}]}"))
			}
			startTime := c.world.Now()
			c.world.RunUntil(time.Minute, func() bool {
				for _, generator := range generators {
					if !generator.IsReady() {
						return false
					}
				}
				return true
			})
			t.Logf("join_duration=%v", c.world.Now().Sub(startTime))
			require.True(t, c.world.RunUntil(2*time.Minute, steady.IsDone))
			result := steady.GetResult()
			t.Logf("hosts=%d p50=%v p99=%v closes=%v violation=%v", hostCount, result.Edits.GetQuantile(0.5), result.Edits.GetQuantile(0.99), result.Closes, result.Report.Err() != nil)
			assert.Less(t, result.Edits.GetQuantile(0.99), time.Second)
		})
	}
}
