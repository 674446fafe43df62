package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const spreadWorkload = `{duration: 10m, classes: [{rooms: 6000, sockets: 2, edit_rate: 10, edit_size: 100}]}`

func startSpreadCluster(t *testing.T) *countedCluster {
	t.Parallel()
	skipLargeScenario(t)
	c := startSeededCluster(t, shape{storeCount: 3, shardCount: 6, hostCount: 12, gatewayCount: 2}, *FirstSeed)
	c.world.Network.Tap = nil
	return c
}

// countTakeovers kills victims, and returns the number of rooms that each other host has acquired, by name.
func (c *countedCluster) countTakeovers(victims ...*machine) map[string]uint64 {
	watchers := map[string]func() histogram{}
	for _, host := range c.cluster.listMachines(protocol.RoleHost) {
		if slices.Contains(victims, host) {
			host.powerOff()
		} else {
			watchers[host.name] = watchHistogram([]*machine{host}, "roomd_host_acquire_seconds")
		}
	}
	c.world.RunFor(4 * time.Second)
	counts := map[string]uint64{}
	for name, getAcquisitions := range watchers {
		counts[name] = getAcquisitions().getCount()
	}
	return counts
}

func computeMeanCount(counts map[string]uint64) (mean float64) {
	for _, count := range counts {
		mean += float64(count) / float64(len(counts))
	}
	return mean
}

// A deploy moves each host's rooms to the host that has just restarted, so all rooms of a host hash to the same other host.
func TestTakeoverAfterADeploySpreadsOverAllHosts(t *testing.T) {
	c := startSpreadCluster(t)
	generator := c.startLoad("clients", spreadWorkload)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	hosts := c.cluster.listMachines(protocol.RoleHost)
	for _, host := range hosts {
		host.build = "second"
		host.restartGracefully()
		require.True(t, c.world.RunUntil(recoveryTimeout, func() bool { return host.startCount == 2 && host.checkReady() == nil }))
	}
	c.world.RunFor(time.Second)
	for _, host := range hosts { // One host cannot take over all 500 rooms of another in time.
		c.world.Network.SetBandwidth(host.physicalName, getInterfaceBandwidth(120_000))
	}
	c.world.RunFor(2 * time.Second)

	counts := c.countTakeovers(hosts[5])
	t.Log(counts)
	require.Greater(t, computeMeanCount(counts), 30.0)
	for name, count := range counts {
		assert.Less(t, float64(count), 1.6*computeMeanCount(counts), name)
	}
	loadedCluster{countedCluster: c, generator: generator}.requireNoClose(t)
}

// A machine with little capacity looks healthy while it is empty, and returns to service after each hold.
func TestRelapsedHostGetsHalfAShareOfATakeover(t *testing.T) {
	c := startSpreadCluster(t)
	hosts := c.cluster.listMachines(protocol.RoleHost)
	relapsed, recovered := hosts[0], hosts[1]
	for _, host := range []*machine{relapsed, relapsed, recovered} {
		host.process.Pause()
		c.world.RunFor(2 * time.Second)
		host.process.Resume()
		c.world.RunFor(2 * time.Second)
		isActive := func() bool {
			return loadedCluster{countedCluster: c}.getNodeStatus(host.name).State == admin.NodeActive
		}
		require.False(t, isActive())
		require.True(t, c.world.RunUntil(2*time.Minute, isActive))
	}
	generator := c.startLoad("clients", spreadWorkload)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)

	counts := c.countTakeovers(hosts[8:]...)
	t.Log(counts)
	relapsedCount := counts[relapsed.name]
	delete(counts, relapsed.name)
	assert.InEpsilon(t, computeMeanCount(counts)/2, relapsedCount, 0.4)
	assert.InEpsilon(t, computeMeanCount(counts), counts[recovered.name], 0.3)
	loadedCluster{countedCluster: c, generator: generator}.requireNoClose(t)
}
