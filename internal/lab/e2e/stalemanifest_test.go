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
	"github.com/mabrook-studio/roomd/internal/protocol"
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

	// The lock stands for a launcher whose controllers have lost their ports to the second cluster.
	lock, err := os.Open(filepath.Join(first.dataDirectory, "cluster.lock"))
	require.NoError(t, err)
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_EX))
	output, err := deleteRoom(first)
	require.Contains(t, output, "belongs to cluster")
	require.Error(t, err)
	output, err = deleteRoom(second)
	require.Contains(t, output, "does not exist", err)

	// The manifest of an earlier release has no cluster ID, so it is valid only while its launcher runs.
	removeClusterID(first)
	require.NoError(t, syscall.Flock(int(lock.Fd()), syscall.LOCK_UN))
	require.NoError(t, lock.Close())
	output, err = deleteRoom(first)
	require.Contains(t, output, "no dev cluster is running")
	require.Error(t, err)
	removeClusterID(second)
	output, err = deleteRoom(second)
	require.Contains(t, output, "does not exist", err)
}

func TestStaleManifestDoesNotSelectTheClusterOfACopy(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux ends the nodes of a killed launcher")
	}
	t.Parallel()
	original := newDevFixture(t)
	duplicate := devFixture{t: t, dataDirectory: newDataDirectory(t), basePort: original.basePort}
	dev, manifest := original.startDev()
	dev.endWithSignal(syscall.SIGKILL)
	waitUntilPortsFree(t, manifest.Nodes...)
	require.NoError(t, os.CopyFS(duplicate.dataDirectory, os.DirFS(original.dataDirectory)))
	require.NoError(t, os.Remove(filepath.Join(duplicate.dataDirectory, devcluster.ManifestName)))
	dev, _ = duplicate.startDev()

	output, err := exec.Command(binaryPath, "delete", "whiteboard/demo", "--data-dir", original.dataDirectory).CombinedOutput()
	require.Contains(t, string(output), "no dev cluster is running")
	require.Error(t, err)

	// A store that another tool restarts makes the manifest valid without a launcher.
	dev.endWithSignal(syscall.SIGKILL)
	waitUntilPortsFree(t, manifest.Nodes...)
	startProcess(t, filepath.Join(t.TempDir(), "store.log"), manifest.ListNodes(protocol.RoleStore)[0].Args...)
	waitUntil(t, func() error {
		_, err := devcluster.ReadManifest(original.dataDirectory)
		return err
	})
}
