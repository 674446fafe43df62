package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const overloadWorkload = `
duration: 5m
classes:
  - rooms: 1200
    sockets: {min: 1, median: 3, mean: 4.5, max: 500}
    state_size: {median: 1KiB, mean: 2KiB, max: 4KiB}
    edit_rate: 20
    idle_share: 0.8
    edit_size: 250
    cursors_per_edit: 4
    handled_cursor_share: 1
    session_duration: 5m
`

// startLimitedCluster runs 1,200 rooms on 8 hosts, each with a network interface of bytesPerSecond.
func startLimitedCluster(t testing.TB, bytesPerSecond int) (*countedCluster, *loadgen.Generator) {
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 12, hostCount: 8, gatewayCount: 16})
	c.world.Network.Tap = nil
	generator := must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{
		Workload: must(workload.Parse([]byte(overloadWorkload))), Gateways: c.listGatewayURLs(),
	}))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.RunFor(5 * time.Second)
	for _, host := range c.cluster.listMachines(protocol.RoleHost) {
		c.world.Network.SetBandwidth(host.name, simenv.Bandwidth{BytesPerSecond: bytesPerSecond, WriteOverhead: 130, HandshakeOverhead: 3000})
	}
	return c, generator
}

// restartHostsByTimetable restarts one host per second, whether or not the earlier ones have drained.
func (c *countedCluster) restartHostsByTimetable() {
	for index, host := range c.cluster.listMachines(protocol.RoleHost) {
		c.world.AfterFunc(time.Duration(index)*time.Second, host.restartGracefully)
	}
}

// interruptHosts leaves the cluster without hosts for long enough to close every socket.
func (c *countedCluster) interruptHosts() {
	for _, host := range c.cluster.listMachines(protocol.RoleHost) {
		host.killProcess()
		c.world.AfterFunc(2*protocol.HandoffDeadline, host.startProcess)
	}
}

func (c *countedCluster) countSockets() (count int) {
	for _, node := range c.cluster.status.Nodes {
		count += int(node.SocketCount)
	}
	return count
}

func TestHostsWithLimitedBandwidthRecoverFromAnOutage(t *testing.T) {
	t.Parallel()
	c, generator := startLimitedCluster(t, 200_000)
	c.interruptHosts()
	c.world.RunFor(10 * time.Second)
	require.True(t, c.cluster.status.IsOverloaded)
	for range 90 {
		if c.world.RunFor(time.Second); c.cluster.isHealthy() && c.countSockets() > generator.GetProgress().SocketCount*99/100 {
			require.Zero(t, generator.GetProgress().ViolatedRoomCount)
			return
		}
	}
	t.Fatalf("%d sockets are open 100 s after the outage; %s", c.countSockets(), c.cluster.describeProblems())
}

// runBesideSteadyRooms slows the commits of a running workload, and returns the p99 of its busy and steady classes.
func runBesideSteadyRooms(t *testing.T, busyClass string, slowCommits func(network *simenv.Network, store string)) (busyP99, steadyP99 time.Duration) {
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 1, gatewayCount: 1})
	c.world.Network.Tap = nil
	generator := must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{
		Workload: must(workload.Parse([]byte("{warmup: 2s, duration: 3s, classes: [" + busyClass + ", {name: steady, rooms: 20, sockets: 2, edit_rate: 40, edit_size: 128}]}"))),
		Gateways: c.listGatewayURLs(),
	}))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.RunFor(time.Second)
	for _, store := range c.cluster.listMachines(protocol.RoleStore) {
		slowCommits(c.world.Network, store.name)
	}
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	result := generator.GetResult()
	require.NoError(t, result.Report.Err())
	require.Empty(t, result.Closes)
	return result.Classes[0].Deliveries.GetQuantile(0.99), result.Classes[1].Deliveries.GetQuantile(0.99)
}

func TestBusyRoomsBearAnOverloadOfTheStore(t *testing.T) {
	t.Parallel()
	busyP99, steadyP99 := runBesideSteadyRooms(t, "{name: busy, rooms: 20, sockets: 2, edit_rate: 6000, edit_size: 128}", func(network *simenv.Network, store string) {
		network.SetRouteBandwidth("host-0", store, simenv.Bandwidth{BytesPerSecond: 1 << 20})
	})
	require.Greater(t, busyP99, 2*time.Second)
	require.Less(t, steadyP99, 300*time.Millisecond)
}

func TestSlowCommitsWithoutAQueueThrottleNoRoom(t *testing.T) {
	t.Parallel()
	const delay = 200 * time.Millisecond
	busyP99, _ := runBesideSteadyRooms(t, "{name: busy, rooms: 1, sockets: 2, edit_rate: 200, edit_size: 128}", func(network *simenv.Network, store string) {
		network.SetLatency("host-0", store, simenv.Latency{Min: delay})
	})
	require.Less(t, busyP99, 3*delay)
}

// BenchmarkHostOverload prints the recovery of hosts with limited bandwidth. Run it with -benchtime 1x.
func BenchmarkHostOverload(b *testing.B) {
	for _, fault := range []struct {
		name   string
		inject func(*countedCluster)
	}{{"deploy", (*countedCluster).restartHostsByTimetable}, {"outage", (*countedCluster).interruptHosts}} {
		for _, kilobytes := range []int{50, 100, 200} {
			b.Run(fmt.Sprintf("%s/%dkB", fault.name, kilobytes), func(b *testing.B) {
				const intervalSeconds = 10
				c, generator := startLimitedCluster(b, 1000*kilobytes)
				c.world.AfterFunc(intervalSeconds*time.Second, func() { fault.inject(c) })
				for interval := range 11 {
					editCount := generator.GetProgress().EditCount
					c.world.RunFor(intervalSeconds * time.Second)
					progress := generator.GetProgress()
					_, _ = fmt.Fprintf(b.Output(), "%3d s: %3d edits/s, %5d sockets, %5d closes so far, view %d\n", interval*intervalSeconds,
						(progress.EditCount-editCount)/intervalSeconds, c.countSockets(), progress.CloseCount, c.cluster.status.View)
				}
			})
		}
	}
}

// A client that rejoins sends all its overdue edits at once, so backpressure begins and ends repeatedly.
func TestOverloadedRoomsAnswerOrCloseInTime(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 2, hasNoDiskFaults: true, disablesRelaying: true})
	c.world.Network.Tap, c.world.Network.WindowSize = nil, 64<<10
	generator := c.startLoad("", "{duration: 30s, classes: [{rooms: 6, sockets: 5, edit_rate: 3600, rank_offset: 2, edit_size: 128, cpu: {edit: 8ms}}]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	require.True(t, c.world.RunUntil(2*time.Minute, generator.IsDone))
	result := generator.GetResult()
	require.NoError(t, result.Report.Err())
	require.NotEmpty(t, result.Closes)
}

// The rates are those of one link of bench/workloads/overload.yaml.
func TestSteadyRoomsInOverload(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 1, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	generator := c.startLoad("", "{warmup: 1s, duration: 12s, classes: [{name: busy, rooms: 160, sockets: 3, edit_rate: 15000, edit_size: 128}, {name: steady, rooms: 160, sockets: 3, edit_rate: 100, edit_size: 128}]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.Network.SetRouteBandwidth("host-0", "store-0", simenv.Bandwidth{BytesPerSecond: 2 << 20})
	c.world.RunFor(3 * time.Second)
	editCount := generator.GetProgress().EditCount
	c.world.RunFor(6 * time.Second)
	goodput := (generator.GetProgress().EditCount - editCount) / 6
	require.True(t, c.world.RunUntil(2*time.Minute, generator.IsDone))
	result := generator.GetResult()
	steady := result.Classes[1].Deliveries
	t.Logf("goodput=%d p50=%v p99=%v closes=%v violation=%v", goodput, steady.GetQuantile(0.5), steady.GetQuantile(0.99), result.Closes, result.Report.Err() != nil)
	require.Less(t, steady.GetQuantile(0.99), 250*time.Millisecond)
}
