package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// BenchmarkZoneHealWithFleetLatencies gives each gateway 4,000 rejoins, as in the full fleet. Run it with -v -benchtime 1x.
func BenchmarkZoneHealWithFleetLatencies(b *testing.B) {
	const definition = `{duration: 60s, classes: [{rooms: 18000, sockets: 2, edit_rate: 200, edit_size: 250, idle_share: 0.8}]}`
	const cutZone, cutDuration, generatorLoopCount = "zone-2", 10 * time.Second, 64
	c := startCountedCluster(b, shape{storeCount: 6, shardCount: 24, hostCount: 36, hostMachineCount: 18, gatewayCount: 3, zoneCount: 3, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	config := loadgen.Config{Workload: must(workload.Parse([]byte(definition))), Gateways: c.listGatewayURLs()}
	config.CheckOptions = config.CheckOptions.ExtendPauses(cutDuration)
	for index, gateway := range c.cluster.listMachines(protocol.RoleGateway) {
		if gateway.zone != cutZone {
			config.UnaffectedGateways = append(config.UnaffectedGateways, config.Gateways[index])
		}
	}
	generator := must(loadgen.Start(slices.Repeat([]env.Loop{c.world.NewProcess("clients")}, generatorLoopCount), config))
	require.True(b, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	socketCount := generator.GetProgress().SocketCount
	generator.BeginLoad(0)
	c.applyFleetLatencies()
	c.world.RunFor(5 * time.Second)
	c.isolateZone(cutZone)
	c.world.RunFor(cutDuration)
	c.world.Network.Heal()
	healTime := c.world.Now()
	for c.countSockets() < socketCount*999/1000 || c.world.Now().Sub(healTime) < 2*time.Second {
		require.Less(b, c.world.Now().Sub(healTime), 40*time.Second)
		c.world.RunFor(100 * time.Millisecond)
	}
	b.ReportMetric(c.world.Now().Sub(healTime).Seconds(), "recovery-s")

	require.True(b, c.world.RunUntil(2*time.Minute, generator.IsDone))
	result := generator.GetResult()
	require.NoError(b, result.Report.Err())
	assert.Zero(b, result.SumIntervals(0, result.Duration).UnaffectedCloseCount, "closes in the other zones")
}
