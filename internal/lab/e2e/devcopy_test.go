package e2e

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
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
