package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// After its load, the generator reads all rooms. That saturates every host machine for four seconds, and the weakest one first.
func TestReadOfAllRoomsEvictsNobody(t *testing.T) {
	t.Parallel()
	runWithSeeds(t, []uint64{2, 6, 10, 20}, checkReadOfAllRooms)
}

func checkReadOfAllRooms(t *testing.T, seed uint64) {
	c := startSeededCluster(t, shape{
		storeCount: 3, shardCount: 6, hostCount: 12, hostMachineCount: 6, gatewayCount: 18, zoneCount: 3, idleTimeout: 4 * time.Second, hasNoDiskFaults: true,
	}, seed)
	network := c.world.Network
	network.Tap = nil
	generator := c.startLoad("", `{duration: 16s, classes: [
  {rooms: 1500, sockets: 3, edit_rate: 200, idle_share: 0.8, edit_size: 500, state_size: {median: 4KiB, mean: 14KiB, max: 200KiB}}]}`)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.RunFor(13 * time.Second)
	c.limitInterfaces(protocol.RoleHost, 1<<30)
	c.world.RunFor(time.Second)
	bytesPerSecond := 7 * network.CountSentBytes(saturatedMachine)
	c.limitInterfaces(protocol.RoleHost, bytesPerSecond)
	network.SetBandwidth(saturatedMachine, getInterfaceBandwidth(bytesPerSecond*4/5))
	before := c.cluster.status.Nodes
	c.requireNoCloseOrSlowEdit(t, generator)
	assert.Empty(t, c.listEvictedNodes(before))
}
