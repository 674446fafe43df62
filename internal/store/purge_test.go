package store_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

// isInFiles skips the files that Pebble deletes meanwhile.
func isInFiles(disk vfs.FS, path string, data []byte) (isFound bool) {
	names, _ := disk.List(path)
	for _, name := range names {
		isFound = isFound || isInFiles(disk, disk.PathJoin(path, name), data)
	}
	if file, err := disk.Open(path); err == nil {
		defer file.Close()
		content, _ := io.ReadAll(file)
		isFound = isFound || bytes.Contains(content, data)
	}
	return isFound
}

func TestIdleStoresPurgeDeletedAndOverwrittenValues(t *testing.T) {
	c := startCluster(t, 1, store.Config{PurgeInterval: 4 * time.Minute, CheckpointInterval: time.Second})
	var deleted, overwritten, current [256]byte
	for _, value := range [][]byte{deleted[:], overwritten[:], current[:]} {
		rand.Read(value)
	}
	first, second := newCommit(room, 1, 1), newCommit(room, 1, 2)
	first.Batch.Writes = []protocol.Write{{Key: []byte("a"), Value: deleted[:]}, {Key: []byte("b"), Value: overwritten[:]}}
	second.Batch.Writes = []protocol.Write{{Kind: protocol.WriteDelete, Key: []byte("a")}, {Key: []byte("b"), Value: current[:]}}
	c.executeAll(newAcquire(room, hostA), first)
	c.world.RunFor(25 * time.Second)
	c.executeAll(second)
	c.world.RunFor(3 * time.Minute)
	for _, n := range c.nodes {
		require.True(t, isInFiles(n.disk, dataDir, deleted[100:116]))
	}

	c.world.RunFor(2 * time.Minute)
	for _, n := range c.nodes {
		require.Eventually(t, func() bool { // Pebble deletes files in real time.
			return !isInFiles(n.disk, dataDir, deleted[100:116]) && !isInFiles(n.disk, dataDir, overwritten[100:116])
		}, 20*time.Second, time.Millisecond)
		require.True(t, isInFiles(n.disk, dataDir, current[100:116]))
	}
}
