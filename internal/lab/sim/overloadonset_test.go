package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

// After a second, the busy rooms offer the store three times its bandwidth. Each link from a gateway
// to a host has a window, and the minimums of all nine queue together. See journal/overload-windows.md.
func TestSteadyRoomsAtTheStartOfAnOverloadOfNineLinks(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 3, gatewayCount: 3, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	generator := c.startLoad("", `{warmup: 0s, duration: 4s, classes: [
		{name: busy, rooms: 160, sockets: 3, edit_rate: 15000, edit_size: 128, rate_steps: [0.1, 1, 1, 1]},
		{name: steady, rooms: 160, sockets: 3, edit_rate: 200, edit_size: 128}]}`)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.Network.SetBandwidth("store-0", simenv.Bandwidth{BytesPerSecond: 2 << 20})
	require.True(t, c.world.RunUntil(2*time.Minute, generator.IsDone))
	result := generator.GetResult()
	require.NoError(t, result.Report.Err())
	const goal = 250 * time.Millisecond
	knownissue.Range[time.Duration]{Min: goal, Max: 500 * time.Millisecond}.CheckValue(t, "the p99 of steady rooms", result.Classes[1].Deliveries.GetQuantile(0.99))
}
