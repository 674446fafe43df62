package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// saturateMachinesAfterHeal limits three host machines to writesPerSecond, one after another, during the joins that follow a zone's outage.
func saturateMachinesAfterHeal(t *testing.T, writesPerSecond int) *loadgen.Result {
	const cutZone = "zone-2"
	c := startCountedCluster(t, shape{
		storeCount: 3, shardCount: 12, hostCount: 48, hostMachineCount: 24, gatewayCount: 9, zoneCount: 3, hasNoDiskFaults: true,
	})
	c.world.Network.Tap = nil
	c.applyFleetLatencies()
	c.isolateZone(cutZone)
	c.world.RunFor(3 * time.Second)
	steady := c.startLoadOutsideZone(t, cutZone, "{duration: 18s, classes: [{rooms: 1000, sockets: 3, edit_rate: 500, edit_size: 128}]}")
	c.world.RunFor(2 * time.Second)
	c.world.Network.Heal()
	c.world.RunFor(2 * time.Second)
	c.startSteadyJoins(12 * time.Second)
	for _, name := range []string{"host-0", "host-1", "host-3"} {
		c.world.RunFor(3 * time.Second)
		require.NotEqual(t, cutZone, c.cluster.findMachine(name).zone)
		c.limitWriteRate(c.cluster.findMachine(name), writesPerSecond)
	}
	require.True(t, c.world.RunUntil(recoveryTimeout, steady.IsDone))
	return steady.GetResult()
}

// The zone's evictions have used up the limits on removals, but its hosts are back and can take the rooms of others.
func TestSaturatedMachinesAreReplacedAfterAZoneHeals(t *testing.T) {
	t.Parallel()
	result := saturateMachinesAfterHeal(t, 150)
	assert.NoError(t, result.Report.Err())
	assert.Empty(t, result.Closes)
}

// The zone has more machines than may leave service for independent faults, which suspends load shedding.
func TestHealedZoneGetsItsRoomsBack(t *testing.T) {
	t.Parallel()
	const cutZone, roomCount = "zone-2", 900
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 6, hostCount: 24, gatewayCount: 3, zoneCount: 3, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	c.isolateZone(cutZone)
	c.world.RunFor(3 * time.Second)
	generator := c.startLoadOutsideZone(t, cutZone, fmt.Sprintf("{duration: 10m, classes: [{rooms: %d, sockets: 1, edit_rate: 5}]}", roomCount))
	c.world.Network.Heal()
	loaded := loadedCluster{countedCluster: c, generator: generator}
	isFilled := func() bool {
		zoneRoomCount := 0
		for _, host := range c.cluster.listMachines(protocol.RoleHost) {
			if host.zone == cutZone {
				zoneRoomCount += loaded.countWork(host.name)
			}
		}
		return zoneRoomCount >= roomCount*3/10
	}
	assert.True(t, c.world.RunUntil(time.Minute, isFilled))
	loaded.requireNoClose(t)
}

// startLoadOutsideZone connects the clients of definition to the gateways of the other zones, and begins their load.
func (c *countedCluster) startLoadOutsideZone(t *testing.T, zone, definition string) *loadgen.Generator {
	config := loadgen.Config{Workload: must(workload.Parse([]byte(definition)))}
	for index, gateway := range c.cluster.listMachines(protocol.RoleGateway) {
		if gateway.zone != zone {
			config.Gateways = append(config.Gateways, c.listGatewayURLs()[index])
		}
	}
	generator := must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, config))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	return generator
}
