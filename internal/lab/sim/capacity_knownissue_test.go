package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// journal/bugs/limited-interfaces-close-sockets.md describes the bugs in this file.

func TestZoneHealOverSlowerHostInterfacesClosesNoOtherSocket(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	checkZoneHeal(t, 1_750_000, countRange{Min: 1, Max: 9000}, countRange{Max: 8500})
}

func TestGatewayMachineWithThreeTenthsOfItsPacketRateKeepsItsSockets(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	// Half of the first eight seeds close no socket.
	checkLimitedPacketRate(t, 30, knownCloses{count: countRange{Max: 3500}, reasons: []string{"handoff timeout", "overload"}, lateRoomCount: countRange{Max: 200}})
}

// No room has spectators, so only transfers can reduce the gateway's output.
func TestGatewayWithOnlySmallRoomsAndAThirdOfItsBandwidthKeepsItsSockets(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	const class = `{rooms: 300, sockets: 4, edit_rate: 800, edit_size: 1KiB, subprotocol_share: 0.5}`
	known := knownCloses{count: countRange{Min: 1, Max: 1800}, reasons: []string{"handoff timeout", "overload"}}
	known.lateRoomCount.Max = 110
	slowGatewayScenario{busyClass: class, inject: limitBandwidth(30), duration: 12 * time.Second, knownCloses: known}.runAndCheckSmallRooms(t)
}

// A host machine sends about 310 kB/s before the deploy, which restarts a host every 400 ms.
func TestDeployOverSlowHostInterfacesClosesNoSocket(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	const loadDuration = 8 * time.Second
	c := startFleet(t)
	generator := c.startFleetLoad(t, loadDuration)
	c.limitInterfaces(protocol.RoleHost, 750_000)
	c.world.RunFor(time.Second)
	for index, host := range c.cluster.listMachines(protocol.RoleHost) {
		c.world.AfterFunc(time.Duration(index)*400*time.Millisecond, host.restartGracefully)
	}
	c.world.RunFor(loadDuration - time.Second)
	// The generator's final read of all rooms at once is no part of the scenario.
	c.limitInterfaces(protocol.RoleHost, 1<<30)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	knownCloses{count: countRange{Min: 1, Max: 2300}, reasons: []string{"handoff timeout", "overload"}}.checkResult(t, generator.GetResult())
}
