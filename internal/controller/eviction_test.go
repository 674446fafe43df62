package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestFailedHostsAreEvicted(t *testing.T) {
	timeouts := map[string]time.Duration{"kill": 100 * time.Millisecond, "pause": 600 * time.Millisecond, "power off": 600 * time.Millisecond}
	for name, fail := range failureModes {
		for _, hostCount := range []int{3, 12} {
			t.Run(fmt.Sprintf("%s a third of %d", name, hostCount), func(t *testing.T) {
				runSeeds(t, func(t *testing.T, seed uint64) {
					c := startCluster(t, seed, hostCount)
					failed := listIDs(protocol.RoleHost, hostCount/3)
					for _, id := range failed {
						fail(c.nodes[id].Process)
					}
					t.Log(c.waitUntilRemoved(timeouts[name], failed...))
					c.assertViewIsStable(time.Second)
				})
			})
		}
	}
}

func TestResumedHostRejoinsAsANewIncarnation(t *testing.T) {
	c := startCluster(t, 1, 3)
	for round := range 9 {
		id := listIDs(protocol.RoleHost, 3)[round%3]
		c.nodes[id].Pause()
		c.waitUntilRemoved(1100*time.Millisecond, id)
		c.nodes[id].Resume()
		c.waitUntilAllJoined(300 * time.Millisecond)
		assert.Equal(t, 1+round/3, c.nodes[id].removalCount)
	}
}

func TestIncarnationThatNeverSawItsAdmissionDoesNotReturn(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, seed, 3)
		host := c.startNode(protocol.RoleHost, "host-3")
		first := host.agent.Incarnation()
		c.waitUntil(time.Second, "the admission starts", func() bool { return c.findActive().election.term.IsCommitting() })
		c.partitionMachine("host-3", listIDs(protocol.RoleController, 3)...)
		c.RunFor(800*time.Millisecond + time.Duration(seed/2)*time.Second) // the links outlast only the shortest
		require.True(t, c.removed[first])
		if seed%2 == 0 {
			c.findActive().Kill()
		}
		for _, controller := range c.controllers {
			c.Network.SetBlocked("host-3", controller.Machine(), false)
		}
		c.assertViewIsStable(3 * time.Second) // the host asks for admission and gets no reply
		c.Network.Heal()
		c.waitUntilAllJoined(3 * time.Second)
		assert.NotEqual(t, first, host.agent.Incarnation())
	})
}

func TestResetConnectionsEvictNobody(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, seed, 3)
		for range 10 {
			c.Network.ResetConnections(func(_, _ *simenv.Process) bool { return true })
			c.assertViewIsStable(730 * time.Millisecond)
		}
	})
}

func TestDuplicateIDWaitsForTheRunningProcess(t *testing.T) {
	for _, role := range []protocol.Role{protocol.RoleHost, protocol.RoleGateway, protocol.RoleStore} {
		c := startCluster(t, 1, 3)
		id := listIDs(role, 1)[0]
		original := c.nodes[id]
		duplicate := c.startNode(role, id, setMachine("other"))
		c.assertViewIsStable(5 * time.Second)
		require.ErrorContains(t, duplicate.agent.CheckReady(), fmt.Sprintf("node ID %q is in use by the %s at %s:1", id, role, id))
		assert.Contains(t, c.findActive().GetStatus().Problems, duplicate.agent.Notice())
		original.Kill()
		c.waitUntilAllJoined(time.Second)
	}
}

func TestOnlyControllerEvictsNobodyAfterItsOwnFault(t *testing.T) {
	hosts, gateways, stores := listIDs(protocol.RoleHost, 6), listIDs(protocol.RoleGateway, 2), listIDs(protocol.RoleStore, 3)
	faults := map[string]func(*testCluster){
		"paused":                func(c *testCluster) { c.controllers[0].Pause() },
		"cut off":               func(c *testCluster) { c.partitionMachine("controller-0", slices.Concat(hosts, gateways, stores)...) },
		"cut off from hosts":    func(c *testCluster) { c.partitionMachine("controller-0", hosts...) },
		"cut off from gateways": func(c *testCluster) { c.partitionMachine("controller-0", gateways...) },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 1, Config{})
			c.startNodes(protocol.RoleStore, len(stores))
			c.startNodes(protocol.RoleHost, len(hosts))
			c.startNodes(protocol.RoleGateway, len(gateways))
			c.initializeStores(len(stores))
			for _, duration := range []time.Duration{600 * time.Millisecond, 3 * time.Second, 90 * time.Second} {
				inject(c)
				c.assertViewIsStable(duration)
				// Routes recover one by one, as retransmission timers expire.
				c.controllers[0].Resume()
				for _, id := range slices.Concat(stores, hosts, gateways) {
					c.Network.SetBlocked("controller-0", string(id), false)
					c.Network.SetBlocked(string(id), "controller-0", false)
					c.assertViewIsStable(min(duration/20, 100*time.Millisecond))
				}
				c.assertViewIsStable(5 * time.Second)
			}
		})
	}
}

func TestMajorityOfHostsIsEvictedOnlyOnAGatewayReport(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.nodes["host-0"].Pause()
	c.nodes["host-1"].Pause()
	c.assertViewIsStable(3 * time.Second)
	c.nodes["gateway-0"].gateway.UnreachableHosts = []protocol.Incarnation{c.nodes["host-0"].agent.Incarnation(), c.nodes["host-1"].agent.Incarnation()}
	c.waitUntilRemoved(300*time.Millisecond, "host-0", "host-1")
}

func TestSchedulingDelaysExtendTheTimeout(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, seed, 3)
		for delay := 200 * time.Millisecond; delay <= 800*time.Millisecond; delay += 50 * time.Millisecond {
			c.nodes["host-0"].Pause()
			c.assertViewIsStable(delay)
			c.nodes["host-0"].Resume()
			c.assertViewIsStable(time.Second)
		}
		c.RunFor(time.Minute)
		c.nodes["host-0"].Pause()
		c.waitUntilRemoved(600*time.Millisecond, "host-0")
	})
}

func TestGatewayIsEvictedOnlyAfterItsLongTimeout(t *testing.T) {
	c := startCluster(t, 1, 3)
	gateway := c.nodes["gateway-0"]
	gateway.Pause()
	c.assertViewIsStable(29 * time.Second)
	c.waitUntilRemoved(2*time.Second, "gateway-0")
	gateway.Resume()
	c.waitUntilAllJoined(time.Second)
	assert.Equal(t, 1, gateway.removalCount)

	gateway.Kill()
	c.nodes["gateway-1"].Kill()
	c.waitUntilRemoved(31*time.Second, "gateway-0", "gateway-1")
}

func TestHostThatCannotReachAStoreIsEvictedAndQuarantined(t *testing.T) {
	c := startCluster(t, 1, 3)
	host := c.nodes["host-0"]
	host.host.UnreachableStores = []protocol.NodeID{"store-1"}
	c.waitUntilRemoved(800*time.Millisecond, "host-0")
	c.RunFor(time.Minute)
	require.ErrorContains(t, host.agent.CheckReady(), "cannot reach a store")
	assert.LessOrEqual(t, host.removalCount, 5)
	host.host.UnreachableStores = nil
	c.waitUntilAllJoined(32 * time.Second)
	c.assertViewIsStable(5 * time.Second)
}

func TestPartitionReportsThatEndExtendTheTimeout(t *testing.T) {
	c := startCluster(t, 1, 6)
	for index, duration := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond, 1200 * time.Millisecond} {
		host := c.nodes[listIDs(protocol.RoleHost, 6)[index]]
		host.host.UnreachableStores = []protocol.NodeID{"store-1"}
		c.assertViewIsStable(duration)
		host.host.UnreachableStores = nil
		c.assertViewIsStable(time.Second)
	}
}

func TestHostThatGatewaysCannotReachIsEvicted(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.nodes["gateway-0"].gateway.UnreachableHosts = []protocol.Incarnation{c.nodes["host-0"].agent.Incarnation()}
	c.waitUntilRemoved(800*time.Millisecond, "host-0")
}

func TestGatewayReportsEvictNoFurtherHostDuringAWidespreadPartition(t *testing.T) {
	c := startCluster(t, 1, 30)
	for index, id := range listIDs(protocol.RoleHost, 8) {
		c.nodes["gateway-0"].gateway.UnreachableHosts = []protocol.Incarnation{c.nodes[id].agent.Incarnation()}
		if index < 7 {
			c.waitUntilRemoved(2*time.Second, id)
		} else {
			assert.Greater(t, c.waitUntilRemoved(12*time.Second, id), 9*time.Second)
		}
	}
}

func TestFailureOfAStoreOrAGatewayEvictsNoHost(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, seed, 6)
		gateway := &c.nodes["gateway-0"].gateway
		for _, id := range listIDs(protocol.RoleHost, 6) {
			c.nodes[id].host.UnreachableStores = []protocol.NodeID{"store-0"}
			gateway.UnreachableHosts = append(gateway.UnreachableHosts, c.nodes[id].agent.Incarnation())
		}
		c.assertViewIsStable(10 * time.Second)
	})
}

func TestEvictionsOnSuspicionHaveABudget(t *testing.T) {
	c := startCluster(t, 1, 12)
	for index, id := range listIDs(protocol.RoleHost, 12) {
		c.nodes[id].host.UnreachableStores = listIDs(protocol.RoleStore, 3)[index%3:][:1]
	}
	isBelowHalf := func() bool { return len(c.view.ListMembers(protocol.RoleHost)) < 6 }
	assert.False(t, c.RunUntil(2*time.Minute, isBelowHalf))
	assert.NotZero(t, c.nodes["host-0"].removalCount)
}

func TestControllersThatLoseHostsOneByOneEvictAtMostHalf(t *testing.T) {
	c := startCluster(t, 1, 8)
	for _, id := range listIDs(protocol.RoleHost, 7) {
		c.partitionMachine(string(id), listIDs(protocol.RoleController, 3)...)
		c.RunFor(700 * time.Millisecond)
	}
	assert.Len(t, c.view.ListMembers(protocol.RoleHost), 4)
}

func TestNodeOfAnotherClusterIsRefused(t *testing.T) {
	c := startCluster(t, 1, 1)
	store := c.startNode(protocol.RoleStore, "store-3", setDisk(&protocol.View{Cluster: 7, Version: 1000}))
	c.assertViewIsStable(2050 * time.Millisecond)
	require.ErrorContains(t, store.agent.CheckReady(), "belongs to cluster")
}

func TestTimeoutBelowTheHeartbeatRateIsRefused(t *testing.T) {
	_, err := Start(simenv.NewWorld(1).NewProcess("controller"), Config{HostTimeout: time.Millisecond})
	require.ErrorContains(t, err, "HostTimeout is 1ms")
}

func TestStoreThatManyHostsReportCausesFewEvictions(t *testing.T) {
	c := startCluster(t, 1, 30)
	reporters := listIDs(protocol.RoleHost, 30)[:12]
	for _, id := range reporters {
		c.nodes[id].host.UnreachableStores = []protocol.NodeID{"store-1"}
	}
	c.assertViewIsStable(diagnosis.WidespreadFaultTimeout)
	c.RunFor(4 * diagnosis.WidespreadEvictionInterval)
	removalCount := 0
	for _, id := range reporters {
		removalCount += c.nodes[id].removalCount
	}
	assert.Equal(t, 4, removalCount)
}
