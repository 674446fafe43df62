package roomstate

import (
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

// targetTableSize is the size at which a tableWriter starts another file.
const targetTableSize = 64 << 20

// tableWriter stages keys, in ascending order, as sstables that Pebble then ingests
// atomically. It keeps the first error and ignores the writes after it.
type tableWriter struct {
	db     *database
	writer *sstable.Writer // nil between tables
	paths  []string
	err    error
	// requiredBytes, unless it is zero, is the free space without which the first table is not created.
	requiredBytes uint64

	reclaimsDeletes  bool
	reclaimableSpans []span
}

// openTable opens a table if none is open, and reports whether it can be written.
func (t *tableWriter) openTable() bool {
	if t.writer != nil || t.err != nil {
		return t.err == nil
	}
	options := t.db.options
	if len(t.paths) == 0 && t.requiredBytes > 0 {
		t.err = checkFreeSpace(options.FS, t.db.staging, t.requiredBytes)
		if t.err != nil {
			return false
		}
	}
	path := options.FS.PathJoin(t.db.staging, fmt.Sprintf("%d.sst", t.db.tableCount.Add(1)))
	var file vfs.File
	if file, t.err = options.FS.Create(path, vfs.WriteCategoryUnspecified); t.err != nil {
		return false
	}
	t.paths = append(t.paths, path)
	// Incremental writeback keeps the final sync from delaying the syncs of the log.
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: options.BytesPerSync})
	t.writer = sstable.NewWriter(objstorageprovider.NewFileWritable(file), options.MakeWriterOptions(0, t.db.pebble.TableFormat()))
	return true
}

func (t *tableWriter) setKey(key, value []byte) {
	if t.openTable() {
		t.err = t.writer.Set(key, value)
	}
}

func (t *tableWriter) deleteKey(key []byte) {
	if t.openTable() {
		t.err = t.writer.Delete(key)
	}
}

// deleteSpan deletes keys that are already stored. It does not affect the keys staged with it.
func (t *tableWriter) deleteSpan(deleted span) {
	if t.openTable() {
		t.err = t.writer.DeleteRange(deleted.start, deleted.end)
	}
}

// splitIfLarge may end the current table, so no deleted span may extend past the next key.
func (t *tableWriter) splitIfLarge() {
	if t.err == nil && t.writer != nil && t.writer.Raw().EstimatedSize() >= targetTableSize {
		t.closeTable()
	}
}

func (t *tableWriter) closeTable() {
	if t.writer != nil {
		t.err, t.writer = cmp.Or(t.err, t.writer.Close()), nil
	}
}

// ingestTables durably adds the staged keys to the database.
func (t *tableWriter) ingestTables() error {
	defer t.discardTables()
	if t.closeTable(); t.err != nil {
		return fmt.Errorf("%w; %w", t.err, replication.ErrStateUnchanged)
	}
	if len(t.paths) == 0 {
		return nil
	}
	return t.db.pebble.Ingest(context.Background(), t.paths)
}

// replaceShard durably replaces every key of shard by the staged keys.
func (t *tableWriter) replaceShard(shard protocol.ShardID) error {
	defer t.discardTables()
	t.closeTable()
	if t.err == nil {
		t.err = t.db.checkExcisionBounds(getShardRange(shard))
	}
	if t.err != nil {
		return fmt.Errorf("%w; %w", t.err, replication.ErrStateUnchanged)
	}
	_, err := t.db.pebble.IngestAndExcise(context.Background(), t.paths, nil, nil, getShardRange(shard))
	return err
}

func (t *tableWriter) discardTables() {
	t.closeTable()
	for _, path := range t.paths {
		_ = t.db.options.FS.Remove(path) // ingestion has moved it, or else the next start retries
	}
	t.paths = nil
}

func getShardRange(shard protocol.ShardID) pebble.KeyRange {
	return pebble.KeyRange{Start: encodeShardPrefix(shard), End: encodeShardPrefix(shard + 1)}
}
