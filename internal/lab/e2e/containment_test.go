package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestGoexitFailsOnlyItsEvent(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, waitTimeout)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	peer := dialRoom(t, gatewayURL, "faulty/room", nil)
	requireFailures := func() {
		sender := dialRoom(t, gatewayURL, "faulty/room", nil)
		sender.sendText("handler goexit")
		sender.requireClose(websocket.StatusInternalError, "")
		dialRoom(t, gatewayURL, "faulty/new-goexit", nil).requireClose(websocket.StatusInternalError, "")
		peer.requireEchoOf("alarm goexit")
		peer.requireEchoOf("task goexit")
		peer.requireEcho()
	}
	requireFailures()
	require.Empty(t, cluster.getIsolationStatus().IsolatedRooms)

	cluster.runAdmin("isolate", "faulty/room").requireSuccess()
	cluster.runAdmin("isolate", "faulty/new-goexit").requireSuccess()
	cluster.waitForView()
	requireFailures()
	require.Zero(t, cluster.countHostRestarts())
	require.Zero(t, cluster.countHostLogs(timeoutLogMessage))
}

func TestFaultOutsideTurnsAndTasksEndsOneHost(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	t.Run("timer", func(t *testing.T) {
		t.Parallel()
		checkFaultyRoom(t, "handler", "timer", "panic: in a timer")
	})
	t.Run("OnDiscard", func(t *testing.T) {
		t.Parallel()
		checkFaultyRoom(t, "discard", "exit", "exit status 3")
	})
}

func TestExitOnAnotherGoroutineIsolatesItsRoom(t *testing.T) {
	skipUnlessExitStatusIsKept(t)
	t.Parallel()
	cluster := startFaultyCluster(t, waitTimeout)
	dialRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "faulty/room", nil).sendText("alarm late-exit")
	waitUntil(t, func() error {
		if cluster.countHostRestarts() == 0 {
			return errors.New("no host has restarted")
		}
		return nil
	})
	require.NotEmpty(t, cluster.findIsolatedRoom("faulty/room").Cause, "the room is not isolated")
}

// skipUnlessExitStatusIsKept skips on a system where the monitor races with the host's parent for the exit status.
func skipUnlessExitStatusIsKept(t *testing.T) {
	release, _ := os.ReadFile("/proc/sys/kernel/osrelease")
	var major, minor int
	if _, err := fmt.Sscanf(string(release), "%d.%d", &major, &minor); err != nil || major*100+minor < 615 {
		t.Skip("the exit status of a reaped process needs Linux 6.15")
	}
}

// A host whose command line has slowMainFlag needs slowMainDuration to reach roomd.Main, and so do its child processes.
const (
	slowMainFlag     = "--turn-timeout=1001ms"
	slowMainDuration = 3 * time.Second
)

// The monitor of a host whose command line has slowMonitorFlag needs slowMonitorDuration to reach roomd.Main.
const (
	slowMonitorFlag     = "--turn-timeout=60001ms"
	slowMonitorDuration = 2 * time.Second
)

func init() {
	if slices.Contains(os.Args, slowMonitorFlag) && os.Getenv("_ROOMD_CHILD") == "roomd-monitor" {
		time.Sleep(slowMonitorDuration)
	}
	if slices.Contains(os.Args, slowMainFlag) {
		time.Sleep(slowMainDuration)
	}
}

func TestSlowMainDoesNotTimeOutAnIsolatedRoom(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithIsolatedRoom(t, slowMainFlag)
	dialRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "faulty/room", nil).requireEcho()
	require.Zero(t, cluster.countHostLogs(timeoutLogMessage))
}

func TestCrashRightAfterTheJoinEndsOneHostIfTheMonitorStartsSlowly(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, waitTimeout)
	manifest, address := cluster.GetManifest(), devcluster.GetAddress(reservePorts(t), protocol.RoleHost, 0)
	gatewayURL := manifest.ListGatewayURLs()[0]
	client := dialRoom(t, gatewayURL, "faulty/room", nil)
	client.requireEcho()
	host := startProcess(t, filepath.Join(t.TempDir(), "host.log"), linkBinary(t, faultyBinaryName), "host", slowMonitorFlag,
		"--id=late", "--listen", address, "--controllers", strings.Join(manifest.ListControllerAddresses(), ","))
	cluster.waitForStatus(func(status clusterStatus) bool { return status.findNode("late").State == "active" })
	cluster.runAdmin("move", "faulty/room", "--to=late").requireSuccess()
	client.sendText("handler exit")
	require.EqualError(t, host.Wait(), "exit status 3")

	go retryFrame(t.Context(), gatewayURL+"/rooms/faulty/room", "handler exit")
	waitUntil(t, func() error {
		if entry := cluster.findIsolatedRoom("faulty/room"); !entry.IsConfirmed {
			return fmt.Errorf("the room's entry is %+v", entry)
		}
		return nil
	})
	for _, node := range manifest.ListNodes(protocol.RoleHost) {
		require.Zero(t, cluster.countHostLogs(fmt.Sprintf("node=%s fault=", node.ID)), "%s ran the frame in its own process", node.ID)
	}
}

func TestIsolatedRoomIgnoresLaterEditsOfTheConfigFile(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "roomd.yaml")
	require.NoError(t, os.WriteFile(path, []byte("host: {idle-timeout: 1m}"), 0o600))
	cluster := startClusterWithIsolatedRoom(t, "--config "+path)
	require.NoError(t, os.WriteFile(path, []byte("gateway: {unknown-key: 1}"), 0o600))
	dialRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "faulty/room", nil).requireEcho()
}

// startClusterWithIsolatedRoom isolates "faulty/room", which has no process yet.
func startClusterWithIsolatedRoom(t *testing.T, hostFlags string) *testCluster {
	cluster := startCluster(t, func(config *devcluster.Config) {
		config.Binary, config.HostCount = linkBinary(t, faultyBinaryName), 1
	}, withFlags(flagsByRole{protocol.RoleHost: hostFlags}))
	cluster.runAdmin("isolate", "faulty/room").requireSuccess()
	cluster.waitForView()
	return cluster
}
