package roomstate

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// ownerCounts lists the owners of a shard's rooms, in ascending order. It spares
// a scan of the owner index while all of them are alive.
type ownerCounts []ownerCount

type ownerCount struct {
	owner     protocol.Incarnation
	roomCount int
}

func (o *ownerCounts) VisitFields(c *wire.Codec) {
	wire.ListFunc(c, (*[]ownerCount)(o), func(c *wire.Codec, count *ownerCount) {
		wire.Fixed64(c, &count.owner)
		wire.Int(c, &count.roomCount)
	})
}

func (o *ownerCounts) addRooms(owner protocol.Incarnation, delta int) {
	if owner == 0 {
		return
	}
	index, isFound := slices.BinarySearchFunc(*o, owner, func(count ownerCount, owner protocol.Incarnation) int {
		return cmp.Compare(count.owner, owner)
	})
	if !isFound {
		*o = slices.Insert(*o, index, ownerCount{owner: owner})
	}
	if (*o)[index].roomCount += delta; (*o)[index].roomCount == 0 {
		*o = slices.Delete(*o, index, index+1)
	}
}

func (s *shard) updateIndexes(r *room, oldOwner protocol.Incarnation, oldAlarmTime int64) {
	if owner := r.header.Owner; owner != oldOwner {
		s.moveIndexEntry(indexOwner, r.id, uint64(oldOwner), uint64(owner))
		s.owners.addRooms(oldOwner, -1)
		s.owners.addRooms(owner, 1)
		if owner == 0 && r.header.Exists() { // A pruned room has no entry.
			s.moveIndexEntry(indexRelease, r.id, 0, s.tombstone.GetGeneration())
		}
	}
	if alarmTime := r.header.Metadata.AlarmTime; alarmTime != oldAlarmTime {
		s.moveIndexEntry(indexAlarm, r.id, encodeAlarmTime(oldAlarmTime), encodeAlarmTime(alarmTime))
		if alarmTime != 0 {
			s.alarmLowerBound = min(s.alarmLowerBound, encodeAlarmTime(alarmTime))
		}
	}
}

// moveIndexEntry changes the value under which index lists room. Zero values are not listed.
func (s *shard) moveIndexEntry(index byte, room protocol.RoomID, oldValue, newValue uint64) {
	if oldValue != 0 {
		s.indexWrites = append(s.indexWrites, protocol.Write{Kind: protocol.WriteDelete, Key: encodeIndexKey(index, oldValue, room)})
	}
	if newValue != 0 {
		s.indexWrites = append(s.indexWrites, protocol.Write{Kind: protocol.WritePut, Key: encodeIndexKey(index, newValue, room)})
	}
}

// encodeAlarmTime maps the times before 1970 to the earliest indexed value.
func encodeAlarmTime(alarmTime int64) uint64 {
	if alarmTime < 0 {
		return 1
	}
	return uint64(alarmTime)
}

// IndexEntry is an element of an index. Indexes are ordered by Value and then by Room.
type IndexEntry struct {
	// Value is the alarm time or the owner.
	Value uint64
	Room  protocol.RoomID
}

// ScanAlarms yields the next entries after cursor, at most limit, whose alarm is due at now,
// in Unix milliseconds. It yields none at the end. If it knows without reading that none
// is due, it returns false and does not call done. A shard allows one scan at a time.
func (m *Machine) ScanAlarms(id protocol.ShardID, now int64, cursor IndexEntry, limit int, done func([]IndexEntry, error)) bool {
	s, dueTime := m.getShard(id), encodeAlarmTime(now)
	lowerBound := s.alarmLowerBound
	if lowerBound > dueTime {
		return false
	}
	s.alarmLowerBound = math.MaxUint64 // collects the alarms that are set during the scan
	m.scanIndex(s, indexAlarm, cursor, []byte{indexAlarm + 1}, limit, func(entries []IndexEntry, err error) {
		if err == nil && cursor == (IndexEntry{}) {
			lowerBound = math.MaxUint64
			if len(entries) > 0 {
				lowerBound = entries[0].Value
			}
		}
		s.alarmLowerBound = min(s.alarmLowerBound, lowerBound)
		done(slices.DeleteFunc(entries, func(entry IndexEntry) bool { return entry.Value > dueTime }), err)
	})
	return true
}

// ScanOwners is like ScanAlarms, for the rooms of the owners that isSelected accepts.
func (m *Machine) ScanOwners(
	id protocol.ShardID, isSelected func(protocol.Incarnation) bool, cursor IndexEntry, limit int, done func([]IndexEntry, error),
) bool {
	s := m.getShard(id)
	index := slices.IndexFunc(s.owners, func(count ownerCount) bool { return uint64(count.owner) >= cursor.Value && isSelected(count.owner) })
	if index < 0 {
		return false
	}
	owner := uint64(s.owners[index].owner)
	if owner != cursor.Value {
		cursor = IndexEntry{Value: owner}
	}
	var end []byte
	if owner < math.MaxUint64 {
		end = encodeIndexKey(indexOwner, owner+1, "")
	}
	m.scanIndex(s, indexOwner, cursor, end, limit, func(entries []IndexEntry, err error) {
		if err != nil || len(entries) > 0 || end == nil || !m.ScanOwners(id, isSelected, IndexEntry{Value: owner + 1}, limit, done) {
			done(entries, err)
		}
	})
	return true
}

// CountOwnedRooms returns the number of the shard's rooms whose owner isSelected accepts.
func (m *Machine) CountOwnedRooms(id protocol.ShardID, isSelected func(protocol.Incarnation) bool) (roomCount int) {
	for _, count := range m.getShard(id).owners {
		if isSelected(count.owner) {
			roomCount += count.roomCount
		}
	}
	return roomCount
}

// typicalIndexKeySize converts a number of index entries to a page size.
const typicalIndexKeySize = 64

func (m *Machine) scanIndex(s *shard, index byte, cursor IndexEntry, end []byte, limit int, done func([]IndexEntry, error)) {
	start := append(encodeIndexKey(index, cursor.Value, cursor.Room), 0)
	keyRange := protocol.KeyRange{Start: start, End: end, MaxBytes: uint32(limit * typicalIndexKeySize)}
	log := s.indexWrites
	m.readPage(newIndexSpace(s.id), func() writeLog { return log }, keyRange, func(page protocol.Page, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		var entries []IndexEntry
		for _, entry := range page.Entries[:min(limit, len(page.Entries))] {
			entries = append(entries, IndexEntry{binary.BigEndian.Uint64(entry.Key[1:]), protocol.RoomID(entry.Key[indexPrefixSize:])})
		}
		done(entries, nil)
	})
}
