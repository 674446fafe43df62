package roomstate

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// probeBytes is the size of the pages in which an export looks for a key that makes a room exist.
const probeBytes = 1 << 10

// changeScan is the state of an [Export] of ExportChanges or ExportIncrement.
type changeScan struct {
	position  protocol.LogPosition
	isExpired bool
	// index reads the entries after the request's Since. It is nil if the export has all rooms.
	index *pebble.Iterator
	// pendingRooms has the changed rooms that the export has not reached, in ascending order.
	pendingRooms []protocol.RoomID

	// history, if hasHistory is set, has all changes after Since, and roomChanges has them by room.
	history     []recentChange
	hasHistory  bool
	roomChanges map[protocol.RoomID][]recentChange
	// pendingWrites is the rest of the current room's delta.
	pendingWrites []protocol.Write
	isDelta       bool
}

// OpenChangeExport is like OpenExport, for ExportChanges and ExportIncrement. position is that of the applied state.
func (m *Machine) OpenChangeExport(request *protocol.ExportRequest, position protocol.LogPosition) (*Export, error) {
	s, since := m.getShard(request.Shard), request.Since
	position.Origin = s.coverage.lineage.current.EntryOrigin
	scan := &changeScan{position: position, isExpired: since != nil && !s.coverage.hasChangesBetween(since, position)}
	// A dirty room that has not changed since the last checkpoint has the same content in Pebble.
	e, err := m.openExport(request, func(r *room) bool { return since == nil || r.changeIndex > since.Index })
	if err != nil {
		return nil, err
	}
	e.changes = scan
	if scan.isExpired {
		return e, nil
	}
	if since != nil {
		scan.index = m.db.openIterator(newChangeSpace(s.id).encodeSpan(encodeChangeKey(since.Index+1, ""), nil))
	}
	if request.Content == protocol.ExportIncrement {
		scan.history, scan.hasHistory = m.readHistory(s, request, position.Index)
	}
	return e, nil
}

// listChangedRooms joins the stored entries with the dirty rooms. A checkpoint
// that is ingested while the export opens adds entries only for rooms that are among those.
func (e *Export) listChangedRooms() error {
	scan, space := e.changes, newChangeSpace(e.shard)
	for isValid := scan.index.First(); isValid; isValid = scan.index.Next() {
		if id := protocol.RoomID(space.decodeKey(scan.index.Key())[changePrefixSize:]); e.request.ContainsRoom(id) {
			scan.pendingRooms = append(scan.pendingRooms, id)
		}
	}
	for _, room := range e.dirtyRooms {
		scan.pendingRooms = append(scan.pendingRooms, room.id)
	}
	slices.Sort(scan.pendingRooms)
	scan.pendingRooms = slices.Compact(scan.pendingRooms)
	scan.roomChanges = map[protocol.RoomID][]recentChange{}
	for _, change := range scan.history {
		scan.roomChanges[change.room] = append(scan.roomChanges[change.room], change)
	}
	return scan.index.Error()
}

// takeChangedRoom is like takeNextRoom. A pruned room may have no record.
func (e *Export) takeChangedRoom() (room exportedRoom, isFound bool, err error) {
	scan := e.changes
	if scan.index == nil {
		return e.takeNextRoom()
	}
	if len(scan.pendingRooms) == 0 {
		return room, false, nil
	}
	room.id, scan.pendingRooms = scan.pendingRooms[0], scan.pendingRooms[1:]
	if len(e.dirtyRooms) > 0 && e.dirtyRooms[0].id == room.id {
		room, e.dirtyRooms = e.dirtyRooms[0], e.dirtyRooms[1:]
	} else if key := encodeRecordKey(e.shard, room.id); e.records.SeekGE(key) && bytes.Equal(e.records.Key(), key) {
		room.record, err = e.records.ValueAndErr()
		room.record = bytes.Clone(room.record)
	}
	return room, true, cmp.Or(err, e.records.Error())
}

func (e *Export) fillChangeReply(reply *protocol.ExportReply) error {
	scan := e.changes
	reply.Changes = &protocol.ChangeReply{Position: scan.position, IsExpired: scan.isExpired}
	if scan.isExpired {
		reply.IsLast = true
		return nil
	}
	if scan.index != nil && scan.roomChanges == nil {
		if err := e.listChangedRooms(); err != nil {
			return err
		}
	}
	for size := 0; size < exportBytes; size += partOverheadBytes {
		if !e.part.Page.More {
			room, isFound, err := e.takeChangedRoom()
			if err != nil || !isFound {
				reply.IsLast = true
				return err
			}
			var header protocol.RoomHeader // a record starts with it
			if room.record != nil {
				if err := wire.Decode(room.record, &header); err != nil {
					return err
				}
			}
			if header.IsRestoring() {
				reply.RestoringRooms = append(reply.RestoringRooms, room.id)
				continue
			}
			if e.request.Content == protocol.ExportChanges {
				hasContent, err := e.checkContent(room, app.IsBookkeepingKey)
				if err != nil {
					return err
				}
				reply.Changes.Rooms = append(reply.Changes.Rooms, protocol.RoomChange{Room: room.id, IsDeleted: !hasContent})
				continue
			}
			e.beginIncrement(room, &header)
		}
		partBytes, err := e.addIncrementPart(reply.Changes)
		if err != nil {
			return err
		}
		size += partBytes
	}
	return nil
}

// checkContent reports whether room has a key for which isIgnored is false.
func (e *Export) checkContent(room exportedRoom, isIgnored func(key []byte) bool) (hasContent bool, err error) {
	// For a busy room, the last write usually answers that, without a sort of all its recent writes.
	if room.lastCommit != nil {
		writes := appendWrites(nil, []encodedCommit{room.lastCommit})
		for _, point := range newOverlay(nil, writes, protocol.KeyRange{}).points {
			if point.write.Kind == protocol.WritePut && !isIgnored(point.write.Key) {
				return true, nil
			}
		}
	}
	e.beginRoom(room, &protocol.RoomHeader{})
	for hasMore := true; hasMore && !hasContent; hasMore = e.part.Page.More {
		if _, err := e.readPage(probeBytes); err != nil {
			return false, err
		}
		hasContent = slices.ContainsFunc(e.part.Page.Entries, func(entry protocol.Entry) bool { return !isIgnored(entry.Key) })
	}
	e.part = protocol.RoomPart{}
	return hasContent, nil
}

func (e *Export) beginIncrement(room exportedRoom, header *protocol.RoomHeader) {
	scan := e.changes
	changes := scan.roomChanges[room.id]
	scan.isDelta = scan.hasHistory && !slices.ContainsFunc(changes, func(change recentChange) bool { return change.needsWholeRoom })
	if scan.isDelta {
		room.decodeWrites = nil
		scan.pendingWrites = reduceWrites(changes)
	}
	if !header.Exists() {
		header = &protocol.RoomHeader{}
	}
	e.beginRoom(room, header)
}

// reduceWrites returns the net effect of changes.
func reduceWrites(changes []recentChange) (writes []protocol.Write) {
	var commits []encodedCommit
	for _, change := range changes {
		if change.commit != nil {
			commits = append(commits, change.commit)
		}
	}
	log := appendWrites(nil, commits)
	for _, write := range log {
		if write.Kind == protocol.WriteDeleteRange {
			writes = append(writes, write)
		}
	}
	for _, point := range newOverlay(nil, log, protocol.KeyRange{}).points { // they take precedence over the ranges
		writes = append(writes, *point.write)
	}
	return writes
}

func (e *Export) addIncrementPart(reply *protocol.ChangeReply) (size int, err error) {
	scan := e.changes
	var writes []protocol.Write
	if scan.isDelta {
		count := 0
		for ; count < len(scan.pendingWrites) && size < exportBytes; count++ {
			size += len(scan.pendingWrites[count].Key) + len(scan.pendingWrites[count].Value)
		}
		writes, scan.pendingWrites = scan.pendingWrites[:count], scan.pendingWrites[count:]
		e.part.Page.More = len(scan.pendingWrites) > 0
	} else {
		size, err = e.readPage(exportBytes)
	}
	reply.Parts = append(reply.Parts, protocol.IncrementPart{RoomPart: e.part, IsDelta: scan.isDelta, Writes: writes})
	e.part.Index++
	return size, err
}
