package e2e

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const timeoutLogMessage = "a turn timed out"

// startSingleHostCluster returns a client of the room "tree/room", whose turn timeout is a second.
func startSingleHostCluster(t *testing.T, isIsolated bool) (*testCluster, *whiteboardClient) {
	cluster := startMigratingCluster(t, time.Second, func(config *devcluster.Config) { config.HostCount = 1 })
	if isIsolated {
		cluster.runAdmin("isolate", "tree/room").requireSuccess()
		view := cluster.getIsolationStatus().View
		waitUntil(t, func() error {
			if slices.ContainsFunc(cluster.getIsolationStatus().Nodes, func(node admin.NodeStatus) bool { return node.View < view }) {
				return fmt.Errorf("a node does not have view %d", view)
			}
			return nil
		})
	}
	client := dialRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "tree/room", nil)
	client.requireEcho()
	return cluster, client
}

// findComputingProcess returns the ID of the process in which a turn has begun to compute.
func (c *testCluster) findComputingProcess() int {
	c.waitForHostLogs(computeLogMessage, 1)
	log, err := os.ReadFile(c.GetManifest().ListNodes(protocol.RoleHost)[0].LogFile)
	require.NoError(c.t, err)
	pid, err := strconv.Atoi(string(regexp.MustCompile(computeLogMessage + `.* pid=(\d+)`).FindSubmatch(log)[1]))
	require.NoError(c.t, err)
	return pid
}

// The process runs for 10 ms after each stop, as under a CPU quota, for three times the turn timeout.
func TestStarvedOrPausedProcessIsNoEvidenceAgainstARoom(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for name, test := range map[string]struct {
		isIsolated   bool
		stopDuration time.Duration
	}{
		"starved host":  {stopDuration: 90 * time.Millisecond},
		"starved child": {isIsolated: true, stopDuration: 90 * time.Millisecond},
		"paused child":  {isIsolated: true, stopDuration: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if test.isIsolated && runtime.GOOS != "linux" {
				t.Skip("only Linux shows the states of another process's threads")
			}
			cluster, client := startSingleHostCluster(t, test.isIsolated)
			const frame = "compute 500"
			client.sendText(frame)
			pid := cluster.findComputingProcess()
			for end := time.Now().Add(3 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
				require.NoError(t, syscall.Kill(pid, syscall.SIGSTOP))
				time.Sleep(test.stopDuration)
				require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
			}
			_, echo, err := client.Read(newContext(t))
			require.NoError(t, err)
			require.Equal(t, frame, string(echo))
			require.Zero(t, cluster.countHostLogs(timeoutLogMessage))
			require.Equal(t, test.isIsolated, cluster.findIsolatedRoom("tree/room").IsConfirmed)
		})
	}
}

func TestTurnThatComputesOrBlocksTooLongTimesOut(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	for _, frame := range []string{"compute 600000", "block"} {
		t.Run(frame, func(t *testing.T) {
			t.Parallel()
			cluster, client := startSingleHostCluster(t, false)
			for index, location := range []string{"host", "child process"} {
				startTime := time.Now()
				client.sendText(frame)
				cluster.waitForHostLogs(timeoutLogMessage, index+1)
				t.Logf("the turn in the %s timed out after %v", location, time.Since(startTime))
				_, _, err := client.Read(newContext(t))
				require.Contains(t, []websocket.StatusCode{websocket.StatusInternalError, websocket.StatusTryAgainLater}, websocket.CloseStatus(err), err)
				client = dialRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "tree/room", nil)
				client.requireEcho()
			}
		})
	}
}
