package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// noisyLatency gives all links a typical delay of 14 ms, as on busy virtual machines.
var noisyLatency = simenv.Latency{Min: 100 * time.Microsecond, Max: 14 * time.Millisecond}

const storeWorkload = `
duration: 8s
classes:
  - rooms: 500
    sockets: 2
    edit_rate: 500
    activity: {median: 1, mean: 3, max: 100}
    edit_size: {min: 100, median: 250, mean: 1KiB, max: 30KiB}
    subprotocol_share: 0.5
    session_duration: 20s
`

// startStoreMachines runs storeWorkload for a second, with two stores on each of six machines. Three of those also run a controller.
func startStoreMachines(t *testing.T) loadedCluster {
	c := startCountedCluster(t, shape{storeCount: 12, storeMachineCount: 6, shardCount: 24, hostCount: 9, gatewayCount: 3, zoneCount: 3, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	generator := c.startLoad("", storeWorkload)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.Network.Latency = noisyLatency
	c.world.RunFor(time.Second)
	return loadedCluster{c, generator}
}

// No view can be committed in time through either node.
func TestSaturatedStoresLoseTheirLeadershipsWithoutAView(t *testing.T) {
	t.Parallel()
	for name, getNodeID := range map[string]func(*admin.Status) protocol.NodeID{
		"leader of the system shard": func(status *admin.Status) protocol.NodeID { return status.Shards[protocol.SystemShard].Leader },
		"active controller":          func(status *admin.Status) protocol.NodeID { return status.Controller },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startStoreMachines(t)
			before := c.cluster.status
			limitBandwidth(60)(c.countedCluster, c.cluster.findMachine(string(getNodeID(&before))).physicalName)
			c.requireNoCloseOrSlowEdit(t, c.generator)
			assert.Empty(t, c.listEvictedNodes(before.Nodes))
		})
	}
}

func TestLatencyRecoversFromADelayedStoreMachineOnANoisyNetwork(t *testing.T) {
	t.Parallel()
	c := startStoreMachines(t)
	applyToEachNode(delayOutput)(c.countedCluster, "store-machine-5")
	c.requireNoCloseOrSlowEdit(t, c.generator)
	result := c.generator.GetResult()
	usualP99 := result.SumIntervals(0, time.Second-1).Deliveries.GetQuantile(0.99)
	assert.LessOrEqual(t, result.SumIntervals(6*time.Second, result.Duration).Deliveries.GetQuantile(0.99), usualP99*5/4)
}
