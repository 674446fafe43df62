package roomstate

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// fenceWriter applies a [protocol.ShardFence] within the checkpoint that stores the position of a forced recovery.
// A crash therefore leaves either the old replica or a completely fenced one. The result consists of ordinary
// records, which the other replicas receive in a snapshot, so it needs no new format. Nothing is applied to the shard meanwhile.
type fenceWriter struct {
	*shardChanges
	fence protocol.ShardFence
	table *tableWriter
	// iterator reads the shard's previous checkpoint.
	iterator *pebble.Iterator
	// hasCorruptRecords says that iterator cannot read all room records. The fence then
	// covers readableRooms, and leaves the corrupt blocks in place, so that their rooms do not look absent. See [deferredFences].
	hasCorruptRecords bool
	readableRooms     []protocol.RoomID
	// earlierFences is the shard's list before this fence.
	earlierFences deferredFences
}

// writeFencedShard is like [shardChanges.writeTo], but also rewrites the rooms that have not changed.
func (c *shardChanges) writeFencedShard(table *tableWriter) {
	id := c.shard.id
	iterator, err := table.db.pebble.NewIter(&pebble.IterOptions{LowerBound: encodeShardPrefix(id), UpperBound: encodeShardPrefix(id + 1)})
	if err != nil {
		table.err = cmp.Or(table.err, err)
		return
	}
	w := fenceWriter{shardChanges: c, fence: *c.fence, table: table, iterator: iterator, earlierFences: c.coverage.fences}
	if err = table.db.verifySpan(getRecordSpan(id)); isCorruption(err) {
		w.hasCorruptRecords = true
		w.readableRooms, err = table.db.listReadableRooms(id)
	}
	w.recordError(err)
	if w.hasCorruptRecords || len(w.earlierFences) > 0 {
		c.coverage.fences = append(slices.Clip(w.earlierFences), w.fence)
	}
	slices.SortFunc(c.rooms, func(a, b roomChanges) int { return cmp.Compare(a.room.id, b.room.id) })
	c.writeTombstone(table)
	w.writeIndexes()
	c.writeChangeIndex(table)
	table.setKey(encodeSectionKey(id, sectionOwners), wire.Append(nil, &c.fencedOwners))
	c.writeRemnants(table)
	w.visitFencedRecords(func(room protocol.RoomID, fenced *record) {
		if fenced.header.Exists() {
			table.setKey(encodeRecordKey(id, room), wire.Append(nil, fenced))
		} else {
			table.deleteKey(encodeRecordKey(id, room))
		}
		table.splitIfLarge()
	})
	w.writeValuesWithoutSessions()
	table.setKey(encodeSectionKey(id, sectionPosition), c.position)
	_ = iterator.Close() // repeats the error that its reader has seen
}

func (w *fenceWriter) recordError(err error) { w.table.err = cmp.Or(w.table.err, err) }

// writeIndexes moves the entries of the owner index to [protocol.FencedOwner]. A restore's rooms are listed last, because no other owner is lower.
func (w *fenceWriter) writeIndexes() {
	space := newIndexSpace(w.shard.id)
	deletion := protocol.Write{Kind: protocol.WriteDeleteRange, Key: []byte{indexOwner}, Value: []byte{indexOwner + 1}}
	newOverlay(space, append(slices.Clip(w.indexWrites), deletion), protocol.KeyRange{}).writeTo(w.table)
	var restoreKeys [][]byte
	w.visitFencedRecords(func(room protocol.RoomID, fenced *record) {
		owner := fenced.header.Owner
		w.fencedOwners.addRooms(owner, 1)
		if key := space.encodeKey(encodeIndexKey(indexOwner, uint64(owner), room)); owner == protocol.FencedOwner {
			w.table.setKey(key, nil)
		} else if owner != 0 {
			restoreKeys = append(restoreKeys, key)
		}
	})
	slices.SortFunc(restoreKeys, bytes.Compare)
	for _, key := range restoreKeys {
		w.table.setKey(key, nil)
	}
}

// visitFencedRecords visits the stored and the changed rooms in the order of their IDs. The record is valid only during the call.
func (w *fenceWriter) visitFencedRecords(visit func(protocol.RoomID, *record)) {
	fenceRecord := func(room protocol.RoomID, current record) {
		w.earlierFences.fenceRecord(&current)
		if current.header.Exists() {
			current.header = w.fence.FenceHeader(current.header)
		}
		current.fenceCount = len(w.coverage.fences)
		visit(room, &current)
	}
	changed := w.rooms
	w.visitStoredRecords(func(room protocol.RoomID, stored record) {
		for ; len(changed) > 0 && changed[0].room.id < room; changed = changed[1:] {
			fenceRecord(changed[0].room.id, changed[0].record)
		}
		if len(changed) == 0 || changed[0].room.id != room {
			fenceRecord(room, stored)
		}
	})
	for _, r := range changed {
		fenceRecord(r.room.id, r.record)
	}
}

// visitStoredRecords visits the readable rooms of the previous checkpoint in the order of their IDs.
func (w *fenceWriter) visitStoredRecords(visit func(protocol.RoomID, record)) {
	if w.hasCorruptRecords {
		for _, room := range w.readableRooms {
			var stored record
			if w.recordError(w.table.db.readValue(encodeRecordKey(w.shard.id, room), &stored)); w.table.err != nil {
				return
			}
			visit(room, stored)
		}
		return
	}
	bounds := getRecordSpan(w.shard.id)
	w.iterator.SetBounds(bounds.start, bounds.end)
	for isValid := w.iterator.First(); isValid; isValid = w.iterator.Next() {
		var stored record
		data, err := w.iterator.ValueAndErr()
		if w.recordError(cmp.Or(err, wire.Decode(data, &stored))); w.table.err != nil {
			return
		}
		visit(protocol.RoomID(w.iterator.Key()[len(bounds.start):]), stored)
	}
	w.recordError(w.iterator.Error())
}

// writeValuesWithoutSessions writes the changed values and deletes all sessions,
// as a restore does. Their clients may have been told of frames that the room no longer has.
func (w *fenceWriter) writeValuesWithoutSessions() {
	commits := make(map[protocol.RoomID][]encodedCommit, len(w.rooms))
	rooms, err := w.listRoomsWithSessions()
	if isCorruption(err) { // Any room may have sessions.
		w.visitStoredRecords(func(room protocol.RoomID, _ record) { rooms = append(rooms, room) })
	} else {
		w.recordError(err)
	}
	for _, r := range w.rooms {
		commits[r.room.id] = r.commits
		rooms = append(rooms, r.room.id)
	}
	slices.SortFunc(rooms, func(a, b protocol.RoomID) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	deletion := newSessionDeletion()
	var effect overlay
	for _, room := range slices.Compact(rooms) {
		effect.rebuild(newValueSpace(w.shard.id, room), append(appendWrites(nil, commits[room]), deletion), protocol.KeyRange{})
		effect.writeTo(w.table)
	}
}

func (w *fenceWriter) listRoomsWithSessions() (rooms []protocol.RoomID, err error) {
	const lengthSize = 4 // of the room ID; see newValueSpace
	section := encodeSectionKey(w.shard.id, sectionValues)
	w.iterator.SetBounds(section, encodeShardPrefix(w.shard.id+1))
	seekPrefix := func(key, prefix []byte) bool {
		isValid := w.iterator.SeekGE(key)
		err = cmp.Or(err, w.iterator.Error())
		return isValid && bytes.HasPrefix(w.iterator.Key(), prefix)
	}
	for next := section; seekPrefix(next, section); {
		suffix := w.iterator.Key()[len(section):]
		room := protocol.RoomID(suffix[lengthSize:][:binary.BigEndian.Uint32(suffix)])
		space := newValueSpace(w.shard.id, room)
		if sessions := space.encodeKey([]byte(app.SessionKeyPrefix)); seekPrefix(sessions, sessions) {
			rooms = append(rooms, room)
		}
		next = space.encodeSpan(nil, nil).end
	}
	return rooms, err
}

// adoptFence discards the rooms in memory, which predate the fence that c has stored. None of them is dirty.
func (m *Machine) adoptFence(c *shardChanges) {
	s := c.shard
	for _, r := range s.rooms {
		m.removeFromCache(r)
	}
	clear(s.rooms)
	s.skippedRooms = nil
	m.dropHistory(s)
	s.owners = c.fencedOwners
	s.tombstone = c.tombstone
	s.coverage.timeline = c.coverage.timeline
	s.coverage.fences = c.coverage.fences
	s.coverage.postponed = c.coverage.postponed
}
