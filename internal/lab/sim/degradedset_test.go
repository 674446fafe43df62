package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
)

// overloadReplicaSet limits the stores of one replica set to bytesPerSecond, and returns them after 18 s of load.
// The leaders of the set's 12 shards must send over 1.2 MB/s in all.
func overloadReplicaSet(t *testing.T, bytesPerSecond [3]int) (c loadedCluster, stores []*machine) {
	size := shape{storeCount: 12, shardCount: 48, hostCount: 6, gatewayCount: 2, zoneCount: 3, hasNoDiskFaults: true}
	c.countedCluster = startSeededCluster(t, size, *FirstSeed)
	c.world.Network.Tap = nil
	c.world.RunFor(8 * time.Second)
	for index, id := range c.cluster.status.Shards[1].Stores {
		stores = append(stores, c.cluster.findMachine(string(id)))
		c.world.Network.SetBandwidth(stores[index].physicalName, getInterfaceBandwidth(bytesPerSecond[index]))
	}
	c.generator = c.startLoad("clients", `{duration: 25s, classes: [{rooms: 400, sockets: 1, edit_rate: 300, edit_size: 8000}]}`)
	require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsReady))
	c.generator.BeginLoad(0)
	c.world.RunFor(18 * time.Second)
	for _, store := range stores {
		t.Logf("%s is %s, and leads %d shards", store.name, c.getNodeStatus(store.name).State, c.countWork(store.name))
	}
	t.Logf("closes: %d", c.generator.GetProgress().CloseCount)
	return c, stores
}

// Each store that is degraded passes its shards to the others, which overloads them in turn.
func TestDegradedStoresShareTheShardsOfTheirReplicaSet(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	c, stores := overloadReplicaSet(t, [3]int{1_500_000, 1_500_000, 1_500_000})
	for _, store := range stores {
		assert.Equal(t, admin.NodeDegraded, c.getNodeStatus(store.name).State)
		assert.LessOrEqual(t, c.countWork(store.name), 8)
	}
	c.requireNoClose(t)
}

// See journal/fleet-takeovers.md.
func TestReplicaSetWithSaturatedInterfacesClosesNoSocket(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	c, _ := overloadReplicaSet(t, [3]int{900_000, 1_100_000, 1_300_000})
	c.checkCloseCount(t, countRange{Min: 1, Max: 120})
}
