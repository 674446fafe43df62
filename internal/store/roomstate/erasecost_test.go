package roomstate

import (
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// compactionHookFS calls onCompaction before each output of a compaction.
type compactionHookFS struct {
	vfs.FS
	onCompaction func()
}

func (f *compactionHookFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory {
		f.onCompaction()
	}
	return f.FS.Create(path, category)
}

// A checkpoint spans all rooms, so a compaction of its bounds rewrites the whole database.
func TestErasureCompactsNoCheckpointThatFollowsItsStart(t *testing.T) {
	const shardCount, erasedShard, checkpointsPerCompaction = 64, 30, 4
	fileSystem := &compactionHookFS{FS: vfs.NewMem(), onCompaction: func() {}}
	d, err := openDatabase(&Config{FS: fileSystem, Directory: "/state", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer d.close()
	getKey := func(shard protocol.ShardID) []byte { return newValueSpace(shard, "t/a").encodeKey([]byte("key")) }
	writeCheckpoint := func(shards ...protocol.ShardID) {
		tables := tableWriter{db: d}
		for _, shard := range shards {
			tables.setKey(getKey(shard), nil)
		}
		assert.NoError(t, tables.ingestTables())
	}
	writeCheckpoint(0, erasedShard, shardCount)
	writeCheckpoint(erasedShard)

	var compactionCount atomic.Int32
	fileSystem.onCompaction = func() {
		compactionCount.Add(1)
		for range checkpointsPerCompaction {
			writeCheckpoint(0, shardCount)
		}
	}
	spans := []span{
		newValueSpace(erasedShard, "t/a").encodeSpan(nil, nil),
		newIndexSpace(erasedShard).encodeSpan(nil, nil), newChangeSpace(erasedShard).encodeSpan(nil, nil),
	}
	require.NoError(t, d.rewriteTables(spans))
	require.EqualValues(t, 2, compactionCount.Load())
}
