package roomstate

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

// chunkBytes is the size of keys and values at which a chunk ends. A chunk is
// FormatVersion and a [protocol.Page] of Pebble keys, without the position.
const chunkBytes = 512 << 10

// OpenSnapshot implements [replication.StateMachine].
func (m *Machine) OpenSnapshot(id protocol.ShardID) replication.SnapshotReader {
	// Unlike a Pebble snapshot, an iterator is unaffected by the excision in Drop and Commit.
	iterator := m.db.openIterator(span{encodeShardPrefix(id), encodeSectionKey(id, sectionPosition)})
	return &snapshotReader{machine: m, shard: id, db: m.db, iterator: iterator}
}

// BeginRestore implements [replication.StateMachine].
func (m *Machine) BeginRestore(id protocol.ShardID) replication.SnapshotWriter {
	w := &snapshotWriter{machine: m, shard: id, table: tableWriter{db: m.db}}
	m.db.openTables[&w.table] = struct{}{}
	m.getCopyCounts(id).startedCount++
	return w
}

// Drop implements [replication.StateMachine].
func (m *Machine) Drop(id protocol.ShardID, done func(error)) {
	db := m.db
	m.runJob(db, func() error {
		if err := db.checkExcisionBounds(getShardRange(id)); err != nil {
			return err
		}
		return db.pebble.Excise(context.Background(), getShardRange(id))
	}, func(err error) {
		if err == nil {
			m.evictShard(id)
		}
		done(err)
	})
}

type snapshotReader struct {
	machine    *Machine
	db         *database
	iterator   *pebble.Iterator
	shard      protocol.ShardID
	hasStarted bool
}

func (r *snapshotReader) Read(done func(chunk []byte, isLast bool, err error)) {
	var page protocol.Page
	var chunk []byte
	r.machine.runJob(r.db, func() (err error) {
		if page, err = r.readPage(); err == nil {
			chunk = wire.Append([]byte{FormatVersion}, &page)
			if len(page.Entries) > 0 && bytes.Equal(page.Entries[0].Key, encodeSectionKey(r.shard, sectionTombstone)) {
				chunk[0] = PrunedFormatVersion
			}
		}
		return err
	}, func(err error) { done(chunk, !page.More, err) })
}

func (r *snapshotReader) readPage() (page protocol.Page, err error) {
	if !r.hasStarted {
		r.hasStarted = true
		r.iterator.First()
	}
	for size := 0; r.iterator.Valid() && size < chunkBytes; r.iterator.Next() {
		value, err := r.iterator.ValueAndErr()
		if err != nil {
			return page, err
		}
		page.Entries = append(page.Entries, protocol.Entry{Key: bytes.Clone(r.iterator.Key()), Value: bytes.Clone(value)})
		size += len(r.iterator.Key()) + len(value)
	}
	page.More = r.iterator.Valid()
	return page, r.iterator.Error()
}

func (r *snapshotReader) Close() { r.db.closeIterator(r.iterator) }

type snapshotWriter struct {
	machine   *Machine
	shard     protocol.ShardID
	table     tableWriter
	owners    ownerCounts
	tombstone *protocol.Tombstone
	coverage  changeCoverage
}

func (w *snapshotWriter) Write(chunk []byte, done func(error)) {
	w.machine.runJob(w.table.db, func() error {
		if err := w.stageChunk(chunk); err != nil {
			// The cause is not wrapped, because it says nothing about the local database.
			return fmt.Errorf("a snapshot chunk of shard %d is invalid: %s", w.shard, err.Error())
		}
		return w.table.err
	}, done)
}

func (w *snapshotWriter) stageChunk(chunk []byte) error {
	chunk, err := stripVersion(chunk, PrunedFormatVersion)
	if err != nil {
		return err
	}
	var page protocol.Page
	if err := wire.Decode(chunk, &page); err != nil {
		return err
	}
	prefix, ownersKey := encodeShardPrefix(w.shard), encodeSectionKey(w.shard, sectionOwners)
	tombstoneKey, coverageKey := encodeSectionKey(w.shard, sectionTombstone), encodeSectionKey(w.shard, sectionCoverage)
	for _, entry := range page.Entries {
		if !bytes.HasPrefix(entry.Key, prefix) {
			return fmt.Errorf("key %q belongs to another shard", entry.Key)
		}
		if bytes.Equal(entry.Key, ownersKey) {
			if err := wire.Decode(entry.Value, &w.owners); err != nil {
				return err
			}
		}
		if bytes.Equal(entry.Key, coverageKey) {
			if err := wire.Decode(entry.Value, &w.coverage); err != nil {
				return err
			}
		}
		if bytes.Equal(entry.Key, tombstoneKey) {
			w.tombstone = new(protocol.Tombstone)
			if err := wire.Decode(entry.Value, (*protocol.StoredTombstone)(w.tombstone)); err != nil {
				return err
			}
			w.table.err = cmp.Or(w.table.err, w.machine.config.SavePrunedFormat())
		}
		w.table.setKey(entry.Key, entry.Value)
	}
	w.table.splitIfLarge()
	return nil
}

func (w *snapshotWriter) Commit(position replication.Position, done func(error)) {
	w.machine.runJob(w.table.db, func() error {
		w.table.setKey(encodeSectionKey(w.shard, sectionPosition), position.Encoded)
		return w.table.replaceShard(w.shard)
	}, func(err error) {
		w.releaseTable()
		if err == nil {
			w.machine.evictShard(w.shard)
			s := w.machine.getShard(w.shard)
			s.owners, s.tombstone = w.owners, w.tombstone
			s.adoptCoverage(w.coverage, w.machine.config.GetAppliedIndex(position))
			w.machine.beginInitialHistory(s)
		}
		done(err)
	})
}

func (w *snapshotWriter) Abort() {
	w.machine.runJob(w.table.db, func() error {
		w.table.discardTables()
		return nil
	}, func(error) { w.releaseTable() })
}

func (w *snapshotWriter) releaseTable() {
	delete(w.table.db.openTables, &w.table)
	w.machine.getCopyCounts(w.shard).finishedCount++
}
