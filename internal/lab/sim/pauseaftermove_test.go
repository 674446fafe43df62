package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

// The final reads are the sockets' first frames since the move, and the store needs 7 s for all of them.
func TestMassWakeBeyondCapacityLongAfterAMoveClosesNoSocket(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 2, gatewayCount: 1, idleTimeout: 100 * time.Millisecond, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	process := c.world.NewProcess("clients")
	generator := must(loadgen.Start([]env.Loop{process, process, process, process}, loadgen.Config{
		Workload: must(workload.Parse([]byte("{duration: 60s, classes: [{rooms: 1500, sockets: 1, state_size: 10KiB, subprotocol_share: 0.5}]}"))),
		Gateways: c.listGatewayURLs(),
	}))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.cluster.findMachine("host-0").restartGracefully()
	c.world.RunFor(10 * time.Second)
	c.cluster.findMachine("host-1").killProcess()
	c.world.RunFor(20 * time.Second)
	require.Zero(t, generator.GetProgress().CloseCount)

	c.world.Network.SetRouteBandwidth("store-0", "host-0", simenv.Bandwidth{BytesPerSecond: 2 << 20})
	require.True(t, c.world.RunUntil(3*time.Minute, generator.IsDone))
	assert.Empty(t, generator.GetResult().Closes)
	assert.NoError(t, generator.GetResult().Report.Err())
}
