package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestCopiesOfADevClusterRunOnlyOneAtATime(t *testing.T) {
	t.Parallel()
	newConfig := func() devcluster.Config {
		config := devcluster.NewConfig(binaryPath, newDataDirectory(t), reservePorts(t))
		config.ShardCount = testShardCount
		return config
	}
	startWithConfig := func(config devcluster.Config) (*testCluster, string) {
		cluster := startCluster(t, func(target *devcluster.Config) { *target = config })
		return cluster, cluster.GetManifest().ListGatewayURLs()[0]
	}
	requireRefusal := func(config devcluster.Config) {
		cluster, err := devcluster.Start(newContext(t), config)
		if err == nil {
			cluster.Stop()
		}
		require.ErrorContains(t, err, "is already running from another copy")
	}
	original, duplicate := newConfig(), newConfig()
	cluster, gatewayURL := startWithConfig(original)
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("shared", "1")
	cluster.Stop()
	require.NoError(t, os.CopyFS(duplicate.DataDirectory, os.DirFS(original.DataDirectory)))

	cluster, gatewayURL = startWithConfig(original)
	requireRefusal(duplicate)
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("original", "2")
	cluster.Stop()

	cluster, gatewayURL = startWithConfig(duplicate)
	require.Equal(t, map[string]string{"shared": "1"}, joinRoom(t, gatewayURL, "whiteboard/a").snapshot.Entries)
	for _, id := range []string{"store-0", "store-1", "store-2"} { // The launcher may restart them at any time.
		require.NoError(t, cluster.KillNode(id))
	}
	requireRefusal(original)
	cluster.Stop()

	_, gatewayURL = startWithConfig(original)
	require.Equal(t, map[string]string{"shared": "1", "original": "2"}, joinRoom(t, gatewayURL, "whiteboard/a").snapshot.Entries)
}

func TestDevClusterStartsWithStoresThatItsControllersDisagreeWith(t *testing.T) {
	t.Parallel()
	directory := newDataDirectory(t)
	startInDirectory := func(directory string) (*testCluster, string) {
		cluster := startCluster(t, withThreeStores, func(config *devcluster.Config) { config.DataDirectory = directory })
		return cluster, cluster.GetManifest().ListGatewayURLs()[0]
	}
	copyStores := func(source, target string) {
		for _, id := range []string{"store-0", "store-1", "store-2"} {
			require.NoError(t, os.RemoveAll(filepath.Join(target, id)))
			require.NoError(t, os.CopyFS(filepath.Join(target, id), os.DirFS(filepath.Join(source, id))))
		}
	}
	cluster, gatewayURL := startInDirectory(directory)
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("key", "copied")
	cluster.Stop()
	image := t.TempDir()
	copyStores(directory, image)
	cluster, gatewayURL = startInDirectory(directory)
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("key", "later")
	time.Sleep(recordDelay)
	cluster.Stop()
	otherDirectory := newDataDirectory(t)
	cluster, _ = startInDirectory(otherDirectory)
	cluster.Stop()

	for _, target := range []string{directory, otherDirectory} { // The records are ahead, and then of another cluster.
		copyStores(image, target)
		cluster, gatewayURL = startInDirectory(target)
		require.Equal(t, map[string]string{"key": "copied"}, joinRoom(t, gatewayURL, "whiteboard/a").snapshot.Entries)
		cluster.Stop()
	}
}

func TestArgumentsOfDevNameEveryDataDirectory(t *testing.T) {
	t.Parallel()
	_, manifest := newDevFixture(t).startDev()
	for _, node := range slices.Concat(manifest.ListNodes(protocol.RoleStore), manifest.ListNodes(protocol.RoleController)) {
		require.Contains(t, strings.Join(node.Args, " "), "--data-dir "+node.DataDirectory)
	}
}
