package roomstate_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

// readFault reports whether a read of size bytes at offset of a table fails.
type readFault func(offset, size int64) bool

// faultyTableFS returns EIO for the reads of tables that fault selects, unless that is nil.
type faultyTableFS struct {
	vfs.FS
	fault *atomic.Pointer[readFault]
}

func (f faultyTableFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".sst") || strings.Contains(path, "staging") {
		return file, err
	}
	return faultyTableFile{file, f.fault}, nil
}

type faultyTableFile struct {
	vfs.File
	fault *atomic.Pointer[readFault]
}

func (f faultyTableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if fault := f.fault.Load(); fault != nil && (*fault)(offset, int64(len(buffer))) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func dropSecondShard(f *fixture) error {
	return f.runOperation(func(done func(error)) { f.machine.Drop(2, done) })
}

func replaceSecondShard(f *fixture) error {
	return f.runOperation(func(done func(error)) {
		f.machine.BeginRestore(2).Commit(replication.Position{Shard: 2, Encoded: []byte("position")}, done)
	})
}

// storeThreeShards stores shards 1 to 3 in one table, and returns the number of values in each.
func (f *fixture) storeThreeShards() int {
	writes, expected := generateWrites(200, 500)
	var positions []replication.Position
	for shard := protocol.ShardID(1); shard <= 3; shard++ {
		f.createRoom(shard, room, writes...)
		positions = append(positions, replication.Position{Shard: shard, Encoded: []byte("position")})
	}
	require.NoError(f, f.runOperation(func(done func(error)) { f.machine.Checkpoint(positions, done) }))
	return len(expected)
}

func (f *fixture) requireValueCount(expected int, shards ...protocol.ShardID) {
	for _, shard := range shards {
		entries, err := f.loadRoom(shard, room)
		require.True(f, err == nil && len(entries) == expected, "shard %d has %d values instead of %d, error %v", shard, len(entries), expected, err)
	}
}

// exciseWithFault stores shards 1 to 3 in one table, and returns the result of excise under fault. It requires that shards 1 and 3 keep their values.
func exciseWithFault(t *testing.T, excise func(*fixture) error, fault readFault) error {
	fileSystem := faultyTableFS{vfs.NewMem(), &atomic.Pointer[readFault]{}}
	f := openFixture(t, fileSystem, 1)
	f.isOnlyCopy = true
	valueCount := f.storeThreeShards()

	fileSystem.fault.Store(&fault)
	exciseError := excise(f)
	fileSystem.fault.Store(nil)
	f.requireValueCount(valueCount, 1, 3)
	return exciseError
}

func TestExcisionBesideAnUnreadableBlockKeepsOtherShards(t *testing.T) {
	for name, excise := range map[string]func(*fixture) error{"drop": dropSecondShard, "snapshot": replaceSecondShard} {
		var failureCount int
		for badOffset := int64(0); badOffset < 290_000; badOffset += 16 << 10 {
			t.Run(fmt.Sprint(name, " with offset ", badOffset), func(t *testing.T) {
				if exciseWithFault(t, excise, func(offset, size int64) bool { return offset <= badOffset && badOffset < offset+size }) != nil {
					failureCount++
				}
			})
		}
		require.Positive(t, failureCount)
		require.Less(t, failureCount, 9, "only the blocks at the two boundaries may prevent the excision")
	}
}
