package e2e

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// findFilesWith returns the cluster's files that contain data.
func (c *testCluster) findFilesWith(data []byte) (paths []string) {
	require.NoError(c.t, filepath.WalkDir(c.dataDirectory, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && entry.Type().IsRegular() {
			content, err = os.ReadFile(path)
		}
		if bytes.Contains(content, data) {
			paths = append(paths, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return paths
}

// putSecret stores incompressible bytes, and returns some of them.
func (c *testCluster) putSecret(name, key string) []byte {
	secret := make([]byte, 256)
	rand.Read(secret)
	c.getTree(name)
	c.sendTreeRequest(http.MethodPut, name+"?key="+key, string(secret))
	return secret[100:116]
}

func TestEraseRemovesDeletedValuesFromEveryFile(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t)
	inTables, retained := cluster.putSecret("a", "first"), cluster.putSecret("b", "first")
	cluster.runAdmin("erase", "tree/a").requireSuccess()
	require.Len(t, cluster.findFilesWith(inTables), 3, "one table per store")
	inLogs := cluster.putSecret("a", "second")
	cluster.runAdmin("delete", "tree/a").requireSuccess()
	require.NotEmpty(t, cluster.findFilesWith(inLogs))

	require.NoError(t, cluster.KillNode("store-1"))
	cluster.runAdmin("erase", "tree/a", "--timeout=5s").requireFailure("store store-1 may still have the data")
	require.NoError(t, cluster.StartNode(newContext(t), "store-1", ""))
	cluster.runAdmin("erase", "tree/a").requireSuccess()
	require.Empty(t, cluster.findFilesWith(inTables))
	require.Empty(t, cluster.findFilesWith(inLogs))
	require.Len(t, cluster.findFilesWith(retained), 3)

	cluster.sendTreeRequest(http.MethodDelete, "b?key=first", "")
	cluster.runAdmin("erase", "tree/b").requireSuccess()
	require.Empty(t, cluster.findFilesWith(retained))
}

func TestEraseRemovesAnOverwrittenValueFromTheStoredOutbox(t *testing.T) {
	t.Parallel()
	const room = "whiteboard/a"
	cluster := startCluster(t)
	gatewayURLs, secret := cluster.GetManifest().ListGatewayURLs(), rand.Text()
	editor := joinRoom(t, gatewayURLs[0], room)
	joinRoom(t, gatewayURLs[1], room) // its gateway acknowledges the first broadcast after the last commit
	editor.putEntry("key", secret)
	editor.putEntry("key", "replacement")
	cluster.runAdmin("erase", room).requireSuccess()
	require.Empty(t, cluster.findFilesWith([]byte(secret[4:20])))
	editor.putEntry("key", "the socket is still open")
}

func TestEraseAndImportRefuseAnIDThatNoClientCanName(t *testing.T) {
	t.Parallel()
	cluster, path := startTreeCluster(t), filepath.Join(t.TempDir(), "a.room")
	cluster.putSecret("a", "key")
	cluster.runAdmin("export", "tree/a", path).requireSuccess()
	for _, room := range []string{"tree/a/child", "tree/\xff\xfe", "tree/..", "tree/a\n"} {
		cluster.runAdmin("import", room, path).requireFailure("invalid ROOM")
		cluster.runAdmin("isolate", room).requireFailure("invalid ROOM")
		cluster.runAdmin("erase", room).requireFailure("invalid ROOM")
	}
}

// The stores cannot tell a mistyped ID from that of a pruned room, whose data their files can still have.
func TestEraseOfAMissingRoomDoesNotReportThatItsDataWasErased(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t)
	cluster.putSecret("a", "key")
	require.Contains(t, cluster.runAdmin("erase", "tree/a").requireSuccess(), "Erased the deleted data of tree/a")
	require.Contains(t, cluster.runAdmin("erase", "tree/mistyped").requireSuccess(), "No room tree/mistyped exists")
	for _, room := range []string{"trees/a", "a/child", "tre/a"} {
		cluster.runAdmin("erase", room).requireFailure("invalid ROOM")
	}
}

func TestEraseFailsWhileAStoreKeepsDamagedFiles(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t)
	cluster.putSecret("a", "key")
	for _, name := range []string{"room-state.corrupt-1", "raft-log/1.damaged"} {
		path := filepath.Join(cluster.dataDirectory, "store-1", name)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		cluster.runAdmin("erase", "tree/a", "--timeout=5s").requireFailure(name)
		require.NoError(t, os.Remove(path))
	}
	cluster.runAdmin("erase", "tree/a").requireSuccess()
}
