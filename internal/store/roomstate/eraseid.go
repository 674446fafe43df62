package roomstate

import (
	"cmp"
	"encoding/binary"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A room's ID is in the keys of its record, its values and its entries in the indexes. Pruning deletes all of those but
// the entry in the change index, which reports the room as deleted. An erasure prunes the room at once, and then expires that entry.

// PlanRoomPruning is like [Machine.PlanPruning] for one room, however recently that was released. It needs [protocol.Format6].
func (m *Machine) PlanRoomPruning(id protocol.ShardID, room protocol.RoomID, done func(protocol.PrunePlan, error)) {
	var result protocol.PrunePlan
	m.searchShard(id, func(search *pruneSearch) error {
		var header protocol.RoomHeader
		err := cmp.Or(search.readValue(encodeSectionKey(id, sectionTombstone), (*protocol.StoredTombstone)(&search.tombstone)),
			search.readValue(encodeRecordKey(id, room), &header))
		if err != nil || !header.Exists() || header.IsRestoring() || header.Metadata.AlarmTime != 0 {
			return err
		}
		plan, err := search.planPruning(room, &header)
		switch {
		case plan == nil:
		case !header.IsIdle():
			result.NeedsRelease = true
		default:
			plan.record.HadLegacyMarker = false // Its remnant would keep a hash of the ID.
			prune, _ := plan.buildCommand(&search.tombstone)
			result.Prune = &prune
		}
		return err
	}, func(err error) { done(result, err) })
}

// FindPrunedChange yields the highest log index under which the last checkpoint lists room as changed. That is
// zero if there is none, or if the room exists. It reads the shard's whole change index.
func (m *Machine) FindPrunedChange(id protocol.ShardID, room protocol.RoomID, done func(logIndex uint64, exists bool, err error)) {
	var logIndex uint64
	var exists bool
	m.searchShard(id, func(search *pruneSearch) error {
		if exists = search.findKey(encodeRecordKey(id, room)); exists {
			return nil
		}
		space := newChangeSpace(id)
		bounds := space.encodeSpan(nil, nil)
		search.iterator.SetBounds(bounds.start, bounds.end)
		for isValid := search.iterator.First(); isValid; isValid = search.iterator.Next() {
			if key := space.decodeKey(search.iterator.Key()); string(key[changePrefixSize:]) == string(room) {
				logIndex = binary.BigEndian.Uint64(key)
			}
		}
		return search.iterator.Error()
	}, func(err error) { done(logIndex, exists, err) })
}

// deleteReleaseEntries follows the pruning of room. A sweep has deleted its entries of earlier generations.
func (s *shard) deleteReleaseEntries(room protocol.RoomID) {
	if generation := s.tombstone.GetGeneration(); generation > 0 {
		s.moveIndexEntry(indexRelease, room, generation, 0)
		s.moveIndexEntry(indexRelease, room, generation-1, 0)
	}
}
