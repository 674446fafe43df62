package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The host's workers run two thirds of its turns. Its loop stays prompt, so heartbeats and confirmations show no fault.
func TestHostWhoseTurnsWaitForACoreIsReplacedInTime(t *testing.T) {
	skipLargeScenario(t)
	t.Parallel()
	for _, isNoisy := range []bool{false, true} {
		t.Run(fmt.Sprintf("noisy=%t", isNoisy), func(t *testing.T) {
			t.Parallel()
			c := startCountedCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 3, gatewayCount: 3, hasNoDiskFaults: true})
			c.world.Network.Tap = nil
			generator := c.startLoad("", `{duration: 6s, classes: [{rooms: 9000, sockets: 1, edit_rate: 10000, edit_size: 100}]}`)
			require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
			generator.BeginLoad(0)
			if isNoisy {
				c.world.Network.Latency = noisyLatency
			}
			c.world.RunFor(time.Second)
			before := c.cluster.status.Nodes
			process := c.cluster.findMachine("host-1").process
			process.SetCoreCount(1)
			process.CPUPressure = 1
			process.ComputeLatency = simenv.Latency{Min: 900 * time.Microsecond, Max: 990 * time.Microsecond}
			c.requireNoCloseOrSlowEdit(t, generator)
			assert.Equal(t, []protocol.NodeID{"host-1"}, c.listEvictedNodes(before))
		})
	}
}

// Each event makes the controller cautious for some seconds, but leaves the other host machines without a queue.
func TestHostMachineThatSaturatesDuringARecoveryIsReplacedInTime(t *testing.T) {
	t.Parallel()
	const definition = `{duration: 18s, classes: [{rooms: 900, sockets: 3, edit_rate: 400, edit_size: 250, state_size: 10KiB}]}`
	const cutZone, cutDuration, generatorLoopCount = "zone-2", 6 * time.Second, 8
	for name, runEvent := range map[string]func(*countedCluster){
		"zone heal": func(c *countedCluster) {
			c.isolateZone(cutZone)
			c.world.RunFor(cutDuration)
			c.world.Network.Heal()
			c.world.Network.Latency = noisyLatency
			c.world.RunFor(time.Second)
		},
		"overload": func(c *countedCluster) {
			usualLatency := c.world.Network.Latency
			c.world.Network.Latency = simenv.Latency{Min: 80 * time.Millisecond, Max: 100 * time.Millisecond}
			c.world.RunFor(2 * time.Second)
			c.world.Network.Latency = usualLatency
			c.world.RunFor(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCountedCluster(t, shape{storeCount: 3, shardCount: 6, hostCount: 18, hostMachineCount: 9, gatewayCount: 18, zoneCount: 3, hasNoDiskFaults: true})
			c.world.Network.Tap = nil
			config := loadgen.Config{Workload: must(workload.Parse([]byte(definition))), Gateways: c.listGatewayURLs()}
			config.CheckOptions = config.CheckOptions.ExtendPauses(cutDuration) // The pauses outside cutZone are checked below.
			for index, gateway := range c.cluster.listMachines(protocol.RoleGateway) {
				if gateway.zone != cutZone {
					config.UnaffectedGateways = append(config.UnaffectedGateways, config.Gateways[index])
				}
			}
			generator := must(loadgen.Start(slices.Repeat([]env.Loop{c.world.NewProcess("clients")}, generatorLoopCount), config))
			require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
			generator.BeginLoad(0)
			c.world.RunFor(4 * time.Second)
			runEvent(c)
			before := c.cluster.status.Nodes
			limitBandwidth(60)(c, saturatedMachine)
			require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))

			result := generator.GetResult()
			total := result.SumIntervals(0, result.Duration)
			t.Logf("slowest edit: %v; close count: %d", total.UnaffectedDeliveries.GetQuantile(1), total.UnaffectedCloseCount)
			require.NoError(t, result.Report.Err())
			assert.Zero(t, total.UnaffectedCloseCount)
			assert.LessOrEqual(t, total.UnaffectedDeliveries.GetQuantile(1), 1500*time.Millisecond)
			assert.ElementsMatch(t, []protocol.NodeID{"host-1", "host-10"}, c.listEvictedNodes(before))
		})
	}
}
