package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// slowRateFlag makes the copy of a room from fillLargeTree last three seconds.
const slowRateFlag = "--max-rate=1MB"

func newBackupPath(t *testing.T) string { return filepath.Join(t.TempDir(), "rooms.backup") }

func (c *testCluster) startAdmin(args ...string) *backgroundProcess {
	args = append(append([]string{binaryPath}, args...), "--data-dir", c.dataDirectory)
	return startProcess(c.t, filepath.Join(c.t.TempDir(), "admin.log"), args...)
}

// fillLargeTree writes 3 MB, which a backup splits into many parts.
func (c *testCluster) fillLargeTree(name, character string) treeNode {
	node := treeNode{Values: map[string]string{}}
	for index := range 30 {
		key := fmt.Sprintf("%02d", index)
		node.Values[key] = strings.Repeat(character, 100_000)
		waitUntil(c.t, func() error {
			_, err := c.tryTreeRequest(http.MethodPut, name+"?key="+key, node.Values[key])
			return err
		})
	}
	return node
}

// requireLargeTree keeps megabytes out of the failure message.
func (c *testCluster) requireLargeTree(name string, expected treeNode) {
	c.t.Helper()
	actual := c.getTree(name)
	require.Equal(c.t, len(expected.Values), len(actual.Values))
	for key, value := range expected.Values {
		require.True(c.t, value == actual.Values[key], "key %q has %.10q; expected %.10q", key, actual.Values[key], value)
	}
}

func TestBackupUnderLoadRestoresIntoAnotherShardCount(t *testing.T) {
	t.Parallel()
	source, path := startCluster(t), newBackupPath(t)
	load := startLoad(t, source.GetManifest())
	load.mutex.Lock()
	var acknowledgedCounts []int
	for _, room := range load.rooms {
		acknowledgedCounts = append(acknowledgedCounts, len(room.edits))
	}
	load.mutex.Unlock()
	require.Contains(t, source.runAdmin("backup", path, "--max-rate=10KB").requireSuccess(), fmt.Sprint(loadRoomCount, " rooms"))
	source.runAdmin("move", getLoadRoom(0)).requireSuccess()
	load.stopAndVerify()
	lastEpoch := source.inspectRoom(getLoadRoom(0)).Epoch
	source.Stop()

	target := startCluster(t, func(config *devcluster.Config) { config.ShardCount = testShardCount + 3 })
	target.runAdmin("restore", path).requireSuccess()
	load.gatewayURLs = target.GetManifest().ListGatewayURLs()
	for index, room := range load.rooms { // each room must be a prefix of its history
		snapshot := joinRoom(t, load.gatewayURLs[0], room.id).snapshot
		require.GreaterOrEqual(t, snapshot.Version, acknowledgedCounts[index])
		require.Greater(t, snapshot.Epoch, lastEpoch)
		room.edits = room.edits[:snapshot.Version]
	}
	load.verifyRoomStates()
}

func TestExportIsOneSnapshotWhileTheRoomChanges(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t, withFlags(flagsByRole{protocol.RoleStore: "--checkpoint-bytes 1MiB"}))
	for _, killsLeader := range []bool{false, true} {
		name := fmt.Sprint("large-", killsLeader)
		expected := cluster.fillLargeTree(name, "a")
		startTime := time.Now()
		export, path := cluster.startPausedExport("export", "tree/"+name)
		leader := cluster.findConnectedStore(export)
		changed := cluster.fillLargeTree(name, "b")
		if killsLeader {
			require.NoError(t, cluster.KillNode(leader))
		}
		// An export also begins again if its store no longer leads the shard, or has dropped its silent link.
		const bulkLinkTimeout = 5 * time.Second
		mayRestart := cluster.waitForLeader(cluster.inspectRoom("tree/"+name).Shard) != leader || time.Since(startTime) > bulkLinkTimeout
		require.Zero(t, export.endWithSignal(syscall.SIGCONT))

		// A file keeps the parts of a snapshot that was lost, so only an export that began again has more values than the room.
		valueCount := int(measureDirectory(t, filepath.Dir(path))) / len(expected.Values["00"])
		hasRestarted := valueCount > len(expected.Values)
		if killsLeader || !mayRestart {
			require.Equal(t, killsLeader, hasRestarted, "the file has %d values", valueCount)
		}
		if hasRestarted {
			expected = changed
		}
		cluster.runAdmin("import", "tree/copy-"+name, path).requireSuccess()
		cluster.requireLargeTree("copy-"+name, expected)
	}
}

func TestRestoreAdvancesEpochsAndEndsStreamsAndSessions(t *testing.T) {
	t.Parallel()
	cluster, path := startTreeCluster(t), newBackupPath(t)
	gateways := cluster.GetManifest().ListGatewayURLs()
	editor := joinRoom(t, gateways[0], "whiteboard/demo")
	editor.putEntry("key", "saved")
	session, welcome := cluster.openSession("tree/session")
	cluster.runAdmin("backup", path).requireSuccess()
	editor.putEntry("later", "lost")
	cluster.runAdmin("move", "whiteboard/demo").requireSuccess()
	viewer := joinRoom(t, gateways[1], "whiteboard/demo")
	load := startLoad(t, cluster.GetManifest()) // its rooms are not in the backup

	cluster.runAdmin("restore", path).requireFailure("skipped 2 rooms that the cluster already has")
	editor.putEntry("key", "still served")

	cluster.runAdmin("restore", path, "--overwrite").requireSuccess()
	for _, client := range []*whiteboardClient{editor, viewer, session} {
		client.requireClose(websocket.StatusTryAgainLater, "")
	}
	snapshot := joinRoom(t, gateways[1], "whiteboard/demo").snapshot
	require.Equal(t, map[string]string{"key": "saved"}, snapshot.Entries)
	require.Greater(t, snapshot.Epoch, viewer.snapshot.Epoch)
	_, welcome = cluster.openSession("tree/session?roomd_session=" + welcome.Session)
	require.False(t, welcome.IsResumed)
	load.stopAndVerify()
}

func TestRestoredRoomsRunAlarmsAndCloseEventsWithoutAClient(t *testing.T) {
	t.Parallel()
	source, target, path := startTreeCluster(t), startTreeCluster(t), newBackupPath(t)
	client, _ := source.openSession("tree/socket?record_close")
	source.sendTreeRequest(http.MethodPost, fmt.Sprint("due?alarm=", time.Now().Add(3*time.Second).UnixMilli()), "")
	source.runAdmin("backup", path).requireSuccess()
	require.NoError(t, client.CloseNow())

	for _, cluster := range []*testCluster{source, target} { // the socket's gateway is alive only in the source
		cluster.runAdmin("restore", path, "--overwrite").requireSuccess()
		for _, room := range []string{"tree/due", "tree/socket"} {
			waitUntil(t, func() error {
				if cluster.inspectRoom(room).Owner == "" {
					return fmt.Errorf("%s has not been activated", room)
				}
				return nil
			})
		}
		cluster.waitForAlarm("due")
		require.Equal(t, map[string]string{"close": "1006"}, cluster.getTree("socket").Values)
	}
}

func TestKilledImportServesNothingUntilItIsRepeated(t *testing.T) {
	t.Parallel()
	cluster, path := startTreeCluster(t), newBackupPath(t)
	expected := cluster.fillLargeTree("large", "a")
	cluster.runAdmin("export", "tree/large", path).requireSuccess()
	cluster.sendTreeRequest(http.MethodPut, "copy?key=stale", "value")

	interrupted := cluster.startAdmin("import", "tree/copy", path, "--overwrite", "--max-rate=1KB")
	cluster.waitUntilRestoring("tree/copy")
	interrupted.endWithSignal(syscall.SIGKILL)
	_, err := cluster.tryTreeRequest(http.MethodGet, "copy", "")
	require.ErrorContains(t, err, "no reachable owner")
	cluster.runAdmin("export", "tree/copy", newBackupPath(t), "--timeout=2s").requireFailure("has not finished")
	cluster.runAdmin("backup", newBackupPath(t)).requireFailure(`has not finished: ["tree/copy"]`)

	cluster.runAdmin("import", "tree/copy", path).requireSuccess()
	cluster.requireLargeTree("copy", expected)

	terminated := cluster.startAdmin("import", "tree/copy", path, "--overwrite", slowRateFlag)
	cluster.waitUntilRestoring("tree/copy")
	terminated.endWithSignal(syscall.SIGTERM) // it finishes the room first
	cluster.requireLargeTree("copy", expected)
}

func TestAbortOfAKilledImportReturnsThePreviousContent(t *testing.T) {
	t.Parallel()
	cluster, path := startTreeCluster(t), newBackupPath(t)
	cluster.fillLargeTree("large", "a")
	cluster.runAdmin("export", "tree/large", path).requireSuccess()
	expected := cluster.fillLargeTree("large", "b")

	interrupted := cluster.startAdmin("import", "tree/large", path, "--overwrite", "--max-rate=1KB")
	cluster.waitUntilRestoring("tree/large")
	_, err := cluster.tryTreeRequest(http.MethodGet, "large", "") // the import overwrites the first keys meanwhile
	require.ErrorContains(t, err, "no reachable owner")
	interrupted.endWithSignal(syscall.SIGKILL)

	require.Contains(t, cluster.runAdmin("import", "tree/large", path, "--abort").requireSuccess(), "Made 1 room available")
	cluster.requireLargeTree("large", expected)
}

func (c *testCluster) waitUntilRestoring(room string) {
	waitUntil(c.t, func() error {
		if output := c.runAdmin("inspect", room).requireSuccess(); !strings.Contains(output, "restoring") {
			return fmt.Errorf("%s is not being restored:\n%s", room, output)
		}
		return nil
	})
}

func TestBackupCommandsRefuseBadInputWithoutAChange(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t), newBackupPath(t)
	client := joinRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "whiteboard/demo")
	joinRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "whiteboard/other")
	cluster.runAdmin("export", "missing", path).requireFailure(`room "whiteboard/missing" does not exist`)
	require.NoFileExists(t, path)
	cluster.runAdmin("export", "demo", path).requireSuccess()
	cluster.runAdmin("import", "demo", path).requireFailure("exists; pass --overwrite")
	cluster.runAdmin("import", "chat/demo", path).requireFailure(`whose type is not "chat"`)
	cluster.runAdmin("backup", path).requireFailure("exists; pass --overwrite")
	cluster.runAdmin("backup", filepath.Dir(path), "--overwrite").requireFailure("not a regular file")
	cluster.runAdmin("backup", path, "--overwrite").requireSuccess()
	require.Contains(t, runCommand(t, "check-backup", path).requireSuccess(), "2 rooms")
	cluster.runAdmin("import", "missing", path).requireFailure("does not have room")
	cluster.runAdmin("import", "other", path, "--overwrite").requireSuccess()

	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-1))
	cluster.runAdmin("restore", path, "--overwrite").requireFailure("truncated")
	cluster.runAdmin("import", "demo", path, "--overwrite").requireFailure("truncated")
	client.putEntry("key", "value")
	require.Equal(t, client.snapshot.Epoch, cluster.inspectRoom("demo").Epoch)
}

// Each testdata/*.backup is a backup of a data directory fixture. Never replace one.
func TestEarlierBackupsRestoreWithAllContent(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/*.backup")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		path, err := filepath.Abs(path)
		require.NoError(t, err)
		cluster := startTreeCluster(t)
		cluster.runAdmin("restore", path).requireSuccess()
		require.Contains(t, cluster.runAdmin("restore", path).requireSuccess(), "Restored 0 rooms. Skipped 7 rooms")
		cluster.verifyFixtureRooms()
	}
}
