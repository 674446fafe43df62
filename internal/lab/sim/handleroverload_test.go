package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The busy rooms need three times the host's two cores.
func TestSteadyRoomsBesideOverloadedHandlers(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 1, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	c.cluster.listMachines(protocol.RoleHost)[0].process.SetCoreCount(2)
	generator := c.startLoad("", "{warmup: 3s, duration: 3s, classes: [{rooms: 40, sockets: 2, edit_rate: 200, edit_size: 128}, "+
		"{rooms: 150, sockets: 1, edit_rate: 15000, edit_size: 128, cpu: {edit: 400us}}]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	require.True(t, c.world.RunUntil(2*time.Minute, generator.IsDone))
	result := generator.GetResult()
	require.NoError(t, result.Report.Err())
	p99 := result.Classes[0].Deliveries.GetQuantile(0.99)
	t.Logf("p99 %v", p99)
	require.Less(t, p99, 100*time.Millisecond)
}
