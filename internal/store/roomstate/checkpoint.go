package roomstate

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

// shardChanges is an immutable copy of what a checkpoint stores for one shard. The
// shard keeps its changes until the checkpoint has succeeded, so a failure needs no undo.
type shardChanges struct {
	shard       *shard
	position    []byte
	owners      []byte
	indexWrites writeLog
	rooms       []roomChanges
	dirtyBytes  int
}

type roomChanges struct {
	room        *room
	record      []byte
	writes      writeLog
	changeCount int
}

// Checkpoint implements [replication.StateMachine].
func (m *Machine) Checkpoint(positions []replication.Position, done func(error)) {
	changes := make([]*shardChanges, len(positions))
	for index, position := range positions {
		changes[index] = m.captureChanges(position)
	}
	slices.SortFunc(changes, func(a, b *shardChanges) int { return cmp.Compare(a.shard.id, b.shard.id) })
	table := &tableWriter{db: m.db}
	m.runJob(table.db, func() error {
		for _, c := range changes {
			c.writeTo(table)
		}
		return table.db.commitCheckpoint(table)
	}, func(err error) {
		for _, c := range changes {
			if err == nil && m.shards[c.shard.id] == c.shard {
				m.releaseChanges(c)
			}
		}
		done(err)
	})
}

func (m *Machine) captureChanges(position replication.Position) *shardChanges {
	s := m.getShard(position.Shard)
	changes := &shardChanges{
		shard:       s,
		position:    position.Encoded,
		owners:      m.codec.Append(nil, &s.owners),
		indexWrites: s.indexWrites,
		rooms:       make([]roomChanges, len(s.dirtyRooms)),
		dirtyBytes:  s.dirtyBytes,
	}
	var buffer []byte
	for index, r := range s.dirtyRooms {
		buffer = m.codec.Append(buffer[:0], &r.record)
		changes.rooms[index] = roomChanges{r, bytes.Clone(buffer), r.writes, r.changeCount}
	}
	return changes
}

// writeTo writes the sections in key order. It runs off the loop, so it reads only the IDs of the shard and its rooms.
func (c *shardChanges) writeTo(table *tableWriter) {
	id := c.shard.id
	newOverlay(newIndexSpace(id), c.indexWrites, protocol.KeyRange{}).writeTo(table)
	table.setKey(encodeSectionKey(id, sectionOwners), c.owners)
	slices.SortFunc(c.rooms, func(a, b roomChanges) int { return cmp.Compare(a.room.id, b.room.id) })
	for _, r := range c.rooms {
		table.setKey(encodeRecordKey(id, r.room.id), r.record)
	}
	slices.SortStableFunc(c.rooms, func(a, b roomChanges) int { return len(a.room.id) - len(b.room.id) })
	for _, r := range c.rooms {
		newOverlay(newValueSpace(id, r.room.id), r.writes, protocol.KeyRange{}).writeTo(table)
	}
	table.setKey(encodeSectionKey(id, sectionPosition), c.position)
	table.splitIfLarge()
}

// releaseChanges frees the memory of changes that are now stored.
func (m *Machine) releaseChanges(c *shardChanges) {
	s := c.shard
	s.indexWrites.dropPrefix(len(c.indexWrites))
	m.addDirtyBytes(s, -c.dirtyBytes)
	for _, stored := range c.rooms {
		r := stored.room
		r.writes.dropPrefix(len(stored.writes))
		for index := range r.outbox { // a segment would otherwise retain its whole log entry
			r.outbox[index].Data = bytes.Clone(r.outbox[index].Data)
		}
		if r.changeCount -= stored.changeCount; r.changeCount == 0 {
			m.addToCache(r)
		}
	}
	s.dirtyRooms = slices.DeleteFunc(s.dirtyRooms, func(r *room) bool { return r.changeCount == 0 })
}
