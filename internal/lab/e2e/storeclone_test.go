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

func TestCloneOfARunningStoreDoesNotAffectTheOriginal(t *testing.T) {
	t.Parallel()
	const observationDuration = 2 * time.Second
	cluster := startCluster(t)
	stores := cluster.GetManifest().ListNodes(protocol.RoleStore)
	original, cloneDirectory := stores[0], filepath.Join(t.TempDir(), "clone")
	require.NoError(t, cluster.PauseNode(original.ID)) // for a consistent copy
	require.NoError(t, os.CopyFS(cloneDirectory, os.DirFS(original.DataDirectory)))
	require.NoError(t, cluster.ResumeNode(original.ID))
	load := startLoad(t, cluster.GetManifest())
	load.waitForProgress()
	cluster.waitUntilHealthy()
	waitUntilReady(t, stores...)

	address := devcluster.GetAddress(reservePorts(t), protocol.RoleStore, 0)
	startProcess(t, filepath.Join(cluster.dataDirectory, "logs", "clone.log"), slices.Concat(original.Args,
		[]string{"--listen", address, "--advertise", address, "--monitoring-listen=", "--data-dir", cloneDirectory})...)
	cluster.waitForStatus(func(status clusterStatus) bool {
		return status.hasProblem("is in use by the store at " + original.Address)
	})
	var failures []string
	for start := time.Now(); time.Since(start) < observationDuration; time.Sleep(pollInterval) {
		if _, err := getMonitoringPage(original, "/readyz"); err != nil {
			failures = append(failures, err.Error())
		}
	}
	require.Zero(t, len(failures), strings.Join(failures, ""))
	cluster.runAdmin("check-stop", stores[1].ID).requireSuccess()

	require.NoError(t, cluster.KillNode(stores[1].ID)) // Every quorum now needs the original.
	load.waitForProgress()
	load.stopAndVerify()
}
