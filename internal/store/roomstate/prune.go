package roomstate

import (
	"bytes"
	"cmp"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// PrunedFormatVersion replaces FormatVersion in a snapshot chunk and in a data directory that has a
// tombstone. A build that would ignore the tombstone, and so reuse epochs, refuses them.
const PrunedFormatVersion = 2

// refreshHeader gives a room without a record the epoch of its shard's tombstone.
func (r *room) refreshHeader() {
	if t := r.shard.tombstone; t != nil && !r.header.Exists() {
		r.header.Epoch, r.header.Activation = t.Epoch, protocol.AbsentActivation
	}
}

func (s *shard) applySweep(sweep *protocol.Command) {
	if generation := s.tombstone.GetGeneration(); generation == sweep.CommitSeq {
		s.tombstone = s.tombstone.ApplySweep(sweep)
		s.indexWrites = append(s.indexWrites, protocol.Write{
			Kind: protocol.WriteDeleteRange, Key: []byte{indexRelease}, Value: encodeIndexKey(indexRelease, generation, ""),
		})
	}
}

// PruneCursor is the progress of one generation's search for empty rooms. The zero value starts a search.
type PruneCursor struct {
	generation uint64
	nextRoom   protocol.RoomID
}

// PlanPruning examines at most limit rooms that were last released in the shard's previous generation, and yields an OpPrune
// for each that stores nothing. Once no room remains, it yields only the OpSweep. It reads the last checkpoint, which is
// safe because a room changes only under a new epoch. It yields nothing until that checkpoint has the current generation.
func (m *Machine) PlanPruning(id protocol.ShardID, cursor PruneCursor, limit int, done func([]protocol.Command, PruneCursor, error)) {
	if generation := m.getShard(id).tombstone.GetGeneration(); cursor.generation != generation {
		cursor = PruneCursor{generation: generation}
	}
	var commands []protocol.Command
	var nextCursor PruneCursor
	m.searchShard(id, func(search *pruneSearch) error {
		search.cursor = cursor
		err := search.examineRooms(limit)
		commands, nextCursor = search.commands, search.cursor
		return err
	}, func(err error) {
		if err != nil {
			done(nil, cursor, err)
		} else {
			done(commands, nextCursor, nil)
		}
	})
}

// searchShard runs work on the last checkpoint of a shard, of which the store need not have a replica.
func (m *Machine) searchShard(id protocol.ShardID, work func(*pruneSearch) error, done func(error)) {
	db := m.db
	search := &pruneSearch{iterator: db.openIterator(span{encodeShardPrefix(id), encodeShardPrefix(id + 1)}), shard: id}
	if s := m.shards[id]; s != nil {
		search.lostPeriods = s.coverage.timeline.lostPeriods
	}
	m.runJob(db, func() error { return cmp.Or(work(search), search.err) }, func(err error) {
		db.closeIterator(search.iterator)
		done(err)
	})
}

// pruneSearch reads one snapshot of a shard.
type pruneSearch struct {
	iterator *pebble.Iterator
	shard    protocol.ShardID
	cursor   PruneCursor
	commands []protocol.Command
	// lostPeriods and tombstone are the shard's.
	lostPeriods []protocol.LostPeriod
	tombstone   protocol.Tombstone
	// err keeps the first error of a seek, which the iterator forgets at the next.
	err error
}

func (s *pruneSearch) examineRooms(limit int) error {
	err := s.readValue(encodeSectionKey(s.shard, sectionTombstone), (*protocol.StoredTombstone)(&s.tombstone))
	if err != nil || s.tombstone.Generation != s.cursor.generation {
		return err
	}
	room, isFound := s.takeNextRoom()
	if !isFound {
		s.commands = []protocol.Command{{Operation: protocol.OpSweep, CommitSeq: s.cursor.generation}}
	}
	for roomCount := 1; isFound; roomCount++ {
		if err := s.examineRoom(room); err != nil || roomCount == limit {
			return err
		}
		room, isFound = s.takeNextRoom()
	}
	return nil
}

func (s *pruneSearch) takeNextRoom() (room protocol.RoomID, isFound bool) {
	var prefix []byte
	switch s.cursor.generation {
	case 0:
		return "", false
	case 1, s.tombstone.UpgradeGeneration: // generation 0 has no index, because replicas of an earlier release would lack it
		prefix = encodeRecordKey(s.shard, "")
	default:
		prefix = s.encodeReleaseKey(s.cursor.generation-1, "")
	}
	if !s.seekKey(append(prefix, s.cursor.nextRoom...)) || !bytes.HasPrefix(s.iterator.Key(), prefix) {
		return "", false
	}
	room = protocol.RoomID(s.iterator.Key()[len(prefix):])
	s.cursor.nextRoom = room + "\x00"
	return room, true
}

// examineRoom adds an OpPrune if room is released and stores nothing.
func (s *pruneSearch) examineRoom(room protocol.RoomID) error {
	if s.findKey(s.encodeReleaseKey(s.cursor.generation, room)) {
		return nil
	}
	var header protocol.RoomHeader // a record starts with it
	err := s.readValue(encodeRecordKey(s.shard, room), &header)
	if err != nil || !header.Exists() || header.Owner != 0 || header.Metadata.AlarmTime != 0 {
		return err
	}
	plan, err := s.planPruning(room, &header)
	if plan != nil {
		if prune, isAllowed := plan.buildCommand(&s.tombstone); isAllowed {
			s.commands = append(s.commands, prune)
		}
	}
	return err
}

// planPruning returns nil if room has a key that must stay.
func (s *pruneSearch) planPruning(room protocol.RoomID, header *protocol.RoomHeader) (*prunePlan, error) {
	plan := newPrunePlan(room, header, s.lostPeriods)
	prefix := newValueSpace(s.shard, room).encodeKey(nil)
	for isValid := s.seekKey(prefix); isValid && bytes.HasPrefix(s.iterator.Key(), prefix); isValid = s.iterator.Next() {
		key := s.iterator.Key()[len(prefix):]
		if !app.IsVisitKey(key) || app.IsRevocationKey(key) {
			return nil, nil
		}
		value, err := s.iterator.ValueAndErr()
		if err = cmp.Or(err, plan.addKey(key, value)); err != nil {
			return nil, err
		}
	}
	return &plan, s.iterator.Error()
}

func (s *pruneSearch) encodeReleaseKey(generation uint64, room protocol.RoomID) []byte {
	return newIndexSpace(s.shard).encodeKey(encodeIndexKey(indexRelease, generation, room))
}

func (s *pruneSearch) seekKey(key []byte) (isValid bool) {
	isValid = s.iterator.SeekGE(key)
	s.err = cmp.Or(s.err, s.iterator.Error())
	return isValid
}

func (s *pruneSearch) findKey(key []byte) bool {
	return s.seekKey(key) && bytes.Equal(s.iterator.Key(), key)
}

// readValue leaves value zero if key is absent. Byte slices in value are valid until the next seek.
func (s *pruneSearch) readValue(key []byte, value wire.Value) error {
	if !s.findKey(key) {
		return nil
	}
	data, err := s.iterator.ValueAndErr()
	if err != nil {
		return err
	}
	return wire.Decode(data, value)
}
