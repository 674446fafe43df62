package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The room is one of the full fleet's, and its new owner has a starved machine's round trip to the stores.
// Each editor's first frame needs the record of its socket, which is one of 5,000.
func TestTakeoverOfABusyRoomByASlowHostClosesNoEditor(t *testing.T) {
	const class = `{rooms: 1, sockets: 50, spectators: 4950, edit_rate: 200, edit_size: 128, subprotocol_share: 0.5}`
	skipLargeScenario(t)
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 6, gatewayCount: 60, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	load := c.startLoad("busy", "{warmup: 500ms, duration: 3s, classes: ["+class+"]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, load.IsReady))
	hosts, latency := c.cluster.listMachines(protocol.RoleHost), simenv.Latency{Min: 35 * time.Millisecond}
	for _, host := range hosts {
		for _, store := range c.cluster.listMachines(protocol.RoleStore) {
			c.world.Network.SetLatency(host.name, store.name, latency)
			c.world.Network.SetLatency(store.name, host.name, latency)
		}
	}
	c.world.RunFor(2 * time.Second)
	load.BeginLoad(0)
	c.world.RunFor(time.Second)

	hasRoom := func(host *machine) bool { return loadedCluster{countedCluster: c}.countWork(host.name) > 0 }
	owner := hosts[slices.IndexFunc(hosts, hasRoom)]
	owner.process.PowerOff()
	owner.closeNode()
	require.True(t, c.world.RunUntil(recoveryTimeout, load.IsDone))

	result := load.GetResult()
	t.Logf("%d closes, longest edit %v", load.GetProgress().CloseCount, result.Edits.GetQuantile(1))
	require.Positive(t, result.MoveCount)
	assert.NoError(t, result.Report.Err())
	assert.Empty(t, result.Closes)
}
