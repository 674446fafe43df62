package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestTakeoverOfAZoneSharesPackets(t *testing.T) {
	t.Parallel()
	checkTakeoverPackets(t, 300, countRange{})
}

// See journal/takeover-packets.md.
func TestTakeoverOfAZoneWith250WritesPerSecondClosesNoSocket(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	checkTakeoverPackets(t, 250, countRange{Max: 10})
}

// As in a large fleet, each gateway has about 25 lost streams for each remaining host, and packets limit the hosts' machines.
func checkTakeoverPackets(t *testing.T, writesPerSecond int, knownCloseCount countRange) {
	const definition = "{duration: 5s, classes: [{rooms: 12000, sockets: 4, edit_rate: 600, edit_size: 100, idle_share: 0.8}]}"
	c := zonedCluster{cutZone: "zone-2"}
	c.countedCluster = startCountedCluster(t, shape{
		storeCount: 6, shardCount: 24, hostCount: 150, hostMachineCount: 75, gatewayCount: 6, zoneCount: 3, hasNoDiskFaults: true,
	})
	for _, gateway := range c.listSurvivors(protocol.RoleGateway) {
		gateway.process.BatchLatency = simenv.Latency{} // Each iteration then ends with its own writes.
	}
	c.generator = c.startLoadOutsideZone(t, c.cutZone, definition)
	c.applyFleetLatencies()
	for _, host := range c.listSurvivors(protocol.RoleHost) {
		c.limitWriteRate(host, writesPerSecond)
	}
	c.world.RunFor(time.Second)

	getPauses := watchHistogram(c.listSurvivors(protocol.RoleGateway), "roomd_gateway_delivery_pause_seconds")
	clear(c.writeCounts)
	c.cutZoneGradually(c.cutZone, 100*time.Millisecond)
	c.world.RunFor(protocol.HandoffDeadline)
	streamCount := int(getPauses().getCount())
	assert.Greater(t, streamCount, 10_000)
	assert.Less(t, c.writeCounts["gateway to host: *protocol.Attach"], streamCount/10)
	assert.Less(t, c.writeCounts["host to gateway: *protocol.Outputs"], streamCount*3/5) // That includes the edits.
	assert.Less(t, c.writeCounts["host to store: *protocol.LeaderQuery"], streamCount/3)
	c.checkCloseCount(t, knownCloseCount)
}
