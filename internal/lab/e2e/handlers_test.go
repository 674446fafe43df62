package e2e

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/wsdial"
)

var (
	faultRetryDuration = flag.Duration("fault-retry-duration", 0, "least time for which the client of a faulty room retries")
	testsAllFaults     = flag.Bool("all-faults", false, "test every fault of a room in every location, not one location each")
	usesDefaultLimits  = flag.Bool("default-limits", false, "give the hosts of faulty rooms the default limits; the fault \"memory\" then needs a cgroup of 2 GiB")
)

func startFaultyCluster(t *testing.T, timeout time.Duration) *testCluster {
	var hostFlags string
	if !*usesDefaultLimits {
		hostFlags = fmt.Sprintf("--turn-timeout %v --task-compute-timeout %[1]v --max-memory-bytes 512MiB --max-isolated-memory-bytes 384MiB", timeout)
	}
	return startCluster(t, func(config *devcluster.Config) {
		config.Binary, config.RestartOnExit = linkBinary(t, faultyBinaryName), true
	}, withFlags(flagsByRole{protocol.RoleHost: hostFlags}))
}

func TestFaultyRoomHarmsOnlyItself(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	enableParallelIfCPUsSuffice(t)
	locations := []string{"handler", "alarm", "new", "task"}
	for faultIndex, fault := range []struct{ name, causePattern string }{
		{"hang", "exceeded the (turn|compute) timeout"},
		{"overflow", "stack overflow in e2e.recurseForever"},
		{"exit", "exit status 3"},
		{"memory", "exceeded the memory limit"},
		{"panic", "panic: after the turn"},
	} {
		for locationIndex, location := range locations {
			if *testsAllFaults || locationIndex == faultIndex%len(locations) {
				t.Run(fault.name+"/"+location, func(t *testing.T) {
					enableParallelIfCPUsSuffice(t)
					checkFaultyRoom(t, location, fault.name, fault.causePattern)
				})
			}
		}
	}
}

func checkFaultyRoom(t *testing.T, location, fault, causePattern string) {
	const minFaultCount = 4
	timeout := waitTimeout // On a slow machine, a short one would end the other faults first.
	if fault == "hang" {
		timeout = 2 * time.Second
	}
	cluster := startFaultyCluster(t, timeout)
	load := startLoad(t, cluster.GetManifest())
	room := "faulty/" + location + "-" + fault
	peerRoom := room
	if location == "new" {
		peerRoom = "faulty/other"
	}
	peer := dialRoom(t, load.gatewayURLs[1], peerRoom, nil)
	peer.requireEcho()
	requirePeerEcho := peer.answerPingsUntilEcho()

	retrying, stopRetrying := context.WithCancel(t.Context())
	defer stopRetrying()
	go retryFrame(retrying, load.gatewayURLs[0]+"/rooms/"+room, location+" "+fault)
	time.Sleep(*faultRetryDuration)
	waitUntil(t, func() error {
		if entry := cluster.findIsolatedRoom(room); !entry.IsConfirmed || cluster.countHostRestarts() == 0 {
			return fmt.Errorf("the room's entry is %+v after %d restarts", entry, cluster.countHostRestarts())
		}
		return nil
	})
	expectedFaultCount := max(cluster.countHostLogs(faultLogMessage)+2, minFaultCount)
	waitUntil(t, func() error {
		if count := cluster.countHostLogs(faultLogMessage); count < expectedFaultCount {
			return fmt.Errorf("the fault occurred %d times, expected %d", count, expectedFaultCount)
		}
		return nil
	})
	stopRetrying()

	require.Regexp(t, causePattern, cluster.findIsolatedRoom(room).Cause)
	require.Regexp(t, room+` +confirmed .*`+causePattern, cluster.runAdmin("status").requireSuccess())
	load.stopAndVerify()
	t.Logf("the fault occurred %d times", cluster.countHostLogs(faultLogMessage))
	require.Equal(t, 1, cluster.countHostRestarts())
	requirePeerEcho()
}

// retryFrame sends text on one new socket after another, until ctx ends.
func retryFrame(ctx context.Context, url, text string) {
	for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
		if conn, _, err := wsdial.Dial(ctx, url, nil); err == nil { //nolint:bodyclose // Dial closes it.
			_ = conn.Write(ctx, websocket.MessageText, []byte(text))
			_, _, _ = conn.Read(ctx)
			_ = conn.CloseNow()
		}
	}
}

func TestCrashingFrameFailsOnlyItsSenderUntilTheRoomIsReleased(t *testing.T) {
	enableParallelIfCPUsSuffice(t)
	cluster := startFaultyCluster(t, waitTimeout)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	peer := dialRoom(t, cluster.GetManifest().ListGatewayURLs()[1], "faulty/room", nil)
	peer.requireEcho()
	sendOverflow := func() {
		sendOverflowUntilFailed(t, gatewayURL)
		peer.requireEcho()
	}
	cluster.runAdmin("isolate", "faulty/room").requireSuccess()
	cluster.waitForView()
	sendOverflow()
	cluster.runAdmin("move", "faulty/room").requireSuccess()
	sendOverflow()
	require.Zero(t, cluster.countHostRestarts())

	require.Contains(t, cluster.runAdmin("release", "faulty/room").requireSuccess(), "Released")
	require.Empty(t, cluster.getIsolationStatus().IsolatedRooms)
	cluster.waitForView()
	sendOverflow()
	waitUntil(t, func() error {
		page, err := getMonitoringPage(cluster.GetManifest().ListNodes(protocol.RoleController)[0], "/metrics")
		if err == nil && (cluster.countHostRestarts() != 1 || !strings.Contains(page, `roomd_controller_isolated_rooms{state="confirmed"} 1`)) {
			return fmt.Errorf("expected a confirmed room and one restart, not %d", cluster.countHostRestarts())
		}
		return err
	})
}

// sendOverflowUntilFailed retries as an SDK does, because the socket can reach the handoff deadline.
func sendOverflowUntilFailed(t *testing.T, gatewayURL string) {
	waitUntil(t, func() error {
		sender := dialRoom(t, gatewayURL, "faulty/room", nil)
		sender.sendText("handler overflow")
		_, _, err := sender.Read(newContext(t))
		if websocket.CloseStatus(err) == websocket.StatusTryAgainLater {
			return err
		}
		require.Equal(t, websocket.StatusInternalError, websocket.CloseStatus(err), err)
		return nil
	})
}

func TestSuspectsOfAKilledHostLoseNoFrame(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, waitTimeout)
	var clients []*whiteboardClient
	for index := range 12 {
		client := dialRoom(t, cluster.GetManifest().ListGatewayURLs()[0], fmt.Sprint("faulty/", index), nil)
		client.requireEchoOf("task block")
		clients = append(clients, client)
	}
	require.NoError(t, cluster.KillNode(cluster.inspectRoom("faulty/0").Owner))
	for _, client := range clients {
		client.requireEcho()
	}
	entry := cluster.findIsolatedRoom("faulty/0")
	require.Contains(t, entry.Cause, "exited or was killed")
	require.False(t, entry.IsConfirmed)
}

func TestEvictionOfAPausedHostIsolatesNoRoom(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, waitTimeout)
	client := dialRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "faulty/healthy", nil)
	client.requireEchoOf("task block")
	waitUntil(t, func() error {
		if cluster.countHostLogs(faultLogMessage) == 0 {
			return errors.New("the task has not started")
		}
		return nil
	})
	owner := cluster.inspectRoom("faulty/healthy").Owner
	require.NoError(t, cluster.PauseNode(owner))
	client.requireEcho()
	require.NoError(t, cluster.ResumeNode(owner))
	require.Empty(t, cluster.getIsolationStatus().IsolatedRooms)
}

// Every process of a PID namespace ends with its first, as in a container.
func TestHostAsFirstProcessOfAContainerReportsEvidenceAndDrains(t *testing.T) {
	t.Parallel()
	unshare := []string{"unshare", "--user", "--map-root-user", "--pid", "--mount-proc", "--kill-child"}
	if err := exec.Command(unshare[0], append(unshare[1:], "true")...).Run(); err != nil {
		t.Skip("PID namespaces are not available:", err)
	}
	cluster := startFaultyCluster(t, waitTimeout)
	manifest, address := cluster.GetManifest(), devcluster.GetAddress(reservePorts(t), protocol.RoleHost, 0)
	client := dialRoom(t, manifest.ListGatewayURLs()[0], "faulty/room", nil)
	client.requireEcho()
	startOwner := func() *backgroundProcess {
		container := startProcess(t, filepath.Join(t.TempDir(), "host.log"), append(unshare, linkBinary(t, faultyBinaryName), "host",
			"--id=container", "--listen", address, "--controllers", strings.Join(manifest.ListControllerAddresses(), ","))...)
		cluster.waitForStatus(func(status clusterStatus) bool { return status.findNode("container").State == "active" })
		cluster.runAdmin("move", "faulty/room", "--to=container").requireSuccess()
		return container
	}
	container := startOwner()
	children, err := (&process.Process{Pid: int32(container.Process.Pid)}).Children()
	require.NoError(t, err)
	require.NoError(t, children[0].Terminate())
	require.NoError(t, container.Wait())
	client.requireEcho()

	container = startOwner()
	client.sendText("handler exit")
	require.EqualError(t, container.Wait(), "exit status 3")
	client.requireClose(websocket.StatusInternalError, "")
	require.Equal(t, cluster.countHostLogs(faultLogMessage), cluster.countHostLogs("process=roomd-sandbox fault="), "another host ran the frame in its own process")
}

func (c *testCluster) getIsolationStatus() (status admin.Status) {
	c.queryAdmin(&status, "status")
	return status
}

// findIsolatedRoom returns the zero value if room is not isolated.
func (c *testCluster) findIsolatedRoom(room string) admin.IsolatedRoom {
	for _, entry := range c.getIsolationStatus().IsolatedRooms {
		if string(entry.Room) == room {
			return entry
		}
	}
	return admin.IsolatedRoom{}
}

func (c *testCluster) countHostRestarts() int {
	return c.countHostLogs("msg=started") - len(c.GetManifest().ListNodes(protocol.RoleHost))
}

func (c *testCluster) countHostLogs(message string) (count int) {
	for _, host := range c.GetManifest().ListNodes(protocol.RoleHost) {
		log, err := os.ReadFile(host.LogFile)
		require.NoError(c.t, err)
		count += strings.Count(string(log), message)
	}
	return count
}
