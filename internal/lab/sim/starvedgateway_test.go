package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// addRoundTrip models a machine that is often descheduled: each packet waits, however few bytes the machine sends.
func addRoundTrip(roundTrip time.Duration) machineFault {
	return applyToEachNode(func(m *machine) {
		latency := simenv.Latency{Min: roundTrip * 4 / 10, Max: roundTrip * 6 / 10}
		peers := []string{"clients"}
		for _, host := range m.cluster.listMachines(protocol.RoleHost) {
			peers = append(peers, host.name)
		}
		for _, peer := range peers {
			m.cluster.sim.world.Network.SetLatency(m.name, peer, latency)
			m.cluster.sim.world.Network.SetLatency(peer, m.name, latency)
		}
	})
}

// limitPacketRate lets a machine forward percent of the packets that it sends and receives per second. A packet costs as much as 100 kB.
func limitPacketRate(percent int) machineFault {
	return func(c *countedCluster, physicalName string) {
		network, bandwidth := c.world.Network, simenv.Bandwidth{BytesPerSecond: 1 << 40, WriteOverhead: 100_000}
		network.SetSharedBandwidth(physicalName, bandwidth)
		const sampleSeconds = 5
		c.world.RunFor(sampleSeconds * time.Second)
		bandwidth.BytesPerSecond = network.CountSentBytes(physicalName) / sampleSeconds * percent / 100
		network.SetSharedBandwidth(physicalName, bandwidth)
	}
}

// No byte limit shortens this delay, so one that insists on its target closes the spectators for nothing.
func TestGatewayWhoseDelayIsIndependentOfItsBytesKeepsItsSpectators(t *testing.T) {
	t.Parallel()
	scenario := slowGatewayScenario{busyClass: spectatorsClass, inject: addRoundTrip(200 * time.Millisecond), duration: 14 * time.Second}
	assert.Empty(t, scenario.runAndCheckSmallRooms(t).Closes)
}

// Each link has the sockets and edits of one in the full fleet, and no room is large. Only presence and sessions can yield.
func TestGatewayOfSmallRoomsWithThreeQuartersOfItsPacketsClosesNoSocket(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const class = `{rooms: 1200, sockets: {min: 1, median: 3, mean: 4.5, max: 100}, edit_rate: 90, edit_size: 250,
  idle_share: 0.8, activity: {median: 1, mean: 3, max: 100}, cursors_per_edit: 4, subprotocol_share: 0.5, session_duration: 5m}`
	const warmup, faultDuration, loadDuration = 3 * time.Second, 15 * time.Second, 28 * time.Second
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 24, gatewayCount: 6, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	load := c.startLoad("small", fmt.Sprintf("{duration: %v, classes: [%s]}", loadDuration, class))
	require.True(t, c.world.RunUntil(recoveryTimeout, load.IsReady))
	load.BeginLoad(0)
	c.world.RunFor(warmup)

	physicalName := c.cluster.findMachine("gateway-0").physicalName
	limitPacketRate(75)(c, physicalName)
	c.world.AfterFunc(faultDuration/2, c.cluster.listMachines(protocol.RoleHost)[0].restartGracefully)
	c.world.RunFor(faultDuration)
	c.world.Network.SetBandwidth(physicalName, getInterfaceBandwidth(1<<30))
	require.True(t, c.world.RunUntil(recoveryTimeout, load.IsDone))

	result := load.GetResult()
	t.Logf("%d closes, p99 %v", load.GetProgress().CloseCount, result.Edits.GetQuantile(0.99))
	assert.NoError(t, result.Report.Err())
	assert.Empty(t, result.Closes)
}
