package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/env/faultfile"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// enableDiskFaults also makes checkpoints frequent, so that the stores have tables.
func enableDiskFaults(config *devcluster.Config) {
	config.ExtraArgs = func(node devcluster.Node) []string {
		if node.Role != protocol.RoleStore {
			return nil
		}
		return []string{"--checkpoint-interval", "500ms", "--" + faultfile.Flag, node.DataDirectory + ".faults"}
	}
}

func (c *testCluster) setDiskFaults(settings faultfile.Settings, stores ...string) {
	for _, store := range stores {
		require.NoError(c.t, faultfile.Write(filepath.Join(c.dataDirectory, store+".faults"), settings))
	}
}

func (c *testCluster) waitForLog(id, expected string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		content, err := os.ReadFile(filepath.Join(c.dataDirectory, "logs", id+".log"))
		if err == nil && !bytes.Contains(content, []byte(expected)) {
			err = fmt.Errorf("the log of %s lacks %q", id, expected)
		}
		return err
	})
}

// restartWithDiskChange calls change with the data directory of store while that is down.
func (c *testCluster) restartWithDiskChange(store string, change func(directory string)) {
	c.t.Helper()
	require.NoError(c.t, c.KillNode(store))
	change(filepath.Join(c.dataDirectory, store))
	require.NoError(c.t, c.StartNode(newContext(c.t), store, ""))
}

// verifyWithoutStore1 makes every quorum depend on store-0.
func (c *testCluster) verifyWithoutStore1(load *editLoad) {
	c.t.Helper()
	c.waitForLeadership("store-0")
	c.waitUntilHealthy()
	require.NoError(c.t, c.KillNode("store-1"))
	load.waitForProgress()
	// The host's rooms are then loaded from the stores.
	require.NoError(c.t, c.KillNode(c.inspectRoom(getLoadRoom(0)).Owner))
	load.stopAndVerify()
}

func (c *testCluster) waitForLeadership(store string) {
	c.t.Helper()
	c.waitForStatus(func(status clusterStatus) bool { return status.findNode(store).LeaderCount > 0 })
}

func waitForFiles(t *testing.T, pattern string) (paths []string) {
	t.Helper()
	waitUntil(t, func() (err error) {
		if paths, err = filepath.Glob(pattern); err == nil && len(paths) == 0 {
			err = fmt.Errorf("no file matches %s", pattern)
		}
		return err
	})
	return paths
}

func TestStoreWithAnEmptyDiskIsRepairedUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDiskFaults)
	load := startLoad(t, cluster.GetManifest())
	cluster.waitUntilHealthy()
	cluster.restartWithDiskChange("store-0", func(directory string) { require.NoError(t, os.RemoveAll(directory)) })
	cluster.verifyWithoutStore1(load)
}

func TestStoreWithAnOldDiskCatchesUpUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDiskFaults)
	load := startLoad(t, cluster.GetManifest())
	cluster.waitUntilHealthy()
	backup := filepath.Join(t.TempDir(), "backup")
	cluster.restartWithDiskChange("store-0", func(directory string) { require.NoError(t, os.CopyFS(backup, os.DirFS(directory))) })
	cluster.waitForLeadership("store-0")
	load.waitForProgress()
	cluster.restartWithDiskChange("store-0", func(directory string) {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(backup, directory))
	})
	cluster.verifyWithoutStore1(load)
}

func TestTwoIntactDisksServeAfterRestarts(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("a restart leaves no evidence without /dev/shm")
	}
	cluster := startCluster(t)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	requireService := func() {
		waitUntilReady(t, cluster.GetManifest().ListNodes(protocol.RoleStore)[:2]...)
		joinRoom(t, gatewayURL, "whiteboard/a").putEntry("key", "value")
	}
	cluster.waitUntilHealthy()
	require.NoError(t, cluster.KillNode("store-2"))
	cluster.waitForNodeState("store-2", "down")
	require.NoError(t, cluster.RestartNode(newContext(t), "store-0", ""))
	requireService()

	for _, store := range []string{"store-0", "store-1"} {
		require.NoError(t, cluster.KillNode(store))
		require.NoError(t, cluster.StartNode(newContext(t), store, ""))
		requireService()
	}
}

func TestStoreWithFlippedBitsIsRepairedUnderLoad(t *testing.T) {
	t.Parallel()
	for name, pattern := range map[string]string{"log": "raft-log/*", "tables": "room-state/*.sst", "manifest": "room-state/MANIFEST-*"} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, enableDiskFaults)
			load := startLoad(t, cluster.GetManifest())
			cluster.waitUntilHealthy()
			pattern := filepath.Join(cluster.dataDirectory, "store-0", pattern)
			waitForFiles(t, pattern)
			cluster.restartWithDiskChange("store-0", func(string) {
				for _, path := range waitForFiles(t, pattern) {
					content, err := os.ReadFile(path)
					require.NoError(t, err)
					if size := len(bytes.TrimRight(content, "\x00")); size > 0 {
						content[size/3] ^= 1
						require.NoError(t, os.WriteFile(path, content, 0o600))
					}
				}
			})
			if name == "tables" {
				cluster.waitForLog("store-0", "the room database is corrupt")
			}
			cluster.verifyWithoutStore1(load)
		})
	}
}

func TestStoreWithUnreadableTablesIsRepairedUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDiskFaults)
	load := startLoad(t, cluster.GetManifest())
	cluster.waitUntilHealthy()
	cluster.setDiskFaults(faultfile.Settings{UnreadableSuffix: ".sst"}, "store-0")
	cluster.waitForLog("store-0", "the room database is corrupt")
	// An earlier status would pass for that of the repaired store.
	cluster.waitForStatus(func(status clusterStatus) bool { return len(status.Problems) > 0 })
	cluster.setDiskFaults(faultfile.Settings{}, "store-0")
	cluster.verifyWithoutStore1(load)
}

func TestLeaderWithAStalledDiskStepsDown(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startCluster(t, enableDiskFaults)
	load := startLoad(t, cluster.GetManifest())
	cluster.waitForLeadership("store-0")
	cluster.setDiskFaults(faultfile.Settings{SyncDelay: 2 * waitTimeout}, "store-0")
	cluster.waitForStatus(func(status clusterStatus) bool {
		return !slices.ContainsFunc(status.Shards, func(shard shardStatus) bool { return shard.Leader == "store-0" || shard.Leader == "" })
	})
	load.waitForProgress()
	cluster.setDiskFaults(faultfile.Settings{}, "store-0")
	cluster.verifyWithoutStore1(load)
}

func TestFullDisksRefuseWritesAndCorruptNothing(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDiskFaults)
	load := startLoad(t, cluster.GetManifest())
	client := joinRoom(t, load.gatewayURLs[0], "whiteboard/full")
	stores := []string{"store-0", "store-1", "store-2"}
	cluster.setDiskFaults(faultfile.Settings{IsDiskFull: true}, stores...)
	for _, store := range stores {
		cluster.waitForLog(store, "refusing writes")
	}
	require.NoError(t, wsjson.Write(newContext(t), client.Conn, whiteboardFrame{Op: "put", ID: 1, Key: "key", Value: "value"}))
	_, frame, err := client.Read(newContext(t))
	require.Equal(t, websocket.StatusTryAgainLater, websocket.CloseStatus(err), "received %q, error %v", frame, err)
	require.ErrorContains(t, err, "storage full")
	load.waitForDisconnection()

	cluster.setDiskFaults(faultfile.Settings{}, stores...)
	waitUntil(t, func() error { return cluster.CheckReady(t.Context()) })
	cluster.waitUntilHealthy()
	for _, store := range stores {
		cluster.waitForLog(store, "accepting writes")
	}
	// After a restart of every node, the state can only come from the disks.
	cluster.Stop()
	cluster = startCluster(t, func(config *devcluster.Config) { config.DataDirectory = cluster.dataDirectory })
	cluster.waitUntilHealthy()
	load.gatewayURLs = cluster.GetManifest().ListGatewayURLs()
	load.verifyRoomStates()
	joinRoom(t, load.gatewayURLs[0], "whiteboard/new").putEntry("key", "value")
}

func TestClientsCanJoinAndDeleteOnDisksBelowTheReserve(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDiskFaults)
	gatewayURL, stores := cluster.GetManifest().ListGatewayURLs()[0], []string{"store-0", "store-1", "store-2"}
	writer, deleter := joinRoom(t, gatewayURL, "whiteboard/busy"), joinRoom(t, gatewayURL, "whiteboard/busy")
	deleter.putEntry("key", "value")
	writer.readFrame()
	joinRoom(t, gatewayURL, "whiteboard/old").putEntry("key", "value")
	cluster.setDiskFaults(faultfile.Settings{FreeBytes: 400 << 20}, stores...)
	for _, store := range stores {
		cluster.waitForLog(store, "refusing writes")
	}
	require.NoError(t, wsjson.Write(newContext(t), writer.Conn, whiteboardFrame{Op: "put", ID: 1, Key: "key", Value: "value"}))
	writer.requireClose(websocket.StatusTryAgainLater, "storage full")
	require.Equal(t, "ack", deleter.sendRequest(whiteboardFrame{Op: "delete", ID: 2, Key: "key"}).Type)

	cluster.runAdmin("move", "whiteboard/old").requireSuccess()
	reply := joinRoom(t, gatewayURL, "whiteboard/old").sendRequest(whiteboardFrame{Op: "delete", ID: 1, Key: "key"})
	require.Equal(t, "ack", reply.Type)
	cluster.setDiskFaults(faultfile.Settings{}, stores...)
}

func TestStoreSurvivesAFullDiskAtItsManifest(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, enableDiskFaults)
	load := startLoad(t, cluster.GetManifest())
	cluster.setDiskFaults(faultfile.Settings{NoSpacePrefix: "MANIFEST"}, "store-0")
	cluster.waitForLog("store-0", "MANIFEST")
	load.waitForProgress()
	cluster.setDiskFaults(faultfile.Settings{}, "store-0")
	// A graceful stop waits for the checkpoint, and fails if the process has exited.
	require.NoError(t, cluster.RestartNode(newContext(t), "store-0", ""))
	cluster.verifyWithoutStore1(load)
}
