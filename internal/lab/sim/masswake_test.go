package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

// runMassWake limits the routes to receiver from the machines whose names begin with sender, and requires that no promise is violated.
// Half of the rooms move, and all hibernate. The generator's final reads then wake them, 128 at a time
// per loop. Each reply is its socket's first frame from the new owner, so the handoff deadline applies.
func runMassWake(t *testing.T, classes string, loopCount int, sender, receiver string, bytesPerSecond int) *loadgen.Result {
	skipLargeScenario(t)
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 2, gatewayCount: 1, idleTimeout: 100 * time.Millisecond, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	process := c.world.NewProcess("clients")
	var loops []env.Loop
	for range loopCount {
		loops = append(loops, process)
	}
	generator := must(loadgen.Start(loops, loadgen.Config{
		Workload: must(workload.Parse([]byte("{duration: 4s, classes: [" + classes + "]}"))), Gateways: c.listGatewayURLs(),
	}))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.cluster.findMachine("host-0").restartGracefully()
	for _, m := range c.cluster.machines {
		if strings.HasPrefix(m.name, sender) {
			c.world.Network.SetRouteBandwidth(m.name, receiver, simenv.Bandwidth{BytesPerSecond: bytesPerSecond})
		}
	}
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	result := generator.GetResult()
	require.NoError(t, result.Report.Err())
	return result
}

// Each reply is a blob of two chunks, and the link needs 5 s for all of them.
func TestMassWakeBeyondALinksCapacityKeepsTheHandoffDeadline(t *testing.T) {
	t.Parallel()
	result := runMassWake(t, "{rooms: 128, sockets: 1, state_size: 200KiB}", 1, "host-1", "gateway-0", 5<<20)
	require.Zero(t, result.UnauditedRoomCount)
}

// The congestion makes the gateway replace its bulk link with a relayed one.
func TestBlobsOutliveTheReplacementOfTheirLink(t *testing.T) {
	t.Parallel()
	require.Empty(t, runMassWake(t, "{rooms: 20, sockets: 1, state_size: 1MiB}", 1, "host-1", "gateway-0", 5<<20).Closes)
}

func TestMassWakeAfterADrainClosesNoSocket(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		classes   string
		loopCount int
	}{
		"costly constructors": {"{rooms: 20, sockets: 1, state_size: 1MiB, cpu: {new: 50ms}}, {rooms: 3000, sockets: 1, cpu: {new: 16ms}}", 4},
		"large states":        {"{rooms: 1000, sockets: 1, state_size: {median: 10KiB, mean: 100KiB, max: 3MiB}}", 1},
		"largest states":      {"{rooms: 4, sockets: 1, state_size: 4MiB}, {rooms: 500, sockets: 1, state_size: {median: 10KiB, mean: 100KiB, max: 2MiB}}", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runMassWake(t, test.classes, test.loopCount, "store", "host-1", 16<<20)
			require.Empty(t, result.Closes)
			require.Zero(t, result.UnauditedRoomCount)
		})
	}
}

func (c *countedCluster) startLoad(roomPrefix, definition string) *loadgen.Generator {
	return must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{
		Workload: must(workload.Parse([]byte(definition))), Gateways: c.listGatewayURLs(), RoomPrefix: roomPrefix,
	}))
}

func TestSlowCommitsDoNotSerializeJoins(t *testing.T) {
	t.Parallel()
	const delay = 200 * time.Millisecond
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 1, disablesRelaying: true})
	generator := c.startLoad("", "{warmup: 4s, duration: 10s, classes: [{rooms: 200, sockets: 2, session_duration: 10s}]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.Network.SetLatency("host-0", "store-0", simenv.Latency{Min: delay})
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	result := generator.GetResult()
	require.Zero(t, result.FailedDialCount)
	require.Less(t, result.Joins.GetQuantile(0.99), 3*delay)
}

func TestEditsRankAboveAMassWake(t *testing.T) {
	t.Parallel()
	for class, maxP99 := range map[string]time.Duration{
		"{rooms: 1000, sockets: 1, cpu: {new: 16ms}}": 20 * time.Millisecond,
		// The link needs 125 ms for the host's window of pages.
		"{rooms: 200, sockets: 1, state_size: 100KiB}": 200 * time.Millisecond,
	} {
		c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 1, idleTimeout: 2 * time.Second, hasNoDiskFaults: true})
		c.world.Network.Tap = nil
		idle := c.startLoad("idle", "{duration: 4s, classes: ["+class+"]}")
		steady := c.startLoad("steady", "{warmup: 4250ms, duration: 1s, classes: [{rooms: 20, sockets: 2, edit_rate: 200, edit_size: 128}]}")
		require.True(t, c.world.RunUntil(recoveryTimeout, func() bool { return idle.IsReady() && steady.IsReady() }))
		idle.BeginLoad(0)
		steady.BeginLoad(0)
		c.world.Network.SetRouteBandwidth("store-0", "host-0", simenv.Bandwidth{BytesPerSecond: 16 << 20})
		require.True(t, c.world.RunUntil(recoveryTimeout, steady.IsDone))
		require.Less(t, steady.GetResult().Edits.GetQuantile(0.99), maxP99, class)
	}
}
