package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKilledHostClosesNoSocket(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := startLoad(t, cluster.GetManifest())
	before := cluster.inspectRoom(getLoadRoom(0))
	require.NoError(t, cluster.KillNode(before.Owner))
	load.waitForProgress()
	require.Greater(t, cluster.inspectRoom(getLoadRoom(0)).Epoch, before.Epoch)
	require.NoError(t, cluster.StartNode(newContext(t), before.Owner, ""))
	load.stopAndVerify()
}

func TestHostPausedForTenSecondsClosesNoSocket(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := startLoad(t, cluster.GetManifest())
	paused := cluster.inspectRoom(getLoadRoom(0)).Owner
	require.NoError(t, cluster.PauseNode(paused))
	pauseEnd := time.After(10 * time.Second)
	load.waitForProgress()
	<-pauseEnd
	require.NoError(t, cluster.ResumeNode(paused))
	load.waitForProgress()

	// If the host kept its stale copy of the room, moving the room back exposes it.
	cluster.waitForNodeState(paused, "active")
	cluster.runAdmin("move", getLoadRoom(0), "--to", paused).requireSuccess()
	load.stopAndVerify()
}

func TestKilledStoreClosesNoSocket(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := startLoad(t, cluster.GetManifest())
	// The second round needs the first round's store for its quorum.
	for _, store := range []string{"store-0", "store-1"} {
		require.NoError(t, cluster.KillNode(store))
		load.waitForProgress()
		require.NoError(t, cluster.StartNode(newContext(t), store, ""))
		cluster.waitUntilHealthy()
	}
	require.NoError(t, cluster.KillNode(cluster.waitForLeader(cluster.inspectRoom(getLoadRoom(0)).Shard)))
	load.stopAndVerify()
}

func TestStandbyReplacesAKilledController(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := startLoad(t, cluster.GetManifest())
	killed := cluster.waitForActiveController()
	require.NoError(t, cluster.KillNode(killed))
	load.waitForProgress()
	require.NotEqual(t, killed, cluster.waitForActiveController())

	// Only an active controller can remove the host from the view.
	require.NoError(t, cluster.KillNode(cluster.inspectRoom(getLoadRoom(0)).Owner))
	load.waitForProgress()
	require.NoError(t, cluster.StartNode(newContext(t), killed, ""))
	load.stopAndVerify()
}

func TestEditsAndNewRoomsNeedNoController(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	load := startLoad(t, cluster.GetManifest())
	require.NoError(t, cluster.KillNode("controller-0"))
	require.NoError(t, cluster.KillNode("controller-1"))
	load.waitForProgress()
	joinRoom(t, load.gatewayURLs[0], "whiteboard/new").putEntry("key", "value")
	load.stopAndVerify()
}

func TestAcknowledgedEditsSurviveKillingEveryProcess(t *testing.T) {
	t.Parallel()
	for _, restartMethod := range []string{"manifest", "dev"} {
		t.Run("restart by "+restartMethod, func(t *testing.T) {
			fixture := newDevFixture(t)
			dev, manifest := fixture.startDev("--no-restart")
			load := startLoad(t, manifest)
			for _, node := range manifest.Nodes {
				require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
			}
			for _, node := range manifest.Nodes {
				dev.waitForOutput(`msg="node exited" node=` + node.ID)
			}
			dev.endWithSignal(syscall.SIGKILL)
			load.waitForDisconnection()

			if restartMethod == "dev" {
				fixture.startDev()
			} else {
				for _, node := range fixture.readManifest().Nodes {
					startProcess(t, node.LogFile, node.Args...)
				}
				waitUntilReady(t, manifest.Nodes...)
			}
			load.verifyRoomStates()
		})
	}
}
