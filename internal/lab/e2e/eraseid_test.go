package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// findDataFilesWith is like findFilesWith, but also decodes tables, and ignores the nodes' text logs.
func findDataFilesWith(t *testing.T, directory, text string) []string {
	var paths []string
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() && filepath.Base(filepath.Dir(path)) != "logs" {
			content, err = os.ReadFile(path)
		}
		if extension := filepath.Ext(path); err == nil && (extension == ".sst" || extension == ".segment") {
			content = append(content, decodeTable(t, content)...)
		}
		if bytes.Contains(content, []byte(text)) {
			paths = append(paths, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return paths
}

// decodeTable returns the keys and values of an sstable, also those of its deletions. A table that is still being written has none.
func decodeTable(t *testing.T, content []byte) (decoded []byte) {
	reader, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err != nil {
		return nil
	}
	defer reader.Close()
	points, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	require.NoError(t, err)
	defer points.Close()
	for point := points.First(); point != nil; point = points.Next() {
		value, _, err := point.Value(nil)
		require.NoError(t, err)
		decoded = append(append(decoded, point.K.UserKey...), value...)
	}
	ranges, err := reader.NewRawRangeDelIter(t.Context(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	require.NoError(t, err)
	if ranges != nil {
		defer ranges.Close()
		for deleted, _ := ranges.First(); deleted != nil; deleted, _ = ranges.Next() {
			decoded = slices.Concat(decoded, deleted.Start, deleted.End)
		}
	}
	return decoded
}

func TestEraseRemovesTheRoomIDFromEveryFile(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t)
	name, key, survivorKey := rand.Text(), rand.Text(), rand.Text()
	secret := cluster.putSecret(name, key)
	cluster.putSecret("survivor", survivorKey)
	retained := cluster.putSecret("survivor", "retained")
	cluster.runAdmin("erase", "tree/"+name).requireSuccess() // It writes tables.
	require.NotEmpty(t, findDataFilesWith(t, cluster.dataDirectory, name))
	var before struct{ Cursor string }
	require.NoError(t, json.Unmarshal([]byte(cluster.runAdmin("changes", "--since=now").requireSuccess()), &before))

	cluster.runAdmin("delete", "tree/"+name).requireSuccess()
	require.Contains(t, cluster.runAdmin("erase", "tree/"+name).requireSuccess(), "and its ID")
	require.Empty(t, cluster.findFilesWith(secret))
	require.Empty(t, findDataFilesWith(t, cluster.dataDirectory, name))
	require.Empty(t, findDataFilesWith(t, cluster.dataDirectory, key))
	cluster.runAdmin("changes", "--since", before.Cursor).requireFailure("the cursor is too old")

	cluster.sendTreeRequest(http.MethodDelete, "survivor?key="+survivorKey, "")
	cluster.runAdmin("erase", "tree/survivor").requireSuccess()
	require.Empty(t, findDataFilesWith(t, cluster.dataDirectory, survivorKey))
	require.Len(t, cluster.findFilesWith(retained), 3)
	cluster.putSecret(name, "successor")
}

func TestEraseReachesContinuousBackups(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t)
	name, key, survivorKey := rand.Text(), rand.Text(), rand.Text()
	cluster.putSecret(name, key)
	cluster.putSecret("survivor", survivorKey)
	retained := cluster.putSecret("survivor", "retained")
	startBackup := func(directory string) *backgroundProcess {
		process := startProcess(t, filepath.Join(t.TempDir(), "backup.log"), binaryPath, "backup", "--continuous", directory, "--data-dir", cluster.dataDirectory)
		process.waitForOutput("The backup is complete up to")
		return process
	}
	running, stopped := t.TempDir(), t.TempDir()
	stoppedProcess := startBackup(stopped)
	require.Zero(t, stoppedProcess.endWithSignal(syscall.SIGINT))
	startBackup(running)
	beforeErasure := time.Now().UTC().Format(time.RFC3339Nano)
	for _, text := range []string{name, key, survivorKey} {
		require.NotEmpty(t, findDataFilesWith(t, running, text))
	}

	cluster.runAdmin("delete", "tree/"+name).requireSuccess()
	cluster.sendTreeRequest(http.MethodDelete, "survivor?key="+survivorKey, "")
	for _, room := range []string{"tree/" + name, "tree/survivor"} {
		require.Contains(t, cluster.runAdmin("erase", room).requireSuccess(), "and from 1 of the continuous backups")
	}
	for _, text := range []string{name, key, survivorKey} {
		require.Empty(t, findDataFilesWith(t, running, text))
		require.NotEmpty(t, findDataFilesWith(t, stopped, text))
	}
	cluster.runAdmin("import", "tree/earlier", running, "--from=tree/survivor", "--at", beforeErasure).requireFailure("an erase")

	startBackup(stopped)
	waitUntil(t, func() error {
		if paths := slices.Concat(findDataFilesWith(t, stopped, name), findDataFilesWith(t, stopped, survivorKey)); len(paths) > 0 {
			return fmt.Errorf("the files %q have erased data", paths)
		}
		return nil
	})
	for _, directory := range []string{running, stopped} {
		path := filepath.Join(t.TempDir(), "copy.room")
		cluster.runAdmin("import", "tree/copy", directory, "--from=tree/survivor", "--overwrite").requireSuccess()
		cluster.runAdmin("export", "tree/copy", path).requireSuccess()
		require.NotEmpty(t, findDataFilesWith(t, filepath.Dir(path), string(retained)))
	}
}

func TestDecommissionedStoreHasDeletedItsData(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t)
	name := rand.Text()
	inTables := cluster.putSecret(name, "first")
	cluster.runAdmin("erase", "tree/"+name).requireSuccess() // It writes tables.
	inLog := cluster.putSecret(name, "second")
	_, err := cluster.AddNode(newContext(t), protocol.RoleStore, "")
	require.NoError(t, err)
	cluster.waitForNodeState("store-3", "active")

	require.Contains(t, cluster.runAdmin("decommission", "store-0").requireSuccess(), "has deleted their data")
	for _, text := range []string{name, string(inTables), string(inLog)} {
		require.Empty(t, findDataFilesWith(t, filepath.Join(cluster.dataDirectory, "store-0"), text))
		require.NotEmpty(t, findDataFilesWith(t, filepath.Join(cluster.dataDirectory, "store-3"), text))
	}
}

func TestEraseReportsAStoppedBackupWhoseCopyRuns(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t)
	cluster.putSecret("room", "key")
	startBackup := func(directory string) *backgroundProcess {
		process := startProcess(t, filepath.Join(t.TempDir(), "backup.log"), binaryPath, "backup", "--continuous", directory, "--data-dir", cluster.dataDirectory)
		process.waitForOutput("The backup is complete up to")
		return process
	}
	original, copied := t.TempDir(), t.TempDir()
	require.Zero(t, startBackup(original).endWithSignal(syscall.SIGINT))
	require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
	startBackup(copied)
	result := cluster.runAdmin("erase", "tree/room")
	result.requireSuccess()
	require.Contains(t, result.stderr, "Stopped continuous backups: 1.")
}
