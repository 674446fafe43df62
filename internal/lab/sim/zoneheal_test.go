package sim

import (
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
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// isolateZone cuts the nodes of zone off from the other nodes and from the clients.
func (c *countedCluster) isolateZone(zone string) {
	outsideNames := []string{"clients"}
	for _, m := range c.cluster.machines {
		if m.zone != zone {
			outsideNames = append(outsideNames, m.name)
		}
	}
	for _, m := range slicesx.Filter(c.cluster.machines, func(m *machine) bool { return m.zone == zone }) {
		for _, name := range outsideNames {
			c.world.Network.SetBlocked(m.name, name, true)
			c.world.Network.SetBlocked(name, m.name, true)
		}
	}
}

func (c *countedCluster) limitInterfaces(role protocol.Role, bytesPerSecond int) {
	for _, m := range c.cluster.listMachines(role) {
		c.world.Network.SetBandwidth(m.physicalName, getInterfaceBandwidth(bytesPerSecond))
	}
}

// countHandshakes counts from now on the connections on which one node sends another a first message.
func (c *countedCluster) countHandshakes() *int {
	count := new(int)
	c.world.Network.Tap = func(dialer, _ *simenv.Process) (toListener, toDialer func([]byte)) {
		if c.cluster.findMachine(dialer.Machine()) == nil {
			return nil, nil
		}
		addHandshake := sync.OnceFunc(func() { *count++ })
		return func([]byte) { addHandshake() }, nil
	}
	return count
}

// During the cut, path tests and redials use the interfaces of the remaining hosts. A third of the clients reconnect
// when the zone heals, and their snapshots share those interfaces with all edits. A host machine has ten times its steady need.
func TestZoneHealOverFiniteInterfacesClosesNoOtherSocket(t *testing.T) {
	t.Parallel()
	checkZoneHeal(t, 2_500_000, countRange{}, countRange{})
}

func checkZoneHeal(t *testing.T, hostBytesPerSecond int, knownCloseCount, knownAbsentCount countRange) {
	const definition = `{duration: 24s, classes: [{rooms: 1800, sockets: 5, edit_rate: 150, edit_size: 250, state_size: 10KiB}]}`
	const cutZone, cutDuration, recoveryLimit = "zone-2", 10 * time.Second, 10 * time.Second
	const generatorLoopCount, maxHandshakesPerGateway = 32, 70
	size := fleetShape
	size.gatewayMachineCount = 15
	c := startCountedCluster(t, size)
	c.world.Network.Tap = nil
	config := loadgen.Config{Workload: must(workload.Parse([]byte(definition))), Gateways: c.listGatewayURLs()}
	// No Close frame can reach the zone's clients during the cut. The pauses of the other clients are checked below.
	config.CheckOptions = config.CheckOptions.ExtendPauses(cutDuration)
	for index, gateway := range c.cluster.listMachines(protocol.RoleGateway) {
		if gateway.zone != cutZone {
			config.UnaffectedGateways = append(config.UnaffectedGateways, config.Gateways[index])
		}
	}
	generator := must(loadgen.Start(slices.Repeat([]env.Loop{c.world.NewProcess("clients")}, generatorLoopCount), config))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.limitInterfaces(protocol.RoleHost, hostBytesPerSecond)
	c.limitInterfaces(protocol.RoleGateway, 1_000_000)
	c.world.RunFor(2 * time.Second)

	handshakeCount := c.countHandshakes()
	c.isolateZone(cutZone)
	c.world.RunFor(cutDuration)
	t.Logf("handshakes during the cut: %d", *handshakeCount)
	assert.Less(t, *handshakeCount, maxHandshakesPerGateway*size.gatewayCount)
	c.world.Network.Heal()
	c.world.RunFor(recoveryLimit / 2)
	for _, node := range c.cluster.status.Nodes {
		assert.False(t, node.Zone == cutZone && node.State == admin.NodeDegraded, "%s is still degraded", node.ID)
	}
	c.world.RunFor(recoveryLimit / 2)
	knownAbsentCount.CheckValue(t, "sockets short of 99.9%", max(generator.GetProgress().SocketCount*999/1000-c.countSockets(), 0))

	// The generator's final read of all rooms at once is no part of the scenario.
	c.limitInterfaces(protocol.RoleHost, 1<<30)
	c.limitInterfaces(protocol.RoleGateway, 1<<30)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	result := generator.GetResult()
	require.NoError(t, result.Report.Err())
	total := result.SumIntervals(0, result.Duration)
	t.Logf("deliveries outside the zone: p99 %v, slowest %v", total.UnaffectedDeliveries.GetQuantile(0.99), total.UnaffectedDeliveries.GetQuantile(1))
	knownCloseCount.CheckValue(t, "closes in the other zones", total.UnaffectedCloseCount)
	assert.LessOrEqual(t, total.UnaffectedDeliveries.GetQuantile(1), protocol.StallTimeout)
	takeovers := result.SumIntervals(0, cutDuration)
	assert.LessOrEqual(t, takeovers.UnaffectedDeliveries.GetQuantile(1), protocol.HandoffDeadline)
}
