package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (h *testHost) setTaskDuration(duration time.Duration) {
	h.process.DiskLatency = simenv.Latency{Min: duration, Max: duration}
}

func (h *testHost) hasTestRoom() bool { return h.roomsByID[testRoom] != nil }

func TestShutdownMovesARoomAfterItsTask(t *testing.T) {
	c := newCluster(t)
	source, target, g := c.addHost(Config{ShutdownTimeout: time.Second}), c.addHost(Config{}), c.addGateway()
	source.setTaskDuration(10 * time.Second)
	g.joinRooms(100, source)
	s := g.join(testRoom, source)
	s.commit("task")
	shutdown := c.startShutdown(source)
	c.RunFor(time.Second)
	require.Len(t, target.roomsByID, 100)
	require.Empty(t, c.addGateway().join(testRoom, source).detaches, "the room accepts sockets while it waits")
	require.InDelta(t, 9, c.measureDuration(func() { require.NoError(t, shutdown.wait()) }).Seconds(), 0.2)
	s.requireCounts(1)
}

func TestNewTasksDoNotProlongADrain(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{TaskDrainTimeout: 5 * time.Second}), c.addHost(Config{})
	source.setTaskDuration(2 * time.Second)
	s := c.addGateway().join(testRoom, source)
	s.commit("task")
	c.controller.SetMemberState(source.config.ID, protocol.MemberDraining)
	for range 4 {
		c.RunFor(time.Second)
		s.commit("task")
	}
	require.True(t, source.hasTestRoom())
	c.RunFor(1200 * time.Millisecond)
	require.False(t, source.hasTestRoom())
	require.True(t, target.hasTestRoom())
}

func TestHostWithAFaultDoesNotWaitForTasks(t *testing.T) {
	for name, addFault := range map[string]func(*testCluster, *testHost){
		"degraded": func(c *testCluster, h *testHost) { c.controller.SetMemberState(h.config.ID, protocol.MemberDegraded) },
		"hung task": func(_ *testCluster, h *testHost) {
			h.config.RequestExit = func(error) { h.Shutdown(func(error) {}) }
			h.containment.hasHungTask = true
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			source, _ := c.addHost(Config{}), c.addHost(Config{})
			source.setTaskDuration(time.Hour)
			c.addGateway().join(testRoom, source).commit("task")
			addFault(c, source)
			c.RunFor(1500 * time.Millisecond)
			require.False(t, source.hasTestRoom())
		})
	}
}

func TestRolloutWaitsForTasksUnlessItIsAborted(t *testing.T) {
	c := newRolloutCluster(t)
	regular, canary := c.addHost(Config{}), c.addHost(Config{IsCanary: true})
	regular.setTaskDuration(3 * time.Second)
	canary.setTaskDuration(time.Hour)
	s := c.addGateway().join(testRoom, regular)
	s.commit("task")
	c.setRollout(protocol.RolloutRunning, 10000)
	require.True(t, regular.hasTestRoom())
	c.waitUntil("the room has moved", func() bool { return !regular.hasTestRoom() })
	s.requireCounts(1)

	s.commit("task")
	c.setRollout(protocol.RolloutAborted, 10000)
	require.False(t, canary.hasTestRoom())
}

func TestTaskThatStartsDuringAMoveAbortsIt(t *testing.T) {
	for name, requestMove := range map[string]func(c *testCluster, source, target *testHost){
		"drain": func(c *testCluster, source, _ *testHost) {
			c.controller.SetMemberState(source.config.ID, protocol.MemberDraining)
		},
		"shedding": func(c *testCluster, source, target *testHost) {
			shares := []protocol.ShedShare{{Target: target.agent.Incarnation(), Permille: 1000}}
			order := protocol.Order{Kind: protocol.OrderShed, Resource: protocol.ResourceRooms, Shares: shares}
			c.controller.SendOrder(source.config.ID, order, func(*protocol.OrderReply) {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			source, target := c.addHost(Config{}), c.addHost(Config{})
			source.setTaskDuration(3 * time.Second)
			s := c.addGateway().join(testRoom, source)
			target.process.Pause()
			requestMove(c, source, target)
			c.waitUntil("the room is offered", func() bool { return source.isInMoveStep(stepAdmission) })
			s.commit("task")
			target.process.Resume()
			c.RunFor(2 * time.Second)
			require.True(t, source.hasTestRoom())
			c.RunFor(2 * time.Second)
			s.requireCounts(1)
			require.Equal(t, name == "shedding", source.hasTestRoom())
		})
	}
}

func TestUndrainKeepsARoomThatWaitsForItsTask(t *testing.T) {
	c := newCluster(t)
	source, _ := c.addHost(Config{TaskDrainTimeout: 2 * time.Second}), c.addHost(Config{})
	source.setTaskDuration(4 * time.Second)
	s := c.addGateway().join(testRoom, source)
	s.commit("task")
	c.controller.SetMemberState(source.config.ID, protocol.MemberDraining)
	c.RunFor(time.Second)
	c.controller.SetMemberState(source.config.ID, protocol.MemberActive)
	c.RunFor(5 * time.Second)
	s.requireCounts(1)
	require.True(t, source.hasTestRoom())
}

func TestShutdownDoesNotTimeOutBehindADrainThatWaitsForATask(t *testing.T) {
	c := newCluster(t)
	config := Config{ShutdownTimeout: time.Second}
	first, second, remaining, g := c.addHost(config), c.addHost(config), c.addHost(config), c.addGateway()
	first.setTaskDuration(10 * time.Second)
	g.join(testRoom, first).commit("task")
	g.joinRooms(1, second)
	c.controller.WithholdsDrains = true
	shutdown := c.startShutdown(second)
	require.Greater(t, c.drainHost(first), 9*time.Second)
	c.controller.WithholdsDrains = false
	require.NoError(t, shutdown.wait())
	require.Len(t, remaining.roomsByID, 2)
}

func TestTimeBehindAnotherDrainDoesNotCountAgainstTheOwnDrain(t *testing.T) {
	c := newCluster(t)
	config := Config{ShutdownTimeout: 2 * time.Second}
	first, second, remaining, g := c.addHost(config), c.addHost(config), c.addHost(config), c.addGateway()
	first.setTaskDuration(time.Minute)
	g.join(testRoom, first).commit("task")
	g.joinRooms(1, second)
	c.startShutdown(first)
	c.RunFor(time.Second)
	c.controller.WithholdsDrains = true
	shutdown := c.startShutdown(second)
	c.RunFor(5 * time.Second)
	c.store.Latency = 300 * time.Millisecond
	c.controller.WithholdsDrains = false
	require.NoError(t, shutdown.wait())
	require.NotEmpty(t, remaining.roomsByID)
}
