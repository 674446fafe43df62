package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const saturatedMachine = "machine-1"

// listEvictedNodes returns the nodes of before whose incarnation has ended.
func (c *countedCluster) listEvictedNodes(before []admin.NodeStatus) (ids []protocol.NodeID) {
	for _, node := range before {
		if !slices.ContainsFunc(c.cluster.status.Nodes, func(other admin.NodeStatus) bool {
			return other.Incarnation == node.Incarnation && other.State != admin.NodeRemoved
		}) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// limitBandwidth measures what a machine sends in a second, and then allows it percent of that.
func limitBandwidth(percent int) machineFault {
	return func(c *countedCluster, physicalName string) {
		network := c.world.Network
		network.SetBandwidth(physicalName, getInterfaceBandwidth(1<<30))
		c.world.RunFor(time.Second)
		network.SetBandwidth(physicalName, getInterfaceBandwidth(network.CountSentBytes(physicalName)*percent/100))
	}
}

// dropPackets models a saturated interface with a short queue.
var dropPackets = applyToEachNode(func(m *machine) { setOutputLoss(m, 0.3) })

func TestSaturatedHostMachineIsReplacedWithoutAClose(t *testing.T) {
	t.Parallel()
	for name, saturate := range map[string]machineFault{
		"30% of its bandwidth": limitBandwidth(30),
		"60% of its bandwidth": limitBandwidth(60),
		"90% of its bandwidth": limitBandwidth(90),
		"30% loss":             dropPackets,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startFleet(t)
			generator := c.startFleetLoad(t, 8*time.Second)
			c.world.RunFor(time.Second)
			before := c.cluster.status.Nodes
			saturate(c, saturatedMachine)
			require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))

			result := generator.GetResult()
			t.Logf("closes: %d; p99: %v; slowest edit: %v; evicted: %v",
				generator.GetProgress().CloseCount, result.Edits.GetQuantile(0.99), result.Edits.GetQuantile(1), c.listEvictedNodes(before))
			require.NoError(t, result.Report.Err())
			assert.Empty(t, result.Closes)
			assert.LessOrEqual(t, result.Edits.GetQuantile(1), 1500*time.Millisecond)
			for _, node := range c.cluster.status.Nodes {
				if c.cluster.findMachine(string(node.ID)).physicalName == saturatedMachine {
					assert.NotEqual(t, admin.NodeActive, node.State, node.ID)
				} else {
					assert.NotContains(t, c.listEvictedNodes(before), node.ID)
				}
			}
		})
	}
}

// A gateway's sockets cannot move, so it must save packets on presence and on its busy room.
func TestGatewayMachineWithTwoFifthsOfItsPacketRateKeepsItsSockets(t *testing.T) {
	t.Parallel()
	checkLimitedPacketRate(t, 40, knownCloses{})
}

// checkLimitedPacketRate gives one gateway machine percent of the packet rate that it needs.
func checkLimitedPacketRate(t *testing.T, percent int, known knownCloses) {
	const definition = `
duration: 16s
classes:
  - {name: board, rooms: 2400, sockets: {min: 1, median: 3, mean: 4.5, max: 500}, edit_rate: 130, edit_size: 250,
     idle_share: 0.8, activity: {median: 1, mean: 3, max: 100}, cursors_per_edit: 4, session_duration: 5m}
  - {name: busy, rooms: 1, sockets: 10, spectators: 300, edit_rate: 14, edit_size: 128}`
	const packetCost, unlimited = 5000, 1 << 30
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 24, gatewayCount: 12, gatewayMachineCount: 6, hasNoDiskFaults: true})
	network, machineName := c.world.Network, c.cluster.findMachine("gateway-0").physicalName
	network.Tap = nil
	generator := c.startLoad("", definition)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.RunFor(time.Second)
	network.SetBandwidth(machineName, simenv.Bandwidth{BytesPerSecond: unlimited, WriteOverhead: packetCost})
	c.world.RunFor(2 * time.Second)
	demand := network.CountSentBytes(machineName) / 2
	network.SetBandwidth(machineName, simenv.Bandwidth{BytesPerSecond: demand * percent / 100, WriteOverhead: packetCost})
	c.world.RunFor(12 * time.Second)
	network.SetBandwidth(machineName, simenv.Bandwidth{BytesPerSecond: unlimited})

	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	result := generator.GetResult()
	t.Logf("closes: %d; slowest edit: %v", generator.GetProgress().CloseCount, result.Edits.GetQuantile(1))
	known.checkResult(t, result)
}

// Each room of a drain has only the handoff deadline for its transfer, although the store's heartbeats keep it the leader.
func TestSaturatedStoreLosesItsLeadershipsDuringADeploy(t *testing.T) {
	t.Parallel()
	runWithSeeds(t, []uint64{7, 11}, checkSaturatedStoreDuringDeploy)
}

func checkSaturatedStoreDuringDeploy(t *testing.T, seed uint64) {
	c := loadedCluster{countedCluster: startSeededCluster(t, shape{storeCount: 6, shardCount: 12, hostCount: 24, gatewayCount: 3, hasNoDiskFaults: true}, seed)}
	c.world.Network.Tap = nil
	c.generator = c.startFleetLoad(t, 8*time.Second)
	c.world.RunFor(time.Second)
	for index, host := range c.cluster.listMachines(protocol.RoleHost) {
		c.world.AfterFunc(time.Duration(index)*250*time.Millisecond, host.restartGracefully)
	}
	store, startTime := c.cluster.findMachine("store-1"), c.world.Now()
	setOutputLoss(store, 0.25)
	assert.True(t, c.world.RunUntil(2*time.Second, func() bool { return c.getNodeStatus(store.name).State == admin.NodeDegraded }))
	degradationTime := c.world.Now().Sub(startTime)
	require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsDone))
	t.Logf("closes: %d; degraded after %v; slowest edit: %v",
		c.generator.GetProgress().CloseCount, degradationTime, c.generator.GetResult().Edits.GetQuantile(1))
	assert.Zero(t, c.countWork(store.name))
	c.requireNoClose(t)
}

// Every gateway needs a link to every host at once. Processors differ, so some hosts take three times as long as others.
func TestColdStartOfAllLinksEvictsNobody(t *testing.T) {
	t.Parallel()
	const minHandshakeCost = 3 * time.Millisecond
	const generatorLoopCount = 32 // Each loop limits its concurrent dials.
	c := startFleet(t)
	model, hosts := newCostModel(c.world), c.cluster.listMachines(protocol.RoleHost)
	c.world.Network.Tap = func(_, listener *simenv.Process) (toListener, toDialer func([]byte)) {
		index := slices.IndexFunc(hosts, func(host *machine) bool { return host.process == listener })
		if index < 0 {
			return nil, nil
		}
		chargeHandshake := sync.OnceFunc(func() { model.chargeProcess(listener, time.Duration(1+index%3)*minHandshakeCost) })
		return func([]byte) { chargeHandshake() }, nil
	}
	before := c.cluster.status.Nodes
	generator := must(loadgen.Start(slices.Repeat([]env.Loop{c.world.NewProcess("clients")}, generatorLoopCount), loadgen.Config{
		Workload: must(workload.Parse(fmt.Appendf(nil, fleetWorkload, 2*time.Second))), Gateways: c.listGatewayURLs(),
	}))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	assert.Empty(t, c.listEvictedNodes(before))
	assert.Zero(t, generator.GetProgress().CloseCount)
	require.NoError(t, generator.GetResult().Report.Err())
}

func TestDrainDialsFewHosts(t *testing.T) {
	t.Parallel()
	const hostCount, maxTargetCount = 40, 16
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: hostCount, gatewayCount: 1, hasNoDiskFaults: true})
	generator := c.startLoad("", "{duration: 4s, classes: [{rooms: 2400, sockets: 1, edit_rate: 10, edit_size: 100}]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	source, targets := c.cluster.findMachine("host-0"), map[string]bool{}
	c.world.Network.Tap = func(dialer, listener *simenv.Process) (toListener, toDialer func([]byte)) {
		if dialer == source.process && c.cluster.findMachine(listener.Machine()).role == protocol.RoleHost {
			targets[listener.Machine()] = true
		}
		return nil, nil
	}
	source.stopGracefully(func() {})
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	assert.False(t, source.isRunning())
	assert.Len(t, targets, maxTargetCount)
	assert.Empty(t, generator.GetResult().Closes)
}
