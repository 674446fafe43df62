package roomstate

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

// shardChanges is an immutable copy of what a checkpoint stores for one shard. The
// shard keeps its changes until the checkpoint has succeeded, so a failure needs no undo.
type shardChanges struct {
	shard       *shard
	position    []byte
	owners      []byte
	tombstone   *protocol.Tombstone
	indexWrites writeLog
	rooms       []roomChanges
	dirtyBytes  int

	coverage         changeCoverage
	storedStartIndex uint64

	// fence is nil except in a forced recovery. The checkpoint then counts fencedOwners, which replace owners.
	fence        *protocol.ShardFence
	fencedOwners ownerCounts
}

type roomChanges struct {
	room              *room
	record            record
	commits           []encodedCommit
	changeCount       int
	storedChangeIndex uint64
}

// Checkpoint implements [replication.StateMachine].
func (m *Machine) Checkpoint(positions []replication.Position, done func(error)) {
	changes := make([]*shardChanges, len(positions))
	for index, position := range positions {
		changes[index] = m.captureChanges(position)
	}
	slices.SortFunc(changes, func(a, b *shardChanges) int { return cmp.Compare(a.shard.id, b.shard.id) })
	table := m.openCheckpointTable()
	m.writeChanges(table, changes, m.dirtyBytes*3/2, func() { m.commitChanges(table, changes, done) })
}

func (m *Machine) openCheckpointTable() *tableWriter {
	table := &tableWriter{db: m.db, reclaimsDeletes: m.reclaimsDeletes}
	table.db.openTables[table] = struct{}{}
	if m.wasCheckpointOutOfSpace {
		table.requiredBytes = uint64(m.dirtyBytes)
	}
	return table
}

// commitChanges makes changes durable, which table has staged.
func (m *Machine) commitChanges(table *tableWriter, changes []*shardChanges, done func(error)) {
	m.runJob(table.db, func() error { return table.db.commitCheckpoint(table) }, func(err error) {
		delete(table.db.openTables, table)
		m.wasCheckpointOutOfSpace = errors.Is(err, syscall.ENOSPC)
		if err != nil {
			done(err)
		} else {
			m.reclaimSpans(table.reclaimableSpans)
			m.releaseShards(table.db, changes, done)
		}
	})
}

// writeChanges stages one shard per job, and leaves any error in table. It pauses between
// jobs until the dirty bytes reach urgentBytes.
func (m *Machine) writeChanges(table *tableWriter, changes []*shardChanges, urgentBytes int, done func()) {
	if len(changes) == 0 {
		done()
		return
	}
	loop := m.config.Loop
	start := loop.Now()
	m.runJob(table.db, func() error {
		if changes[0].tombstone != nil {
			table.err = cmp.Or(table.err, m.config.SavePrunedFormat())
		}
		if changes[0].fence != nil {
			changes[0].writeFencedShard(table)
		} else {
			changes[0].writeTo(table)
		}
		return nil
	}, func(error) { // the next job reports any error
		var pause time.Duration
		if m.dirtyBytes < urgentBytes {
			pause = m.getCheckpointPause(loop.Now().Sub(start))
		}
		loop.AfterFunc(pause, func() { m.writeChanges(table, changes[1:], urgentBytes, done) })
	})
}

func (m *Machine) captureChanges(position replication.Position) *shardChanges {
	s := m.getShard(position.Shard)
	s.coverage.advanceTo(m.config.GetAppliedIndex(position), m.config.Loop.WallTime(), m.config.ChangeRetention)
	changes := &shardChanges{
		shard:       s,
		position:    position.Encoded,
		owners:      m.codec.Append(nil, &s.owners),
		tombstone:   s.tombstone,
		indexWrites: s.indexWrites,
		rooms:       make([]roomChanges, len(s.dirtyRooms)),
		dirtyBytes:  s.dirtyBytes,

		coverage:         s.coverage,
		storedStartIndex: s.storedStartIndex,
	}
	for index, r := range s.dirtyRooms {
		r.isRecordShared = true
		changes.rooms[index] = roomChanges{r, r.record, r.log.commits, r.changeCount, r.storedChangeIndex}
	}
	return changes
}

// writeTo writes the sections in key order. It runs off the loop, so it reads only the IDs of the shard and its rooms.
func (c *shardChanges) writeTo(table *tableWriter) {
	id := c.shard.id
	c.writeTombstone(table)
	newOverlay(newIndexSpace(id), c.indexWrites, protocol.KeyRange{}).writeTo(table)
	c.writeChangeIndex(table)
	table.setKey(encodeSectionKey(id, sectionOwners), c.owners)
	c.writeRemnants(table)
	slices.SortFunc(c.rooms, func(a, b roomChanges) int { return cmp.Compare(a.room.id, b.room.id) })
	var buffer []byte
	for index := range c.rooms {
		if r := &c.rooms[index]; r.record.header.Exists() {
			buffer = wire.Append(buffer[:0], &r.record)
			table.setKey(encodeRecordKey(id, r.room.id), buffer)
		} else {
			table.deleteKey(encodeRecordKey(id, r.room.id))
		}
	}
	slices.SortStableFunc(c.rooms, func(a, b roomChanges) int { return len(a.room.id) - len(b.room.id) })
	var log writeLog
	var effect overlay
	for _, r := range c.rooms {
		log = appendWrites(log[:0], r.commits)
		space := newValueSpace(id, r.room.id)
		table.recordDeletes(space, log)
		effect.rebuild(space, log, protocol.KeyRange{})
		effect.writeTo(table)
	}
	table.setKey(encodeSectionKey(id, sectionPosition), c.position)
	table.splitIfLarge()
}

func (c *shardChanges) writeTombstone(table *tableWriter) {
	if c.tombstone != nil {
		table.setKey(encodeSectionKey(c.shard.id, sectionTombstone), wire.Append(nil, (*protocol.StoredTombstone)(c.tombstone)))
	}
}

// releaseShards releases one shard per iteration of the loop, so that commits do not wait for all of them.
func (m *Machine) releaseShards(db *database, changes []*shardChanges, done func(error)) {
	switch {
	case m.isClosed:
	case db.isClosed:
		done(errClosed)
	case len(changes) == 0:
		done(nil)
	default:
		if c := changes[0]; m.shards[c.shard.id] == c.shard {
			m.releaseChanges(c)
		}
		m.config.Loop.Post(func() { m.releaseShards(db, changes[1:], done) })
	}
}

// releaseChanges frees the memory of changes that are now stored.
func (m *Machine) releaseChanges(c *shardChanges) {
	s := c.shard
	s.indexWrites.dropPrefix(len(c.indexWrites))
	s.storedStartIndex = c.coverage.startIndex
	m.addDirtyBytes(s, -c.dirtyBytes)
	for _, stored := range c.rooms {
		r := stored.room
		r.log.dropPrefix(len(stored.commits))
		for index := range r.outbox { // a segment would otherwise retain its whole log entry
			r.outbox[index].Data = bytes.Clone(r.outbox[index].Data)
		}
		r.storedChangeIndex = stored.record.changeIndex
		r.changeCount -= stored.changeCount
		if r.changeCount == 0 {
			m.addToCache(r)
		}
	}
	s.dirtyRooms = slices.DeleteFunc(s.dirtyRooms, func(r *room) bool { return r.changeCount == 0 })
	if c.fence != nil {
		m.adoptFence(c)
	}
}
