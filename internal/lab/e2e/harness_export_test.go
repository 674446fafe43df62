package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	psnet "github.com/shirou/gopsutil/v4/net"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startPausedExport starts a backup or an export whose first room is from fillLargeTree. It stops the command after
// it has written a part of that room, and at most half of it.
// If the signal is too late for that, it starts the command again.
func (c *testCluster) startPausedExport(args ...string) (export *backgroundProcess, path string) {
	const maxWrittenSize = 1_500_000
	c.t.Helper()
	waitUntil(c.t, func() error {
		path = newBackupPath(c.t)
		export = c.startAdmin(append(slices.Clip(args), path, slowRateFlag)...)
		waitUntil(c.t, func() error {
			if measureDirectory(c.t, filepath.Dir(path)) == 0 {
				return fmt.Errorf("the directory of %s has no data", path)
			}
			return nil
		})
		require.NoError(c.t, export.Process.Signal(syscall.SIGSTOP))
		devcluster.WaitUntilStopped(export.Process.Pid)
		if size := measureDirectory(c.t, filepath.Dir(path)); size > maxWrittenSize {
			export.endWithSignal(syscall.SIGKILL)
			return fmt.Errorf("the command stopped only after %d bytes", size)
		}
		return nil
	})
	require.NoFileExists(c.t, path)
	return export, path
}

// measureDirectory returns the total size of the files in directory.
func measureDirectory(t *testing.T, directory string) (size int64) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
	}
	return size
}

// findConnectedStore returns the store that a paused export reads. The status cannot name that store,
// because the shard's leader may have changed, and a former leader continues its snapshot.
func (c *testCluster) findConnectedStore(export *backgroundProcess) string {
	c.t.Helper()
	connections, err := psnet.ConnectionsPid("tcp", int32(export.Process.Pid))
	require.NoError(c.t, err)
	var storeIDs []string
	for _, store := range c.GetManifest().ListNodes(protocol.RoleStore) {
		if slices.ContainsFunc(connections, func(connection psnet.ConnectionStat) bool {
			return fmt.Sprintf("%s:%d", connection.Raddr.IP, connection.Raddr.Port) == store.Address
		}) {
			storeIDs = append(storeIDs, store.ID)
		}
	}
	require.Len(c.t, storeIDs, 1, "the stores to which the command is connected")
	return storeIDs[0]
}
