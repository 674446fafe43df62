package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
)

func TestStaleManifestDoesNotSelectAnotherCluster(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends the nodes of a killed launcher")
	}
	t.Parallel()
	first := newDevFixture(t)
	second := devFixture{t: t, dataDirectory: newDataDirectory(t), basePort: first.basePort}
	deleteRoom := func(f devFixture) (string, error) {
		output, err := exec.Command(binaryPath, "delete", "whiteboard/demo", "--data-dir", f.dataDirectory).CombinedOutput()
		return string(output), err
	}
	removeClusterID := func(f devFixture) {
		manifest := f.readManifest()
		for index := range manifest.Nodes {
			manifest.Nodes[index].Cluster = ""
		}
		content, err := json.Marshal(manifest)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(f.dataDirectory, devcluster.ManifestName), content, 0o600))
	}
	dev, manifest := first.startDev()
	dev.endWithSignal(syscall.SIGKILL)
	waitUntilPortsFree(t, manifest.Nodes...)
	second.startDev()

	output, err := deleteRoom(first)
	require.Contains(t, output, "belongs to cluster")
	require.Error(t, err)
	output, err = deleteRoom(second)
	require.Contains(t, output, "does not exist", err)

	// The manifest of an earlier release has no cluster ID, so it is valid only while its launcher runs.
	removeClusterID(first)
	output, err = deleteRoom(first)
	require.Contains(t, output, "no dev cluster is running")
	require.Error(t, err)
	removeClusterID(second)
	output, err = deleteRoom(second)
	require.Contains(t, output, "does not exist", err)
}
