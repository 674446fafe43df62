package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const panickingBinaryName = "roomd-panicking"

// canaryIDs are the IDs that a default cluster gives to the next two hosts.
var canaryIDs = []string{"host-3", "host-4"}

type panickingHandler struct{ roomd.Handler }

func (panickingHandler) OnFrame(roomd.Object, roomd.Socket, roomd.Frame) error { panic("a bad build") }

// newPanickingType returns a whiteboard that panics on every frame.
func newPanickingType() *roomd.Type {
	roomType := *whiteboard.Type
	roomType.New = func(room roomd.Object) (roomd.Handler, error) {
		board, err := whiteboard.Type.New(room)
		return panickingHandler{board}, err
	}
	return &roomType
}

// copyBuild returns a copy of the test binary that has the given base name and its own build ID.
func copyBuild(t *testing.T, name string) string {
	content, err := os.ReadFile(binaryPath)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), name)
	// A concurrent fork would inherit the open file, and the copy could then not be executed.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(t, os.WriteFile(path, append(content, name...), 0o700))
	return path
}

// startCanaryCluster starts the default cluster, and two canary hosts that run binary.
func startCanaryCluster(t *testing.T, binary string) *testCluster {
	cluster := startCluster(t, func(config *devcluster.Config) {
		config.ExtraArgs = func(node devcluster.Node) []string {
			if slices.Contains(canaryIDs, node.ID) {
				return []string{"--canary"}
			}
			return nil
		}
	})
	for range canaryIDs {
		_, err := cluster.AddNode(newContext(t), protocol.RoleHost, binary)
		require.NoError(t, err)
	}
	return cluster
}

// waitForCohort waits until the canary hosts own exactly the rooms of the load that are in cohort.
func (c *testCluster) waitForCohort(cohort protocol.Cohort) {
	c.t.Helper()
	for index := range loadRoomCount {
		room := getLoadRoom(index)
		waitUntil(c.t, func() error {
			if owner := c.inspectRoom(room).Owner; owner == "" || slices.Contains(canaryIDs, owner) != cohort.Contains(protocol.RoomID(room)) {
				return fmt.Errorf("%s is on host %q, and the cohort is %+v", room, owner, cohort)
			}
			return nil
		})
	}
}

func TestRolloutKeepsItsCohortThroughCrashesAndClosesNoSocket(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	nextBinary := copyBuild(t, "roomd")
	cluster := startCanaryCluster(t, nextBinary)
	load := startLoad(t, cluster.GetManifest())
	cluster.waitForCohort(protocol.Cohort{})
	cluster.runAdmin("rollout", "start").requireFailure("--percent or --prefix is required")

	cohort := protocol.Cohort{BasisPoints: 5000}
	require.Contains(t, cluster.runAdmin("rollout", "start", "--percent", "50").requireSuccess(), "runs 50% of the rooms")
	cluster.waitForCohort(cohort)
	require.NoError(t, cluster.KillNode(canaryIDs[0]))
	cluster.waitForCohort(cohort)
	require.NoError(t, cluster.KillNode(cluster.waitForActiveController()))
	cluster.waitForActiveController()
	require.NoError(t, cluster.RestartNode(newContext(t), "host-0", ""))
	cluster.waitForCohort(cohort)

	require.Contains(t, cluster.runAdmin("rollout", "abort").requireSuccess(), "Its hosts have no rooms")
	cluster.waitForCohort(protocol.Cohort{})
	cluster.runAdmin("rollout", "start", "--retry", "--prefix", getLoadRoom(1)).requireSuccess()
	cluster.waitForCohort(protocol.Cohort{Prefixes: []string{getLoadRoom(1)}})

	cluster.runAdmin("rollout", "finish").requireSuccess()
	require.NoError(t, cluster.StartNode(newContext(t), canaryIDs[0], ""))
	require.NoError(t, cluster.DeployHosts(newContext(t), devcluster.Deployment{Binary: nextBinary}))
	require.NotContains(t, cluster.runAdmin("rollout", "status").requireSuccess(), "canary")
	load.stopAndVerify()
}

func TestRolloutOfAPanickingBuildIsAborted(t *testing.T) {
	t.Parallel()
	cluster := startCanaryCluster(t, copyBuild(t, panickingBinaryName))
	manifest := cluster.GetManifest()
	load := startLoad(t, manifest)
	gatewayURL := manifest.ListGatewayURLs()[0]
	joinRoom(t, gatewayURL, "whiteboard/staff-0").putEntry("key", "before")
	cluster.runAdmin("rollout", "start", "--prefix", "whiteboard/staff-").requireSuccess()
	failRoom := func(room string) {
		client := joinRoom(t, gatewayURL, room)
		waitUntil(t, func() error {
			if owner := cluster.inspectRoom(room).Owner; !slices.Contains(canaryIDs, owner) {
				return fmt.Errorf("%s is on host %q; expected a canary", room, owner)
			}
			return nil
		})
		client.sendText("any frame")
		client.requireClose(websocket.StatusInternalError, "handler failed")
	}
	var status struct {
		Rollout struct {
			State string `json:"state"`
		} `json:"rollout"`
	}
	for range 5 {
		failRoom("whiteboard/staff-0")
	}
	time.Sleep(time.Second)
	cluster.queryAdmin(&status, "rollout", "status")
	require.Equal(t, "running", status.Rollout.State, "one room must not abort the rollout")

	survivor := joinRoom(t, gatewayURL, "whiteboard/staff-idle")
	for index := range 3 {
		failRoom(fmt.Sprint("whiteboard/staff-", index))
	}
	cluster.waitForStatus(func(status clusterStatus) bool {
		return status.hasProblem("was aborted, so stop its hosts: turns failed in 3 of") &&
			status.findNode(canaryIDs[0]).RoomCount+status.findNode(canaryIDs[1]).RoomCount == 0
	})
	require.Contains(t, cluster.runAdmin("status").requireSuccess(), "Problem: on build")
	survivor.putEntry("key", "after")
	require.Equal(t, 1, joinRoom(t, gatewayURL, "whiteboard/staff-0").snapshot.Version)
	waitUntil(t, func() error {
		page, err := getMonitoringPage(manifest.ListNodes(protocol.RoleController)[0], "/metrics")
		if err == nil && !strings.Contains(page, `roomd_controller_rollout_hosts{state="aborted"} 2`) {
			err = errors.New("the metrics do not show the abort")
		}
		return err
	})
	page, err := getMonitoringPage(manifest.ListNodes(protocol.RoleController)[0], "/")
	require.NoError(t, err)
	require.Contains(t, page, "<td>canary<td>2")
	load.stopAndVerify()
}
