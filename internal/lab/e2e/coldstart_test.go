package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
)

// recordDelay exceeds the time until the controllers have synced a missing voter or a commit.
const recordDelay = 2500 * time.Millisecond

var nodesExceptThirdStore = []string{"gateway-0", "host-0", "controller-0", "store-0", "store-1"}

func withThreeStores(config *devcluster.Config) {
	withOneStore(config)
	config.StoreCount = 3
}

func (c *testCluster) waitForProblem(text string) {
	c.waitForStatus(func(status clusterStatus) bool {
		return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, text) })
	})
}

func TestPowerLossDuringAnOutageWaitsForConfirmDisks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withThreeStores)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	cluster.powerOffNodes("store-2")
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("key", "value")
	time.Sleep(recordDelay)
	cluster.powerOffNodes(nodesExceptThirdStore...)

	starts := cluster.launchNodes(append(nodesExceptThirdStore, "store-2")...)
	cluster.waitForProblem("[store-2] had been missing")
	cluster.runAdmin("confirm-disks", "store-7").requireFailure(`store "store-7" is not running`)
	cluster.runAdmin("confirm-disks").requireSuccess()
	require.NoError(t, starts.Wait())
	require.Equal(t, map[string]string{"key": "value"}, joinRoom(t, gatewayURL, "whiteboard/a").snapshot.Entries)
}

func TestControllersRecordExposesTwoOldDisksAfterAPowerLoss(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withThreeStores)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	var restoreImages []func()
	for _, store := range []string{"store-0", "store-1"} {
		cluster.restartWithDiskChange(store, func(directory string) { restoreImages = append(restoreImages, saveDirectoryImage(t, directory)) })
	}
	cluster.waitUntilHealthy()
	cluster.powerOffNodes("store-2")
	joinRoom(t, gatewayURL, "whiteboard/a").putEntry("key", "value")
	time.Sleep(recordDelay)
	cluster.powerOffNodes(nodesExceptThirdStore...)
	for _, restoreImage := range restoreImages {
		restoreImage()
	}

	starts := cluster.launchNodes("controller-0", "store-0", "store-1", "store-2")
	cluster.waitForProblem("a disk is old")
	cluster.runAdmin("confirm-disks").requireFailure("a disk is old")
	cluster.Stop()
	require.Error(t, starts.Wait())
}

func TestDevClusterThatStoppedDuringAnOutageStartsByItself(t *testing.T) {
	t.Parallel()
	directory := newDataDirectory(t)
	inDirectory := func(config *devcluster.Config) { config.DataDirectory = directory }
	cluster := startCluster(t, withThreeStores, inDirectory)
	require.NoError(t, cluster.KillNode("store-2"))
	joinRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "whiteboard/a").putEntry("key", "value")
	time.Sleep(recordDelay)
	cluster.Stop()

	gatewayURL := startCluster(t, withThreeStores, inDirectory).GetManifest().ListGatewayURLs()[0]
	require.Equal(t, map[string]string{"key": "value"}, joinRoom(t, gatewayURL, "whiteboard/a").snapshot.Entries)
}
