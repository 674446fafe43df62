package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// applyFleetLatencies gives links and disks the latencies of a large fleet under load, and waits until the nodes have measured them.
func (c *countedCluster) applyFleetLatencies() {
	c.world.Network.Latency = simenv.Latency{Min: time.Millisecond, Max: 12 * time.Millisecond}
	for _, store := range c.cluster.listMachines(protocol.RoleStore) {
		store.process.DiskLatency = simenv.Latency{Min: time.Millisecond, Max: 30 * time.Millisecond}
	}
	c.world.RunFor(2 * time.Second)
}

// runSlowJoinBurst sends 9,000 joins to three gateways, beside edits. As in a large fleet, a join takes
// about 150 ms with much variance before anything queues. limitCapacity runs just before the burst.
func runSlowJoinBurst(t *testing.T, seed uint64, limitCapacity func(*countedCluster)) (joinsPerSecond float64, edits *loadgen.Histogram) {
	const generatorCount, roomCount = 90, 100
	c := startSeededCluster(t, shape{storeCount: 3, shardCount: 12, hostCount: 24, hostMachineCount: 12, gatewayCount: 3, hasNoDiskFaults: true}, seed)
	c.world.Network.Tap = nil
	c.applyFleetLatencies()
	steady := c.startLoad("steady", "{duration: 6s, classes: [{rooms: 200, sockets: 2, edit_rate: 100, edit_size: 128}]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, steady.IsReady))
	limitCapacity(c)
	steady.BeginLoad(0)

	before, startTime := c.cluster.status.Nodes, c.world.Now()
	getDurations := watchHistogram(c.cluster.listMachines(protocol.RoleGateway), "roomd_gateway_permit_seconds")
	var generators []*loadgen.Generator
	for index := range generatorCount {
		definition := fmt.Sprintf("{duration: 1s, classes: [{rooms: %d, sockets: 1}]}", roomCount)
		generators = append(generators, c.startLoad(fmt.Sprint("burst", index), definition))
	}
	isConnecting := func(generator *loadgen.Generator) bool { return !generator.IsReady() }
	require.True(t, c.world.RunUntil(2*time.Minute, func() bool { return !slices.ContainsFunc(generators, isConnecting) }))
	joinsPerSecond = generatorCount * roomCount / c.world.Now().Sub(startTime).Seconds()

	require.True(t, c.world.RunUntil(recoveryTimeout, steady.IsDone))
	result := steady.GetResult()
	edits = &result.Edits
	t.Logf("%.0f joins per second; permits: %v; edits: p50 %v, p99 %v", joinsPerSecond, getDurations(), edits.GetQuantile(0.5), edits.GetQuantile(0.99))
	assert.NoError(t, result.Report.Err())
	assert.Empty(t, result.Closes)
	assert.Empty(t, c.listEvictedNodes(before))
	return joinsPerSecond, edits
}

func TestSlowJoinsUseIdleCapacity(t *testing.T) {
	t.Parallel()
	joinsPerSecond, _ := runSlowJoinBurst(t, *FirstSeed, func(*countedCluster) {})
	assert.Greater(t, joinsPerSecond, 1200.0)
}

// Each bottleneck is reached at about twice the rate that the minimum of permits allows.
func TestSlowJoinsLeaveCapacityForEdits(t *testing.T) {
	t.Parallel()
	longtest.SkipUnlessEnabled(t)
	skipLargeScenario(t)
	for name, test := range map[string]struct {
		role                          protocol.Role
		machineCount, writesPerSecond int
		runCount                      uint64
	}{
		"hosts":    {protocol.RoleHost, 12, 350, 1},
		"one host": {protocol.RoleHost, 1, 350, 3}, // One run has only 50 edits on that host.
		"stores":   {protocol.RoleStore, 3, 1200, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var allEdits loadgen.Histogram
			for run := range test.runCount {
				_, edits := runSlowJoinBurst(t, *FirstSeed+run, func(c *countedCluster) {
					for _, m := range c.cluster.listMachines(test.role)[:test.machineCount] {
						c.limitWriteRate(m, test.writesPerSecond)
					}
				})
				allEdits.Merge(edits)
			}
			assert.Less(t, allEdits.GetQuantile(0.99), 250*time.Millisecond)
		})
	}
}

// A p99 of three runs hides one run that exceeds the limit. See journal/takeover-packets.md.
func TestSlowJoinsLeaveCapacityForEditsInOneRunBesideOneSlowHost(t *testing.T) {
	t.Parallel()
	longtest.SkipUnlessEnabled(t)
	_, edits := runSlowJoinBurst(t, *FirstSeed, func(c *countedCluster) {
		c.limitWriteRate(c.cluster.listMachines(protocol.RoleHost)[0], 350)
	})
	knownissue.Range[time.Duration]{Max: 400 * time.Millisecond}.CheckValue(t, "the p99 of edits, whose goal is 250 ms", edits.GetQuantile(0.99))
}

// Each of three gateways gets 3,000 joins, and one of them serves a third as many per second as the others.
func TestSlowGatewayPassesItsJoinsToFasterOnes(t *testing.T) {
	t.Parallel()
	longtest.SkipUnlessEnabled(t)
	joinsPerSecond, _ := runSlowJoinBurst(t, *FirstSeed, func(c *countedCluster) {
		for _, host := range c.cluster.listMachines(protocol.RoleHost) {
			c.world.Network.SetLatency("gateway-0", host.name, simenv.Latency{Min: time.Millisecond, Max: 60 * time.Millisecond})
		}
	})
	assert.Greater(t, joinsPerSecond, 530.0)
}
