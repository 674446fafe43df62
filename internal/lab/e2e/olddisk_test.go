package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

func withOneStore(config *devcluster.Config) {
	config.StoreCount = 1
	config.ControllerCount = 1
	config.HostCount = 1
	config.GatewayCount = 1
}

// saveDirectoryImage copies directory, and returns a function that replaces it by the copy.
func saveDirectoryImage(t *testing.T, directory string) (restoreImage func()) {
	image := filepath.Join(t.TempDir(), "image")
	require.NoError(t, os.CopyFS(image, os.DirFS(directory)))
	return func() {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(image, directory))
	}
}

// powerOffNodes kills the nodes, and deletes their shared memory.
func (c *testCluster) powerOffNodes(ids ...string) {
	var identity struct{ Cluster string }
	c.queryAdmin(&identity, "status")
	clusterID, err := strconv.ParseUint(identity.Cluster, 16, 64)
	require.NoError(c.t, err)
	for _, id := range ids {
		require.NoError(c.t, c.KillNode(id))
		if memory, err := continuity.OpenSharedMemory(protocol.ClusterID(clusterID), protocol.NodeID(id)); err == nil {
			require.NoError(c.t, os.Remove(memory.Name()))
			require.NoError(c.t, memory.Close())
		}
	}
}

// launchNodes starts the nodes. The result waits until they are ready.
func (c *testCluster) launchNodes(ids ...string) *errgroup.Group {
	var starts errgroup.Group
	for _, id := range ids {
		starts.Go(func() error { return c.StartNode(newContext(c.t), id, "") })
	}
	return &starts
}

func TestImageFromBeforeTheGrowthWaitsAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withOneStore)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	var restoreImage func()
	cluster.restartWithDiskChange("store-0", func(directory string) { restoreImage = saveDirectoryImage(t, directory) })
	for range 2 {
		_, err := cluster.AddNode(newContext(t), protocol.RoleStore, "")
		require.NoError(t, err)
	}
	cluster.waitForStatus(func(status clusterStatus) bool {
		for _, shard := range status.Shards {
			if len(shard.Voters) < 3 {
				return false
			}
		}
		return true
	})
	cluster.waitUntilHealthy()
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("key", "value")

	cluster.powerOffNodes("gateway-0", "host-0", "controller-0", "store-0", "store-1", "store-2")
	restoreImage()
	earlyStarts := cluster.launchNodes("gateway-0", "host-0", "controller-0", "store-0")
	cluster.waitForProblem("a disk is old")

	require.NoError(t, cluster.launchNodes("store-1", "store-2").Wait())
	require.NoError(t, earlyStarts.Wait())
	cluster.waitUntilHealthy()
	require.Equal(t, map[string]string{"key": "value"}, joinRoom(t, gatewayURL, "whiteboard/a").snapshot.Entries)
}

func TestControllerThatKeptRunningDetectsTheOldDiskOfTheOnlyStore(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withOneStore)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	var restoreImage func()
	cluster.restartWithDiskChange("store-0", func(directory string) { restoreImage = saveDirectoryImage(t, directory) })
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("key", "value")
	// A healthy status after a restart shows that the controller has a report from after the write.
	cluster.restartWithDiskChange("store-0", func(string) {})
	cluster.waitUntilHealthy()

	cluster.powerOffNodes("store-0")
	restoreImage()
	starts := cluster.launchNodes("store-0")
	cluster.waitForProblem("a disk is old")

	cluster.runAdmin("force-recover", "all", "--accept-data-loss") // It fails for a shard that lost nothing, and was still electing.
	require.NoError(t, starts.Wait())
}

func TestEarlierCopyOfADevClusterStarts(t *testing.T) {
	t.Parallel()
	directory := newDataDirectory(t)
	startInDirectory := func() (*testCluster, string) {
		cluster := startCluster(t, withOneStore, func(config *devcluster.Config) { config.DataDirectory = directory })
		return cluster, cluster.GetManifest().ListGatewayURLs()[0]
	}
	cluster, _ := startInDirectory()
	cluster.Stop()
	restoreImage := saveDirectoryImage(t, directory)
	cluster, gatewayURL := startInDirectory()
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("key", "value")
	cluster.Stop()

	restoreImage()
	_, gatewayURL = startInDirectory()
	require.Empty(t, joinRoom(t, gatewayURL, "whiteboard/a").snapshot.Entries)
}
