package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const impairedGateway = "gateway-0"

// runSparseGatewayScenario gives each of a gateway's 66 links the sockets and edits of one in the full fleet.
// It requires that no socket closes while impair runs, which must return within duration.
func runSparseGatewayScenario(t *testing.T, duration time.Duration, impair func(c *countedCluster, gateway *machine)) (editP99 time.Duration) {
	const class = `{rooms: 3300, sockets: {min: 1, median: 3, mean: 4.5, max: 100}, edit_rate: 185, edit_size: 250,
  idle_share: 0.8, activity: {median: 1, mean: 3, max: 100}, cursors_per_edit: 4, subprotocol_share: 0.5, session_duration: 5m}`
	const warmup, recoveryDuration = 3 * time.Second, 3 * time.Second
	skipLargeScenario(t)
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 66, gatewayCount: 6, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	load := c.startLoad("small", fmt.Sprintf("{duration: %v, classes: [%s]}", warmup+duration+recoveryDuration, class))
	require.True(t, c.world.RunUntil(recoveryTimeout, load.IsReady))
	load.BeginLoad(0)
	c.world.RunFor(warmup)

	gateway := c.cluster.findMachine(impairedGateway)
	impair(c, gateway)
	c.world.Network.Heal()
	c.world.Network.SetBandwidth(gateway.physicalName, getInterfaceBandwidth(1<<30))
	require.True(t, c.world.RunUntil(recoveryTimeout, load.IsDone))

	result := load.GetResult()
	editP99 = result.Edits.GetQuantile(0.99)
	t.Logf("%d closes, p99 %v", load.GetProgress().CloseCount, editP99)
	assert.NoError(t, result.Report.Err())
	assert.Empty(t, result.Closes)
	return editP99
}

func TestGatewayWithSparseLinksThatSuddenlyKeeps55PercentOfItsPacketsClosesNoSocket(t *testing.T) {
	runSparseGatewayScenario(t, 20*time.Second, func(c *countedCluster, gateway *machine) {
		limitPacketRate(55)(c, gateway.physicalName)
		c.world.AfterFunc(7*time.Second, c.cluster.listMachines(protocol.RoleHost)[0].restartGracefully)
		c.world.RunFor(15 * time.Second)
	})
}

func TestStallOfAGatewaysNetworkClosesNoSocket(t *testing.T) {
	const stallDuration = 2 * time.Second
	runSparseGatewayScenario(t, stallDuration, func(c *countedCluster, gateway *machine) {
		peers := []string{"clients"}
		for _, m := range c.cluster.machines {
			peers = append(peers, m.name)
		}
		for _, peer := range peers {
			c.world.Network.SetBlocked(gateway.name, peer, true)
			c.world.Network.SetBlocked(peer, gateway.name, true)
		}
		c.world.RunFor(stallDuration)
	})
}

func TestLossOnTheLinksOfAnOverloadedGatewayClosesNoSocket(t *testing.T) {
	runSparseGatewayScenario(t, 15*time.Second, func(c *countedCluster, gateway *machine) {
		addRoundTrip(200*time.Millisecond)(c, gateway.physicalName)
		c.world.RunFor(3 * time.Second)
		for _, host := range c.cluster.listMachines(protocol.RoleHost) {
			c.world.Network.SetLoss(host.name, gateway.name, 0.15)
		}
		c.world.RunFor(12 * time.Second)
	})
}

// Steal time begins 10 s before the machine's capacity falls below what its sockets need even at the highest level.
func TestGatewayThatStealTimeHasWarnedKeepsItsSocketsWith45PercentOfItsPackets(t *testing.T) {
	runSparseGatewayScenario(t, 30*time.Second, func(c *countedCluster, gateway *machine) {
		network, bandwidth := c.world.Network, simenv.Bandwidth{BytesPerSecond: 1 << 40, WriteOverhead: 100_000}
		network.SetSharedBandwidth(gateway.physicalName, bandwidth)
		const sampleSeconds = 5
		c.world.RunFor(sampleSeconds * time.Second)
		healthyRate := network.CountSentBytes(gateway.physicalName) / sampleSeconds
		runWithShare := func(percent int, duration time.Duration) {
			bandwidth.BytesPerSecond = healthyRate * percent / 100
			network.SetSharedBandwidth(gateway.physicalName, bandwidth)
			c.world.RunFor(duration)
		}
		addRoundTrip(40*time.Millisecond)(c, gateway.physicalName)
		gateway.process.CPUShortage = 1
		runWithShare(70, 10*time.Second)
		c.world.AfterFunc(7*time.Second, c.cluster.listMachines(protocol.RoleHost)[0].restartGracefully)
		runWithShare(45, 15*time.Second)
	})
}

func TestStealTimeWithoutAQueueDelaysNoEdit(t *testing.T) {
	editP99 := runSparseGatewayScenario(t, 4*time.Second, func(c *countedCluster, gateway *machine) {
		gateway.process.CPUShortage = 1
		c.world.RunFor(4 * time.Second)
	})
	assert.Less(t, editP99, 20*time.Millisecond)
}

func TestBroadcastsThatWaitForKeepalivesSurviveMovesAndACrashInTime(t *testing.T) {
	runSparseGatewayScenario(t, 10*time.Second, func(c *countedCluster, _ *machine) {
		for _, gateway := range c.cluster.listMachines(protocol.RoleGateway) {
			gateway.process.CPUShortage = 1
			addRoundTrip(100*time.Millisecond)(c, gateway.physicalName)
		}
		hosts := c.cluster.listMachines(protocol.RoleHost)
		for index, host := range hosts[1:9] {
			c.world.AfterFunc(time.Duration(1+index)*time.Second, host.restartGracefully)
		}
		c.world.AfterFunc(5*time.Second, func() {
			hosts[0].process.PowerOff()
			hosts[0].closeNode()
		})
		c.world.RunFor(10 * time.Second)
	})
}

// stallRoutes blocks one direction of each of the gateway's routes to hosts for 2 to 3.5 s at a time, and for share of duration in all.
// The hosts meanwhile restart at the pace of the fleet's deploy.
func stallRoutes(c *countedCluster, gateway *machine, share float64, duration time.Duration) {
	const minStall, maxStall, restartInterval = 2 * time.Second, 3500 * time.Millisecond, 3 * time.Second
	hosts, random := c.cluster.listMachines(protocol.RoleHost), newRandom(*FirstSeed)
	for range int(share * float64(len(hosts)) * float64(duration) / float64((minStall+maxStall)/2)) {
		from, to := gateway.name, hosts[random.IntN(len(hosts))].name
		if random.IntN(2) == 0 {
			from, to = to, from
		}
		start := time.Duration(random.Int64N(int64(duration)))
		c.world.AfterFunc(start, func() { c.world.Network.SetBlocked(from, to, true) })
		c.world.AfterFunc(start+minStall+time.Duration(random.Int64N(int64(maxStall-minStall))), func() { c.world.Network.SetBlocked(from, to, false) })
	}
	for index := range int(duration / restartInterval) {
		c.world.AfterFunc(time.Duration(index)*restartInterval, hosts[index].restartGracefully)
	}
	c.world.RunFor(duration)
}

// With the short round trip, only the late links are mirrored. With the long one, a planned move has time for only one attach.
func TestStalledRoutesOfADegradedGatewayCloseNoSocketInADeploy(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			runSparseGatewayScenario(t, 27*time.Second, func(c *countedCluster, gateway *machine) {
				addRoundTrip(100*time.Millisecond)(c, gateway.physicalName)
				c.world.RunFor(4 * time.Second)
				addRoundTrip(roundTrip)(c, gateway.physicalName)
				c.world.RunFor(2 * time.Second)
				stallRoutes(c, gateway, 0.1, 21*time.Second)
			})
		})
	}
}
