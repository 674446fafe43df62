package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// All rooms hibernate, and get 3,000 edits in the third second of the load. Their wakes take 3 to 7 s. One host begins
// its drain at an offset from the first edit, so frames wait on the source, in the gateway's window and on the target.
func TestDrainDuringAMassWakeClosesNoSocket(t *testing.T) {
	t.Parallel()
	const millisecond = time.Millisecond
	for name, class := range map[string]string{
		"loads":                "sockets: 1, state_size: 60KiB, gets_per_edit: 1, edit_size: 128",
		"constructors":         "sockets: 2, cpu: {new: 40ms}, edit_size: 128",
		"large edits":          "sockets: 1, cpu: {new: 32ms}, edit_size: 16KiB",
		"larger, slower edits": "sockets: 1, cpu: {new: 40ms}, edit_size: 24KiB",
	} {
		// The first of these drains ends 100 ms before the first edit.
		for _, drainOffset := range []time.Duration{-600 * millisecond, -300 * millisecond, 0, 500 * millisecond, 1500 * millisecond} {
			t.Run(fmt.Sprint(name, "/", drainOffset), func(t *testing.T) {
				t.Parallel()
				var known knownCloses
				// One host then has all the wakes. See journal/mass-wakes.md.
				if name == "larger, slower edits" && drainOffset == -600*millisecond {
					known = knownCloses{count: countRange{Min: 0, Max: 10}, reasons: []string{"overload: the room stopped committing"}}
				}
				runDrainDuringMassWake(t, class, drainOffset, known)
			})
		}
	}
}

func runDrainDuringMassWake(t *testing.T, class string, drainOffset time.Duration, known knownCloses) {
	const firstEditTime = 2 * time.Second
	skipLargeScenario(t)
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 2, gatewayCount: 1, idleTimeout: 100 * time.Millisecond, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	generator := c.startLoad("", "{warmup: 0s, duration: 10s, classes: [{rooms: 1500, edit_rate: 3000, rate_steps: [0, 0, 1, 0, 0, 0, 0, 0, 0, 0], "+class+"}]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	for _, host := range []string{"host-0", "host-1"} {
		c.world.Network.SetRouteBandwidth("store-0", host, simenv.Bandwidth{BytesPerSecond: 12 << 20})
	}
	c.world.RunFor(firstEditTime + drainOffset)
	hasExited := false
	c.cluster.findMachine("host-0").stopGracefully(func() { hasExited = true })
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	require.True(t, hasExited, "the drain must end within the load")
	known.checkResult(t, generator.GetResult())
}

// The drain ends before the first edit. The rooms that get one in the next 0.5 s need over 2 s to wake on the remaining host.
func TestSlowWakeJustAfterAMoveClosesNoSocket(t *testing.T) {
	t.Parallel()
	for name, subprotocolShare := range map[string]int{"plain sockets": 0, "sessions": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result, _ := runSlowWakeAfterMove(t, fmt.Sprint("subprotocol_share: ", subprotocolShare))
			require.NoError(t, result.Report.Err())
			require.Empty(t, result.Closes)
		})
	}
}

// The checker learns when each frame arrived, so it reports a gateway that gives these frames more than the handoff's 2 s.
func TestFrameWithoutAnEchoJustAfterAMoveHasTheHandoffLimit(t *testing.T) {
	t.Parallel()
	result, arrivalCount := runSlowWakeAfterMove(t, "subprotocol_share: 0.5, no_echo_share: 1")
	require.Positive(t, arrivalCount)
	require.NoError(t, result.Report.Err())
	require.Contains(t, result.Closes[protocol.CloseTryAgainLater].ExampleReason, "handoff timeout")
}

func runSlowWakeAfterMove(t *testing.T, clientFields string) (_ *loadgen.Result, arrivalCount int) {
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 2, gatewayCount: 1, idleTimeout: 100 * time.Millisecond, hasNoDiskFaults: true})
	definition := fmt.Sprintf(`{warmup: 0s, duration: 10s, classes: [{rooms: 60, sockets: 1, state_size: 60KiB, gets_per_edit: 1,
				edit_size: 128, edit_rate: 300, rate_steps: [0, 0, 1, 0, 0, 0, 0, 0, 0, 0], %s}]}`, clientFields)
	generator := must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{
		Workload: must(workload.Parse([]byte(definition))), Gateways: c.listGatewayURLs(),
		OnRecord: func(record *history.Record) {
			if record.Kind == history.KindArrival {
				arrivalCount++
			}
		},
	}))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.RunFor(1700 * time.Millisecond)
	c.cluster.findMachine("host-0").stopGracefully(func() {})
	c.world.RunFor(290 * time.Millisecond)
	c.world.Network.SetRouteBandwidth("store-0", "host-1", simenv.Bandwidth{BytesPerSecond: 700 << 10})
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	return generator.GetResult(), arrivalCount
}
