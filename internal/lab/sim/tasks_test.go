package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/host"
	"github.com/mabrook-studio/roomd/internal/lab/taskroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// agentCluster has hosts whose tasks emit a token every 50 ms, and one client for each room.
type agentCluster struct {
	countedRoom
	t       *testing.T
	hosts   []agentHost
	clients []*recordingClient
}

type agentHost struct {
	*host.Host
	process *simenv.Process
}

const (
	agentRoomCount = 12
	// agentTokenCount makes a task take 4 s.
	agentTokenCount = 80
)

// startAgentCluster starts a chain of callCount tasks in each room, at different times.
func startAgentCluster(t *testing.T, callCount int) *agentCluster {
	cluster := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 1, hasNoDiskFaults: true})
	c := &agentCluster{countedRoom: countedRoom{countedCluster: cluster, clientProcess: cluster.world.NewProcess("clients")}, t: t}
	for range 3 {
		c.addHost()
	}
	for index := range agentRoomCount {
		client := c.dialTarget(fmt.Sprint("/rooms/agent/", index), "")
		c.world.RunFor(200 * time.Millisecond)
		client.Send(fmt.Append(nil, callCount, agentTokenCount), false)
		c.clients = append(c.clients, client)
	}
	c.world.RunFor(200 * time.Millisecond)
	return c
}

func (c *agentCluster) addHost() {
	name := fmt.Sprint("agent-", len(c.hosts))
	process := c.world.NewProcess(name)
	process.DiskLatency = simenv.Latency{Min: 45 * time.Millisecond, Max: 55 * time.Millisecond} // of a task's step
	config := node.Config{
		ID: protocol.NodeID(name), ListenAddress: name + ":7000", AdvertiseAddress: name + ":7000", Machine: name,
		Controllers: c.cluster.listAddresses(protocol.RoleController), Logger: c.logger.With("node", name),
	}
	started := must(host.Start(process, host.Config{Config: config, Application: must(roomd.NewApplication(taskroom.NewType(0)))}))
	registerCleanup(c.t, started.Close)
	c.hosts = append(c.hosts, agentHost{started, process})
	c.world.RunFor(time.Second)
}

// checkClients waits for the end of every chain, and returns the number of interruptions.
func (c *agentCluster) checkClients(callCount int) (interruptionCount int) {
	c.world.RunFor(time.Duration(callCount+2) * 5 * time.Second)
	for _, client := range c.clients {
		checker := taskroom.Checker{TokenCount: agentTokenCount}
		for _, message := range client.messages {
			require.NoError(c.t, checker.CheckMessage(message))
		}
		require.Zero(c.t, client.closeCode, client.closeReason)
		require.Equal(c.t, callCount, checker.ResultCount)
		interruptionCount += checker.InterruptionCount
	}
	return interruptionCount
}

// Each room runs a task at all times, and each drain still ends within the duration of one task.
func TestRollingDeployInterruptsNoChainOfTasks(t *testing.T) {
	t.Parallel()
	const callCount = 6
	c := startAgentCluster(t, callCount)
	for _, old := range c.hosts {
		hasExited := false
		old.Shutdown(func(err error) { hasExited = err == nil })
		require.True(t, c.world.RunUntil(5*time.Second, func() bool { return hasExited }))
		c.addHost()
	}
	require.Zero(t, c.checkClients(callCount))
}

func TestStreamingTasksAreFencedAndRetriedAfterAFault(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*agentCluster){
		"crash": func(c *agentCluster) { c.hosts[0].process.Kill() },
		"eviction": func(c *agentCluster) {
			c.hosts[0].process.Pause()
			c.world.RunFor(3 * time.Second)
			c.hosts[0].process.Resume()
		},
		"crash during a drain": func(c *agentCluster) {
			c.hosts[0].Shutdown(func(error) {})
			c.world.RunFor(500 * time.Millisecond)
			c.hosts[0].process.Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startAgentCluster(t, 2)
			injectFault(c)
			require.Positive(t, c.checkClients(2))
		})
	}
}

func TestInterruptionIsReportedPromptlyIfTheCrashedHostsClockWasAhead(t *testing.T) {
	t.Parallel()
	c := startAgentCluster(t, 3)
	c.hosts[0].process.ClockOffset = 10 * time.Minute
	c.world.RunFor(3 * time.Second)
	c.hosts[0].process.Kill()
	require.Positive(t, c.checkClients(3))
}
