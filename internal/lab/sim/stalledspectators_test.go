package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/overload"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

// A third of a gateway's spectators are cut off for 10 s. Their backlog then starts the byte limit, which has not caused their lag.
func TestSpectatorsCatchUpAfterTheirOwnStall(t *testing.T) {
	t.Parallel()
	const definition = `{duration: 24s, classes: [{rooms: 1, sockets: 2, spectators: 60, edit_rate: 50, edit_size: 500}]}`
	const cutDuration = 10 * time.Second
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 4, gatewayCount: 1, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	c.world.Network.WindowSize = 32 << 10
	generators := map[string]*loadgen.Generator{"small": c.startLoad("small", `{duration: 24s, classes: [{rooms: 50, sockets: 2, edit_rate: 50}]}`)}
	for _, zone := range []string{"a", "b", "c"} {
		config := loadgen.Config{Workload: must(workload.Parse([]byte(definition))), Gateways: c.listGatewayURLs(), RoomPrefix: zone}
		if zone == "c" {
			config.CheckOptions = config.CheckOptions.ExtendPauses(cutDuration)
		}
		generators[zone] = must(loadgen.Start([]env.Loop{c.world.NewProcess("clients-" + zone)}, config))
	}
	for _, name := range []string{"small", "a", "b", "c"} {
		require.True(t, c.world.RunUntil(recoveryTimeout, generators[name].IsReady))
		generators[name].BeginLoad(0)
	}
	c.world.Network.SetBandwidth("gateway-0", getInterfaceBandwidth(10_000_000))
	c.world.RunFor(time.Second)
	c.world.Network.SetBlocked("gateway-0", "clients-c", true)
	c.world.RunFor(cutDuration)
	c.world.Network.Heal()

	for _, name := range []string{"small", "a", "b", "c"} {
		require.True(t, c.world.RunUntil(recoveryTimeout, generators[name].IsDone))
		result := generators[name].GetResult()
		t.Logf("%s: %d closes, slowest edit %v", name, generators[name].GetProgress().CloseCount, result.Edits.GetQuantile(1))
		assert.Empty(t, result.Closes, name)
		assert.NoError(t, result.Report.Err(), name)
	}
	changes := countLevelChanges(c.cluster.findMachine("gateway-0"))
	t.Logf("changes of the overload level: %v", changes)
	assert.Positive(t, changes[overload.LevelLimitOutput.String()])
	assert.Zero(t, changes[overload.LevelCloseSockets.String()])
}

// countLevelChanges returns how often gateway has changed to each overload level.
func countLevelChanges(gateway *machine) map[string]float64 {
	counts := map[string]float64{}
	for _, family := range must(gateway.metrics.Gather()) {
		if family.GetName() == "roomd_gateway_overload_changes_total" {
			for _, metric := range family.GetMetric() {
				counts[metric.GetLabel()[0].GetValue()] = metric.GetCounter().GetValue()
			}
		}
	}
	return counts
}
