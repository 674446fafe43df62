package roomstate

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// unusedKeyPadding is longer than any key, so a key with this many zeros appended does not exist.
	unusedKeyPadding = 32 << 10
	// Pebble deletes replaced tables in the background, once no iterator reads them.
	deletionPollInterval = 20 * time.Millisecond
	maxDeletionPollCount = 100
)

var (
	errReplicaBehind = errors.New("its replica has not yet applied the room's last commit")
	errOutputStored  = errors.New("the room still stores earlier frames for a gateway that has not acknowledged them")
	errReceivingCopy = errors.New("it is still receiving a copy of the room's shard")
)

// ErrTablesInUse is an error of an erasure that can be repeated.
var ErrTablesInUse = errors.New("old tables are still in use, by a backup or a copy of a shard")

// copyCounts counts the received snapshots of one shard. An aborted one is finished too.
type copyCounts struct{ startedCount, finishedCount uint64 }

func (m *Machine) getCopyCounts(id protocol.ShardID) *copyCounts {
	if m.incomingCopies == nil {
		m.incomingCopies = map[protocol.ShardID]*copyCounts{}
	}
	if m.incomingCopies[id] == nil {
		m.incomingCopies[id] = new(copyCounts)
	}
	return m.incomingCopies[id]
}

// GetCopyCount returns [protocol.EraseReply.CopyCount].
func (m *Machine) GetCopyCount(id protocol.ShardID) uint64 { return m.getCopyCounts(id).startedCount }

// CheckApplied fails if this store has a replica in which the room is older than request says,
// or still has an output up to request.OutputSeq. It also fails while a snapshot arrives, of which either may be true.
func (m *Machine) CheckApplied(request *protocol.EraseRequest) error {
	if counts := m.getCopyCounts(request.Shard); counts.finishedCount < counts.startedCount {
		return errReceivingCopy
	}
	if m.shards[request.Shard] == nil {
		return nil
	}
	r, err := m.getRoom(m.shards[request.Shard], request.Room)
	if err != nil {
		return err
	}
	header := &r.header
	lacksPrune := request.CommitSeq == 0 && header.CommitSeq > 0
	if header.Epoch < request.Epoch || header.Epoch == request.Epoch && (header.CommitSeq < request.CommitSeq || lacksPrune) {
		return errReplicaBehind
	}
	if len(r.outbox) > 0 && r.outbox[0].LastSeq <= request.OutputSeq {
		return errOutputStored
	}
	return nil
}

// EraseRoom calls done once no file of the database has a key or a value of room that was deleted or overwritten before
// the last checkpoint. With includesIndexes, that covers the deleted entries of the shard's indexes, which have room IDs.
func (m *Machine) EraseRoom(id protocol.ShardID, room protocol.RoomID, includesIndexes bool, done func(error)) {
	spans := []span{newValueSpace(id, room).encodeSpan(nil, nil), {encodeRecordKey(id, room), encodeRecordKey(id, room+"\x00")}}
	if s := m.shards[id]; s != nil && s.coverage.postponed.isUsed {
		spans = append(spans, span{encodeSectionKey(id, sectionCoverage), encodeSectionKey(id, sectionCoverage+1)})
	}
	if includesIndexes {
		spans = append(spans, newIndexSpace(id).encodeSpan(nil, nil), newChangeSpace(id).encodeSpan(nil, nil))
	}
	m.eraseSpans(spans, done)
}

// EraseDroppedShards is like EraseRoom, for every shard of a store that has dropped them all.
func (m *Machine) EraseDroppedShards(done func(error)) {
	m.eraseSpans([]span{{encodeShardPrefix(0), checkpointNumberKey}}, done)
}

func (m *Machine) eraseSpans(spans []span, done func(error)) {
	db := m.db
	m.runJob(db, func() error {
		if err := db.rewriteTables(spans); err != nil {
			return err
		}
		return db.replaceManifest()
	}, func(err error) {
		if err != nil {
			done(err)
		} else {
			m.awaitTableDeletion(db, maxDeletionPollCount, done)
		}
	})
}

// rewriteTables rewrites the tables that overlap spans, and all virtual tables. The file of a virtual table also has
// the keys of a shard that was dropped or replaced, which no compaction of that shard reaches.
//
// A compaction can move a table to the last level unchanged, and its deletions then keep the names of their keys.
// Only a rewrite within that level drops those, so the spans are compacted twice. The second compaction omits the
// checkpoints that were written during the first: they have nothing to erase, and their bounds span all rooms.
func (d *database) rewriteTables(spans []span) error {
	lastSequenceNumber, err := d.findLastSequenceNumber()
	if err != nil {
		return err
	}
	if err := d.compactSpans(spans); err != nil {
		return err
	}
	levels, err := d.pebble.SSTables()
	if err != nil {
		return err
	}
	var tableSpans []span
	for _, table := range slices.Concat(levels...) {
		bounds := getTableBounds(table)
		mayHaveErasedKeys := table.SmallestSeqNum <= lastSequenceNumber && slices.ContainsFunc(spans, bounds.overlapsSpan)
		if !table.Virtual && !mayHaveErasedKeys {
			continue
		}
		// A table is rewritten only if a newer one overlaps it.
		overlap := tableWriter{db: d}
		overlap.deleteKey(precedeKey(bounds.start))
		overlap.deleteKey(slices.Concat(bounds.start, make([]byte, unusedKeyPadding)))
		if err := overlap.ingestTables(); err != nil {
			return err
		}
		tableSpans = append(tableSpans, bounds)
	}
	return d.compactSpans(tableSpans)
}

// precedeKey returns an unused key that sorts shortly before key. With it, a table of one key can be overlapped too.
func precedeKey(key []byte) []byte {
	preceding := bytes.TrimRight(key, "\x00")
	if len(preceding) == 0 { // key is the bound of the first shard
		return []byte{0}
	}
	preceding = slices.Concat(preceding[:len(preceding)-1], []byte{preceding[len(preceding)-1] - 1})
	return append(preceding, bytes.Repeat([]byte{0xff}, unusedKeyPadding)...)
}

func (s span) overlapsSpan(other span) bool {
	return bytes.Compare(s.start, other.end) < 0 && bytes.Compare(other.start, s.end) < 0
}

func getTableBounds(table pebble.SSTableInfo) span {
	return span{table.Smallest.UserKey, slices.Concat(table.Largest.UserKey, []byte{0})}
}

// findLastSequenceNumber returns a number that only the keys of later ingestions exceed.
func (d *database) findLastSequenceNumber() (last pebble.SeqNum, _ error) {
	levels, err := d.pebble.SSTables()
	for _, table := range slices.Concat(levels...) {
		last = max(last, table.LargestSeqNum)
	}
	return last, err
}

// compactSpans compacts the present keys of spans.
func (d *database) compactSpans(spans []span) error {
	lastSequenceNumber, err := d.findLastSequenceNumber()
	if err != nil {
		return err
	}
	return d.compactKeysUpTo(lastSequenceNumber, spans...)
}

// compactKeysUpTo skips a span whose keys up to lastSequenceNumber are all in the last level,
// because compacting it would only rewrite the base level again, for a checkpoint that has arrived since.
func (d *database) compactKeysUpTo(lastSequenceNumber pebble.SeqNum, spans ...span) error {
	for _, keys := range spans {
		levels, err := d.pebble.SSTables()
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(slices.Concat(levels[:len(levels)-1]...), func(table pebble.SSTableInfo) bool {
			return table.SmallestSeqNum <= lastSequenceNumber && keys.overlapsSpan(getTableBounds(table))
		}) {
			continue
		}
		if err := d.pebble.Compact(d.jobContext, keys.start, keys.end, false); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) awaitTableDeletion(db *database, pollCount int, done func(error)) {
	m.runJob(db, func() error {
		if tables := db.pebble.Metrics().Table; tables.ObsoleteCount+tables.ZombieCount > 0 || tables.BackingTableCount > 0 {
			return ErrTablesInUse
		}
		return nil
	}, func(err error) {
		if errors.Is(err, ErrTablesInUse) && pollCount > 0 {
			m.config.Loop.AfterFunc(deletionPollInterval, func() { m.awaitTableDeletion(db, pollCount-1, done) })
		} else {
			done(err)
		}
	})
}
