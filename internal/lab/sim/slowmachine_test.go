package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// churnWorkload replaces a socket 250 times per second. Its first class has rooms that broadcast
// during every join, and its second has snapshots of several chunks.
const churnWorkload = `
duration: 5s
classes:
  - {rooms: 30, sockets: 4, edit_rate: 300, edit_size: 100, state_size: 2KiB, subprotocol_share: 0.5, session_duration: 1s}
  - {rooms: 30, sockets: 4, edit_rate: 60, edit_size: 100, state_size: 400KiB, subprotocol_share: 0.5, session_duration: 1s}
`

func TestJoinsSurviveTheEvictionOfTheirHost(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*countedCluster, *machine){
		"slow": func(c *countedCluster, m *machine) {
			c.world.Network.SetBandwidth(m.name, getInterfaceBandwidth(500<<10))
		},
		"paused": func(c *countedCluster, m *machine) {
			c.world.Network.SetBandwidth(m.name, getInterfaceBandwidth(2<<20))
			c.world.AfterFunc(200*time.Millisecond, m.process.Pause)
		},
		"killed": func(c *countedCluster, m *machine) {
			c.world.Network.SetBandwidth(m.name, getInterfaceBandwidth(2<<20))
			c.world.AfterFunc(200*time.Millisecond, m.killProcess)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCountedCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 4, gatewayCount: 6, hasNoDiskFaults: true})
			c.world.Network.Tap = nil
			generator := c.startLoad("", churnWorkload)
			require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
			generator.BeginLoad(0)
			c.world.RunFor(time.Second)
			before := c.cluster.status.Nodes
			inject(c, c.cluster.findMachine("host-1"))
			require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))

			result := generator.GetResult()
			require.NoError(t, result.Report.Err())
			assert.Equal(t, []protocol.NodeID{"host-1"}, c.listEvictedNodes(before))
			assert.Empty(t, result.Closes)
			assert.Zero(t, result.FailedDialCount, generator.GetProgress().LastDialFailure)
		})
	}
}

// The bandwidth limit leaves several replies half read when the host fails.
func TestLargeRepliesSurviveTheLossOfTheirHost(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*machine){"killed": (*machine).killProcess, "paused": func(m *machine) { m.process.Pause() }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 3, gatewayCount: 2, hasNoDiskFaults: true})
			c.world.Network.Tap = nil
			generator := c.startLoad("", `{duration: 1s, classes: [
  {rooms: 10, sockets: 5, edit_rate: 1, edit_size: 100, state_size: 300KiB, children: [a], child_share: 1, gets_per_edit: 100, subprotocol_share: 0.5}]}`)
			require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
			generator.BeginLoad(0)
			c.world.Network.SetBandwidth("host-1", getInterfaceBandwidth(2<<20))
			c.world.RunFor(300 * time.Millisecond)
			inject(c.cluster.findMachine("host-1"))
			c.requireNoCloseOrSlowEdit(t, generator)
		})
	}
}

// A query cannot be repeated once an edit of its socket has followed it, so the gateway must read its reply from the evicted host.
func TestLargeRepliesSurviveTheEvictionOfASlowHost(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 4, gatewayCount: 6, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	generator := c.startLoad("", `{duration: 5s, classes: [
  {rooms: 200, sockets: 3, edit_rate: 2000, edit_size: 1KiB},
  {rooms: 24, sockets: 3, edit_rate: 48, edit_size: 100, state_size: 200KiB, children: [a], child_share: 1, gets_per_edit: 1, subprotocol_share: 0.5}]}`)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	before := c.cluster.status.Nodes
	limitBandwidth(60)(c, "host-1")
	c.requireNoCloseOrSlowEdit(t, generator)
	assert.Equal(t, []protocol.NodeID{"host-1"}, c.listEvictedNodes(before))
}

// Only the links to the node's clients are slow, so its heartbeats and its other links show no fault.
func TestNodeWithSlowClientLinksIsReplacedInTime(t *testing.T) {
	t.Parallel()
	for name, clientRole := range map[string]protocol.Role{"host-1": protocol.RoleGateway, "store-1": protocol.RoleHost} {
		for _, bytesPerSecond := range []int{3 << 10, 25 << 10} {
			for _, direction := range []string{"inbound", "outbound", "both"} {
				t.Run(fmt.Sprintf("%s %s %d", name, direction, bytesPerSecond), func(t *testing.T) {
					t.Parallel()
					requireNoCloseOnSlowLinks(t, name, clientRole, direction, simenv.Bandwidth{BytesPerSecond: bytesPerSecond})
				})
			}
		}
	}
}

func requireNoCloseOnSlowLinks(t *testing.T, name string, clientRole protocol.Role, direction string, bandwidth simenv.Bandwidth) {
	c := startCountedCluster(t, shape{storeCount: 6, shardCount: 12, hostCount: 4, gatewayCount: 3, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	generator := c.startLoad("", `{duration: 6s, classes: [{rooms: 40, sockets: 4, edit_rate: 800, edit_size: 1KiB, subprotocol_share: 0.5}]}`)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.RunFor(time.Second)
	before := c.cluster.status.Nodes
	for _, client := range c.cluster.listMachines(clientRole) {
		if direction != "outbound" {
			c.world.Network.SetRouteBandwidth(client.name, name, bandwidth)
		}
		if direction != "inbound" {
			c.world.Network.SetRouteBandwidth(name, client.name, bandwidth)
		}
	}
	c.requireNoCloseOrSlowEdit(t, generator)
	assert.Subset(t, []protocol.NodeID{protocol.NodeID(name)}, c.listEvictedNodes(before))
}

func TestOneShortPauseMovesNothing(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, lowEditRate)
	view := c.cluster.status.View
	for index := range 16 {
		m := c.cluster.findMachine([]string{"host-1", "store-1"}[index%2])
		m.process.Pause()
		c.world.RunFor(time.Duration(150+10*index) * time.Millisecond)
		m.process.Resume()
		c.world.RunFor(1070 * time.Millisecond)
	}
	assert.Equal(t, view, c.cluster.status.View)
}

// mixedWorkload has the distributions of bench/workloads/fleet.yaml, with fifteen times as many joins per socket.
const mixedWorkload = `
duration: 7s
classes:
  - rooms: 600
    sockets: {min: 1, median: 3, mean: 4.5, max: 100}
    state_size: {median: 1KiB, mean: 10KiB, max: 6MiB}
    edit_rate: 800
    activity: {median: 1, mean: 3, max: 100}
    edit_size: {min: 100, median: 250, mean: 1KiB, max: 100KiB}
    child_share: 0.2
    delete_share: 0.05
    append_share: 0.01
    gets_per_edit: 0.01
    subprotocol_share: 0.5
    session_duration: 20s
`

// throttleCPU stops the process of m for nine tenths of the time.
func throttleCPU(m *machine) {
	world := m.cluster.sim.world
	env.Repeat(m.cluster.operator.Loop, 100*time.Millisecond, func() {
		m.process.Pause()
		world.AfterFunc(90*time.Millisecond, m.process.Resume)
	})
}

// machineFault impairs the physical machine with that name.
type machineFault func(c *countedCluster, physicalName string)

func applyToEachNode(inject func(*machine)) machineFault {
	return func(c *countedCluster, physicalName string) {
		for _, m := range c.cluster.machines {
			if m.physicalName == physicalName {
				inject(m)
			}
		}
	}
}

func TestSlowMachineClosesNoSocket(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	faults := map[string]machineFault{
		"40 ms delay":   applyToEachNode(delayOutput),
		"5% loss":       applyToEachNode(func(m *machine) { setOutputLoss(m, 0.05) }),
		"50 ms syncs":   applyToEachNode(delayDisk),
		"10% CPU":       applyToEachNode(throttleCPU),
		"30% bandwidth": limitBandwidth(30),
		"60% bandwidth": limitBandwidth(60),
		"90% bandwidth": limitBandwidth(90),
	}
	for role, physicalName := range map[protocol.Role]string{protocol.RoleHost: saturatedMachine, protocol.RoleStore: "store-1"} {
		for name, inject := range faults {
			if role == protocol.RoleHost && name == "50 ms syncs" { // A host has no disk.
				continue
			}
			for _, hasDeploy := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s %s deploy=%t", role, name, hasDeploy), func(t *testing.T) {
					t.Parallel()
					requireNoCloseOnSlowMachine(t, physicalName, inject, hasDeploy)
				})
			}
		}
	}
}

func requireNoCloseOnSlowMachine(t *testing.T, physicalName string, inject machineFault, hasDeploy bool) {
	c := startCountedCluster(t, shape{storeCount: 6, shardCount: 12, hostCount: 12, hostMachineCount: 6, gatewayCount: 9, zoneCount: 3, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	generator := c.startLoad("", mixedWorkload)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.RunFor(time.Second)
	if hasDeploy {
		for index, host := range c.cluster.listMachines(protocol.RoleHost) {
			c.world.AfterFunc(time.Duration(index)*400*time.Millisecond, host.restartGracefully)
		}
	}
	inject(c, physicalName)
	c.requireNoCloseOrSlowEdit(t, generator)
}

// requireNoCloseOrSlowEdit runs the load to its end.
func (c *countedCluster) requireNoCloseOrSlowEdit(t *testing.T, generator *loadgen.Generator) {
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	result := generator.GetResult()
	t.Logf("slowest edit: %v; closes: %v; failed joins: %d %s", result.Edits.GetQuantile(1), result.Closes, result.FailedDialCount, generator.GetProgress().LastDialFailure)
	require.NoError(t, result.Report.Err())
	assert.Empty(t, result.Closes)
	assert.Zero(t, result.FailedDialCount)
	assert.LessOrEqual(t, result.Edits.GetQuantile(1), 1500*time.Millisecond)
}

// A starved gateway is late for random hosts. A host that pauses briefly meanwhile has a sign of its own, but no witness.
func TestStarvedGatewaysEvictNoHost(t *testing.T) {
	t.Parallel()
	const starvedCount = 4
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 12, hostMachineCount: 6, gatewayCount: 12, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	generator := c.startFleetLoad(t, 10*time.Second)
	c.world.RunFor(time.Second)
	before := c.cluster.status.Nodes
	for _, gateway := range c.cluster.listMachines(protocol.RoleGateway)[:starvedCount] {
		throttleCPU(gateway)
		for _, other := range c.cluster.machines {
			c.world.Network.SetLoss(other.name, gateway.name, 0.25)
		}
	}
	hosts := c.cluster.listMachines(protocol.RoleHost)
	env.Repeat(c.cluster.operator.Loop, 100*time.Millisecond, func() {
		host := chooseRandom(c.random, hosts...)
		if host.pausedSince == 0 || c.world.Now().Sub(host.pausedSince) > 3*time.Second {
			host.pausedSince = c.world.Now()
			host.process.Pause()
			c.world.AfterFunc(180*time.Millisecond, host.process.Resume)
		}
	})
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	for _, host := range hosts {
		assert.NotContains(t, c.listEvictedNodes(before), protocol.NodeID(host.name))
	}
}
