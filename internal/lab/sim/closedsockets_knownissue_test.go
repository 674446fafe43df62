package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// journal/bugs/faults-that-still-close-sockets.md has the causes of the bugs in this file.

const (
	lightEditClass = "rooms: 40, sockets: 4, edit_rate: 100, edit_size: 100"
	heavyEditClass = "rooms: 40, sockets: 4, edit_rate: 800, edit_size: 1KiB"
)

// requireOpenSocketsAfterFault injects a fault one second into a load of class. It returns the evicted nodes.
func requireOpenSocketsAfterFault(t *testing.T, class string, known knownCloses, injectFault func(*countedCluster)) []protocol.NodeID {
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 6, hostCount: 4, gatewayCount: 3, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	generator := c.startLoad("", "{duration: 8s, classes: [{subprotocol_share: 0.5, "+class+"}]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	c.world.RunFor(time.Second)
	before := c.cluster.status.Nodes
	injectFault(c)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	known.checkResult(t, generator.GetResult())
	return c.listEvictedNodes(before)
}

func (c *countedCluster) limitPathBandwidth(first, second string, bytesPerSecond int) {
	c.world.Network.SetRouteBandwidth(first, second, simenv.Bandwidth{BytesPerSecond: bytesPerSecond})
	c.world.Network.SetRouteBandwidth(second, first, simenv.Bandwidth{BytesPerSecond: bytesPerSecond})
}

func TestLargeReplyWithAnEditBehindItsQuerySurvivesTheLossOfItsHost(t *testing.T) {
	t.Parallel()
	const class = "rooms: 20, sockets: 2, edit_rate: 60, edit_size: 100, state_size: 300KiB, children: [a], child_share: 1, gets_per_edit: 1"
	known := knownCloses{count: countRange{Min: 1, Max: 8}, reasons: []string{"lost output"}}
	requireOpenSocketsAfterFault(t, class, known, func(c *countedCluster) {
		c.world.Network.SetBandwidth("host-1", getInterfaceBandwidth(1<<20))
		c.world.RunFor(time.Second)
		c.cluster.findMachine("host-1").killProcess()
	})
}

func TestOneSlowPathClosesNoSocket(t *testing.T) {
	t.Parallel()
	known := knownCloses{count: countRange{Min: 1, Max: 35}, reasons: []string{"overload"}}
	requireOpenSocketsAfterFault(t, heavyEditClass, known, func(c *countedCluster) { c.limitPathBandwidth("gateway-1", "host-1", 25<<10) })
}

func TestHostThatFailsDuringAnOverloadClosesNoSocket(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*countedCluster){
		"no fault": nil,
		"paused":   func(c *countedCluster) { c.cluster.findMachine("host-1").process.Pause() },
		"cut off": func(c *countedCluster) {
			c.blockRoutes(selectMachineAndRole("host-1", protocol.RoleGateway)(c.cluster))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var known knownCloses
			if injectFault != nil {
				known = knownCloses{count: countRange{Min: 1, Max: 80}, reasons: []string{"handoff timeout"}}
			}
			requireOpenSocketsAfterFault(t, lightEditClass, known, func(c *countedCluster) {
				c.world.Network.Latency = simenv.Latency{Min: 90 * time.Millisecond, Max: 100 * time.Millisecond}
				require.True(t, c.world.RunUntil(3*time.Second, func() bool { return c.cluster.status.IsOverloaded }))
				if injectFault != nil {
					injectFault(c)
				}
			})
		})
	}
}

// A path of one byte per second accepts connections and delivers nothing, like a proxy that holds its bytes.
func TestHostThatAProxyCutsFromTheControllersIsNotEvicted(t *testing.T) {
	t.Parallel()
	evictedNodes := requireOpenSocketsAfterFault(t, lightEditClass, knownCloses{}, func(c *countedCluster) {
		for _, controller := range c.cluster.listMachines(protocol.RoleController) {
			c.limitPathBandwidth(controller.name, "host-1", 1)
		}
	})
	countRange{Min: 1, Max: 1}.CheckValue(t, "evicted nodes", len(evictedNodes))
}

// The first pauses extend the heartbeat timeouts of both hosts. The second host fails just before it gets the rooms of the first.
func TestTwoFailuresOfRecentlyPausedHostsCloseNoSocket(t *testing.T) {
	t.Parallel()
	for delay := 990 * time.Millisecond; delay <= 1010*time.Millisecond; delay += 5 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) { checkTwoFailures(t, delay) })
	}
}

func checkTwoFailures(t *testing.T, secondFailureDelay time.Duration) {
	known := knownCloses{count: countRange{Min: 0, Max: 30}, reasons: []string{"handoff timeout"}}
	requireOpenSocketsAfterFault(t, lightEditClass, known, func(c *countedCluster) {
		first, second := c.cluster.findMachine("host-1").process, c.cluster.findMachine("host-2").process
		for range 2 {
			first.Pause()
			second.Pause()
			c.world.RunFor(430 * time.Millisecond)
			first.Resume()
			second.Resume()
			c.world.RunFor(620 * time.Millisecond)
		}
		first.PowerOff()
		c.world.RunFor(secondFailureDelay)
		second.Pause()
	})
}

// The input limits are in bytes, so they admit more of these edits than the room can run in 10 s.
func TestFloodOfCostlyEditsClosesNoSocket(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	const class = "rooms: 1, sockets: 200, edit_rate: 4000, edit_size: 128, cpu: {edit: 5ms}"
	known := knownCloses{count: countRange{Min: 1, Max: 200}, reasons: []string{"overload"}}
	requireOpenSocketsAfterFault(t, class, known, func(*countedCluster) {})
}
