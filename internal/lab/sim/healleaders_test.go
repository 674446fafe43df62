package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

// replicaSetCluster has a replica set of 12 shards, with one store in each zone. Its clients use no gateway of the last zone.
type replicaSetCluster struct {
	loadedCluster
	stores [3]*machine
}

// startReplicaSetCluster gives the set's second and third store a brief fault, a minute before the load begins.
func startReplicaSetCluster(t *testing.T) replicaSetCluster {
	var c replicaSetCluster
	c.countedCluster = startSeededCluster(t, shape{storeCount: 9, shardCount: 36, hostCount: 6, gatewayCount: 3, zoneCount: 3}, *FirstSeed)
	c.world.Network.Tap = nil
	for _, id := range c.cluster.status.Shards[1].Stores {
		store := c.cluster.findMachine(string(id))
		c.stores[store.zone[len("zone-")]-'0'] = store
	}
	for _, store := range c.stores[1:] {
		c.degradeStore(t, store)
	}
	c.world.RunFor(time.Minute)

	const definition = `{duration: 2m, classes: [{rooms: 300, sockets: 1, edit_rate: 200, edit_size: 100}]}`
	config := loadgen.Config{Workload: must(workload.Parse([]byte(definition))), Gateways: c.listGatewayURLs()[:2]}
	c.generator = must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, config))
	require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsReady))
	c.generator.BeginLoad(0)
	c.world.RunFor(time.Second)
	return c
}

// degradeStore gives store a fault that ends as soon as the controller has acted on it.
func (c replicaSetCluster) degradeStore(t *testing.T, store *machine) {
	delayOutput(store)
	require.True(t, c.world.RunUntil(10*time.Second, func() bool { return c.getNodeStatus(store.name).State == admin.NodeDegraded }))
	c.world.Network.Heal()
}

// When a zone heals, a third of all clients rejoin. One store that led a whole replica set would limit the rate of all of them.
// As in a large cluster, where hosts report a silent store before its heartbeats time out, each outage begins with a degradation.
func TestNoStoreLeadsAWholeReplicaSetAfterAZoneHeals(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// timeBeforeCut follows the restart of the set's second store.
		timeBeforeCut, timeAfterHeal time.Duration
	}{
		"the restarted store has returned":   {timeBeforeCut: 25 * time.Second, timeAfterHeal: time.Second},
		"the restarted store is in its hold": {timeAfterHeal: 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startReplicaSetCluster(t)
			c.degradeStore(t, c.stores[1])
			c.stores[1].powerOff()
			c.world.RunFor(5 * time.Second)
			c.stores[1].startProcess()
			c.world.RunFor(test.timeBeforeCut + time.Second)
			c.degradeStore(t, c.stores[2])
			c.isolateZone("zone-2")
			c.world.RunFor(10 * time.Second)
			c.world.Network.Heal()
			c.world.RunFor(test.timeAfterHeal)
			for _, store := range c.stores {
				t.Logf("%s is %s, and leads %d shards", store.name, c.getNodeStatus(store.name).State, c.countWork(store.name))
			}
			assert.LessOrEqual(t, c.countWork(c.stores[0].name), 8)
			c.requireNoClose(t)
		})
	}
}
