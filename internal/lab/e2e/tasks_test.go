package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/taskroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	agentBinaryName = "roomd-agent"
	agentRoom       = "agent/a"
	tokenInterval   = 10 * time.Millisecond
	// endlessTokenCount makes a task outlast its test.
	endlessTokenCount = 1_000_000
)

// agentClient receives a chain of streaming tasks.
type agentClient struct {
	*whiteboardClient
	taskroom.Checker
}

func startAgentCluster(t *testing.T, hostFlags string) *testCluster {
	return startCluster(t, withFlags(flagsByRole{protocol.RoleHost: hostFlags}), func(config *devcluster.Config) {
		config.Binary = linkBinary(t, agentBinaryName)
	})
}

// startChain returns once the first token has arrived.
func (c *testCluster) startChain(callCount, tokenCount int) *agentClient {
	client := &agentClient{dialRoom(c.t, c.GetManifest().ListGatewayURLs()[0], agentRoom, nil), taskroom.Checker{TokenCount: tokenCount}}
	client.sendText(fmt.Sprint(callCount, tokenCount))
	client.readMessage()
	return client
}

func (c *agentClient) readMessage() {
	_, message, err := c.Read(newContext(c.t))
	require.NoError(c.t, err)
	require.NoError(c.t, c.CheckMessage(string(message)))
}

// requireRetry reads until the next interruption, and then some tokens of the retry.
func (c *agentClient) requireRetry() {
	for count := c.InterruptionCount; c.InterruptionCount == count; {
		c.readMessage()
	}
	for range 10 {
		c.readMessage()
	}
}

func TestStreamingTaskFinishesDuringARollingDeploy(t *testing.T) {
	t.Parallel()
	for _, isIsolated := range []bool{false, true} {
		t.Run(fmt.Sprint("isolated=", isIsolated), func(t *testing.T) {
			t.Parallel()
			cluster := startAgentCluster(t, "")
			if isIsolated {
				cluster.runAdmin("isolate", agentRoom).requireSuccess()
			}
			client := cluster.startChain(1, 300)
			epoch := cluster.inspectRoom(agentRoom).Epoch
			deployed := make(chan error, 1)
			go func() { deployed <- cluster.DeployHosts(newContext(t), devcluster.Deployment{}) }()
			for client.ResultCount == 0 {
				client.readMessage()
			}
			require.NoError(t, <-deployed)
			require.Zero(t, client.InterruptionCount)
			require.Greater(t, cluster.inspectRoom(agentRoom).Epoch, epoch)
		})
	}
}

func TestStreamingTaskIsRetriedAfterADrainTimeoutACrashAndAnEviction(t *testing.T) {
	t.Parallel()
	cluster := startAgentCluster(t, "--task-drain-timeout 500ms")
	client := cluster.startChain(1, endlessTokenCount)

	require.NoError(t, cluster.RestartNode(newContext(t), cluster.inspectRoom(agentRoom).Owner, ""))
	client.requireRetry()

	owner := cluster.inspectRoom(agentRoom).Owner
	require.NoError(t, cluster.KillNode(owner))
	client.requireRetry()
	require.NoError(t, cluster.StartNode(newContext(t), owner, ""))

	owner = cluster.inspectRoom(agentRoom).Owner
	require.NoError(t, cluster.PauseNode(owner))
	client.requireRetry()
	require.NoError(t, cluster.ResumeNode(owner))
	for range 100 { // The evicted host's task emits again, until that host learns of its eviction.
		client.readMessage()
	}
}

func TestSecondSignalEndsTheWaitForTasks(t *testing.T) {
	t.Parallel()
	cluster := startAgentCluster(t, "--task-drain-timeout 1h")
	client := cluster.startChain(1, endlessTokenCount)
	owner := cluster.inspectRoom(agentRoom).Owner
	stopped := make(chan error, 1)
	go func() { stopped <- cluster.StopNode(newContext(t), owner) }()
	cluster.waitForNodeState(owner, "draining")
	require.Empty(t, stopped)
	waitUntil(t, func() error { // Signals within 100 ms count as one.
		if len(stopped) > 0 {
			return nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return fmt.Errorf("%s may still run: %w", owner, cluster.StopNode(ctx, owner))
	})
	client.requireRetry()
}
