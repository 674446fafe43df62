package roomstate

import (
	"errors"
	"slices"
	"time"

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
	errTablesInUse   = errors.New("old tables are still in use, by a backup or a copy of a shard")
	errReceivingCopy = errors.New("it is still receiving a copy of the room's shard")
)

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

// EraseRoom calls done once no table has a value of room that was deleted or overwritten before the last checkpoint.
func (m *Machine) EraseRoom(id protocol.ShardID, room protocol.RoomID, done func(error)) {
	db := m.db
	spans := []span{newValueSpace(id, room).encodeSpan(nil, nil), {encodeRecordKey(id, room), encodeRecordKey(id, room+"\x00")}}
	m.runJob(db, func() error { return db.rewriteTables(spans) }, func(err error) {
		if err != nil {
			done(err)
		} else {
			m.awaitTableDeletion(db, maxDeletionPollCount, done)
		}
	})
}

// rewriteTables compacts spans and all virtual tables. The file of a virtual table also has
// the keys of a shard that was dropped or replaced, which no compaction of that shard reaches.
func (d *database) rewriteTables(spans []span) error {
	levels, err := d.pebble.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		if !table.Virtual {
			continue
		}
		// A table is rewritten only if a newer one overlaps it.
		overlap := tableWriter{db: d}
		overlap.deleteKey(slices.Concat(table.Smallest.UserKey, make([]byte, unusedKeyPadding)))
		if err := overlap.ingestTables(); err != nil {
			return err
		}
		spans = append(spans, span{table.Smallest.UserKey, slices.Concat(table.Largest.UserKey, []byte{0})})
	}
	for _, keys := range spans {
		if err := d.pebble.Compact(d.jobContext, keys.start, keys.end, false); err != nil {
			return err
		}
	}
	return nil
}

func (m *Machine) awaitTableDeletion(db *database, pollCount int, done func(error)) {
	m.runJob(db, func() error {
		if tables := db.pebble.Metrics().Table; tables.ObsoleteCount+tables.ZombieCount > 0 || tables.BackingTableCount > 0 {
			return errTablesInUse
		}
		return nil
	}, func(err error) {
		if errors.Is(err, errTablesInUse) && pollCount > 0 {
			m.config.Loop.AfterFunc(deletionPollInterval, func() { m.awaitTableDeletion(db, pollCount-1, done) })
		} else {
			done(err)
		}
	})
}
