package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const degradedWorkload = `
duration: 5m
classes:
  - rooms: 240
    sockets: 3
    edit_rate: %d
    edit_size: 100
    cursors_per_edit: 1
    handled_cursor_share: 1
`

const (
	lowEditRate = 30
	// lossEditRate gives a host half the edits that it has in the measured fleet. A loss rate shows only in many packets.
	lossEditRate = 300
)

// loadedCluster has six hosts and six stores.
type loadedCluster struct {
	*countedCluster
	generator *loadgen.Generator
}

func startLoadedCluster(t *testing.T, editRate int) loadedCluster {
	return startSeededLoadedCluster(t, editRate, *FirstSeed)
}

func startSeededLoadedCluster(t *testing.T, editRate int, seed uint64) loadedCluster {
	c := startSeededCluster(t, shape{storeCount: 6, shardCount: 17, hostCount: 6, gatewayCount: 3}, seed)
	c.world.Network.Tap = nil
	generator := must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{
		Workload: must(workload.Parse(fmt.Appendf(nil, degradedWorkload, editRate))), Gateways: c.listGatewayURLs(),
	}))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.RunFor(3 * time.Second)
	return loadedCluster{c, generator}
}

func (c loadedCluster) getNodeStatus(name string) admin.NodeStatus {
	nodes := c.cluster.status.Nodes
	return nodes[slices.IndexFunc(nodes, func(node admin.NodeStatus) bool { return string(node.ID) == name })]
}

func (c loadedCluster) countWork(name string) int {
	node := c.getNodeStatus(name)
	return int(node.RoomCount) + node.LeaderCount
}

func (c loadedCluster) requireNoClose(t *testing.T) { c.checkCloseCount(t, countRange{}) }

func (c loadedCluster) checkCloseCount(t *testing.T, expected countRange) {
	progress := c.generator.GetProgress()
	expected.CheckValue(t, "closes", int(progress.CloseCount))
	require.Zero(t, progress.ViolatedRoomCount)
}

func delayOutput(m *machine) {
	for _, other := range m.cluster.machines {
		m.cluster.sim.world.Network.SetLatency(m.name, other.name, simenv.Latency{Min: 40 * time.Millisecond, Max: 41 * time.Millisecond})
	}
}

func setOutputLoss(m *machine, share float64) {
	for _, other := range m.cluster.machines {
		m.cluster.sim.world.Network.SetLoss(m.name, other.name, share)
	}
}

func delayDisk(m *machine) {
	m.process.DiskLatency = simenv.Latency{Min: 50 * time.Millisecond, Max: 51 * time.Millisecond}
}

// requireRelief requires that m, and no other machine, is degraded for reason within timeout, and then stays without work.
func (c loadedCluster) requireRelief(t *testing.T, m *machine, reason string, timeout time.Duration) {
	incarnation := c.getNodeStatus(m.name).Incarnation
	hasWork := func() bool { return c.countWork(m.name) > 0 }
	require.True(t, hasWork())
	isRelieved := func() bool { return c.getNodeStatus(m.name).State == admin.NodeDegraded && !hasWork() }
	require.True(t, c.world.RunUntil(timeout, isRelieved), c.cluster.describeProblems())
	problems := strings.Join(c.cluster.status.Problems, "\n")
	assert.Equal(t, 1, strings.Count(problems, "is degraded, because"), problems)
	assert.Regexp(t, m.name+`" is degraded, because .*`+reason, problems)
	require.False(t, c.world.RunUntil(5*time.Second, hasWork))
	assert.Equal(t, incarnation, c.getNodeStatus(m.name).Incarnation)
	c.requireNoClose(t)
}

func TestSlowMachineLosesItsWorkAndGetsItBackGradually(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		machine, reason string
		inject          func(*machine)
	}{
		{"host-1", "delays its links", delayOutput},
		{"store-1", "delays its links", delayOutput},
		{"store-1", "syncs take", delayDisk},
	} {
		t.Run(test.machine+" "+test.reason, func(t *testing.T) {
			t.Parallel()
			c := startLoadedCluster(t, lowEditRate)
			m, initialWork := c.cluster.findMachine(test.machine), c.countWork(test.machine)
			test.inject(m)
			c.requireRelief(t, m, test.reason, 5*time.Second)
			hasWork := func() bool { return c.countWork(m.name) > 0 }
			require.False(t, c.world.RunUntil(35*time.Second, hasWork), "it returned during the fault")

			c.world.Network.Heal()
			m.process.DiskLatency = c.cluster.shape.diskLatency
			require.True(t, c.world.RunUntil(40*time.Second, hasWork))
			c.world.RunFor(2 * time.Second)
			assert.LessOrEqual(t, c.countWork(m.name), initialWork/2)
			c.world.RunFor(35 * time.Second)
			assert.GreaterOrEqual(t, c.countWork(m.name), initialWork*2/3)
			assert.True(t, c.cluster.isHealthy(), c.cluster.describeProblems())
			c.requireNoClose(t)
		})
	}
}

// Half of all seeds take 3.5 s. The last move can wait for several retransmission timeouts.
func TestLossyMachineLosesItsWork(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"host-1", "store-1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLoadedCluster(t, lossEditRate)
			m := c.cluster.findMachine(name)
			setOutputLoss(m, 0.05)
			c.requireRelief(t, m, "links lose", 5*time.Second)
			setOutputLoss(m, 0)
			require.True(t, c.world.RunUntil(40*time.Second, func() bool { return c.countWork(name) > 0 }))
			c.requireNoClose(t)
		})
	}
}

func TestDegradedGatewayFailsReadinessForItsHoldAndKeepsItsSockets(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, lowEditRate)
	gateway := c.cluster.findMachine("gateway-0")
	delayOutput(gateway)
	c.world.RunFor(3 * time.Second)
	require.ErrorContains(t, gateway.checkReady(), "is degraded")
	c.world.Network.Heal()
	isReady := func() bool { return gateway.checkReady() == nil }
	require.False(t, c.world.RunUntil(19*time.Second, isReady))
	require.True(t, c.world.RunUntil(3*time.Second, isReady))
	c.requireNoClose(t)
}

func TestFaultOfEveryHostMovesNothing(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*machine){"delay": delayOutput, "loss": func(m *machine) { setOutputLoss(m, 0.01) }} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLoadedCluster(t, lowEditRate)
			view := c.cluster.status.View
			for _, host := range c.cluster.listMachines(protocol.RoleHost) {
				inject(host)
			}
			c.world.RunFor(20 * time.Second)
			require.Equal(t, view, c.cluster.status.View)
			c.requireNoClose(t)
		})
	}
}

func TestBadLinkIsNamedAndMovesNothing(t *testing.T) {
	t.Parallel()
	c := startLoadedCluster(t, lowEditRate)
	view := c.cluster.status.View
	c.world.Network.SetLatency("host-1", "gateway-2", simenv.Latency{Min: 40 * time.Millisecond, Max: 41 * time.Millisecond})
	require.True(t, c.world.RunUntil(5*time.Second, func() bool { return len(c.cluster.status.Problems) > 0 }))
	require.Regexp(t, `^the link between "(host-1|gateway-2)" and "(host-1|gateway-2)" is degraded: 4[01] ms`, c.cluster.status.Problems[0])
	c.world.RunFor(20 * time.Second)
	require.Equal(t, view, c.cluster.status.View)
}

func TestMachineWithATenthOfItsCPUTimeLosesItsWork(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"host-1", "store-1"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLoadedCluster(t, lowEditRate)
			m := c.cluster.findMachine(name)
			throttleCPU(m)
			c.requireRelief(t, m, "CPU delays", 5*time.Second)
		})
	}
}
