package e2e

import (
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// store-1 and store-2 run on other machines, and then return to their disks and memories while store-0 is down.
func TestStoresThatRanElsewhereWaitForTheThird(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("a crash leaves no evidence without /dev/shm")
	}
	cluster := startCluster(t)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	pair, backups := []string{"store-1", "store-2"}, t.TempDir()
	startStores := func(stores ...string) *errgroup.Group {
		var starts errgroup.Group
		for _, store := range stores {
			starts.Go(func() error { return cluster.StartNode(newContext(t), store, "") })
		}
		return &starts
	}
	cluster.waitUntilHealthy()
	var identity struct{ Cluster string }
	cluster.queryAdmin(&identity, "status")
	clusterID, err := strconv.ParseUint(identity.Cluster, 16, 64)
	require.NoError(t, err)
	require.NoError(t, cluster.KillNode("store-0"))
	cluster.waitForNodeState("store-0", "down") // the pair records its tokens meanwhile

	backupPaths := map[string]string{}
	for _, store := range pair {
		require.NoError(t, cluster.KillNode(store))
		memory, err := continuity.OpenSharedMemory(protocol.ClusterID(clusterID), protocol.NodeID(store))
		require.NoError(t, err)
		require.NoError(t, memory.Close())
		directory := cluster.dataDirectory + "/" + store
		backupPaths[directory], backupPaths[memory.Name()] = backups+"/"+store, memory.Name()+".original"
		require.NoError(t, os.CopyFS(backupPaths[directory], os.DirFS(directory)))
		require.NoError(t, os.Rename(memory.Name(), backupPaths[memory.Name()]))
	}
	require.NoError(t, startStores("store-0", "store-1", "store-2").Wait())
	cluster.waitUntilHealthy()
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("key", "value")

	for _, store := range append(pair, "store-0") {
		require.NoError(t, cluster.KillNode(store))
	}
	for path, backupPath := range backupPaths {
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(backupPath, path))
	}
	pairStarts := startStores(pair...)
	time.Sleep(2 * time.Second) // with proof, they would elect leaders after 400 ms
	for _, store := range pair {
		cluster.waitForStatus(func(status clusterStatus) bool {
			return slices.ContainsFunc(status.Problems, func(problem string) bool {
				return strings.Contains(problem, store+": ") && strings.Contains(problem, "has not run elsewhere")
			})
		})
	}

	// The controllers' record lags by a second. If it has a commit that every replica had and that the pair now lacks,
	// the pair may have acknowledged more without store-0, so that shard needs an operator. Any other resumes by itself.
	thirdStart := startStores("store-0")
	cluster.waitForStatus(func(status clusterStatus) bool {
		if slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, "[store-1 store-2] lack it") }) {
			t.Log(cluster.runAdmin("force-recover", "all", "--accept-data-loss").stdout) // It fails for a shard that is electing.
		}
		return !slices.ContainsFunc(status.Shards, func(shard shardStatus) bool { return shard.Leader == "" })
	})
	require.NoError(t, thirdStart.Wait())
	require.NoError(t, pairStarts.Wait())
	cluster.waitUntilHealthy()
	require.Equal(t, map[string]string{"key": "value"}, joinRoom(t, gatewayURL, "whiteboard/a").snapshot.Entries)
}

func TestLostControllerBlocksAForcedRecoveryButNotARestart(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("a restart leaves no evidence without /dev/shm")
	}
	cluster := startCluster(t, func(config *devcluster.Config) { config.ControllerCount = 3 })
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	lostAddress := cluster.GetManifest().ListControllerAddresses()[1]
	cluster.waitUntilHealthy()
	require.NoError(t, cluster.KillNode("controller-1"))
	require.NoError(t, cluster.KillNode("store-2"))
	cluster.waitForNodeState("store-2", "down")
	require.NoError(t, cluster.RestartNode(newContext(t), "store-1", ""))
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("key", "value")

	require.NoError(t, cluster.KillNode("store-1"))
	cluster.waitForStatus(func(status clusterStatus) bool {
		return !slices.ContainsFunc(status.Shards, func(shard shardStatus) bool { return shard.Leader != "" })
	})
	cluster.runAdmin("force-recover", "all", "--accept-data-loss").requireFailure("the controllers at [" + lostAddress + "] have not recorded")
	cluster.runAdmin("force-recover", "all", "--accept-data-loss", "--stopped-controllers", lostAddress).requireSuccess()
	cluster.waitForActiveController()
	waitUntilReady(t, cluster.GetManifest().ListNodes(protocol.RoleHost)...)
	require.Equal(t, map[string]string{"key": "value"}, joinRoom(t, gatewayURL, "whiteboard/a").snapshot.Entries)
}
