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

const (
	// exportBytes is the size at which a part ends, and so does a reply.
	exportBytes = 256 << 10
	// partOverheadBytes bounds the number of empty rooms in a reply.
	partOverheadBytes = 256
)

// Export reads a shard's rooms as they were when it was opened. Until it is closed, it
// retains the tables of that moment and the writes that were not checkpointed.
type Export struct {
	machine         *Machine
	db              *database
	shard           protocol.ShardID
	records, values *pebble.Iterator
	hasStarted      bool
	// dirtyRooms is sorted, and takes precedence over records.
	dirtyRooms []exportedRoom

	// The position within a room that continues in another part, if part.Page.More is set.
	part    protocol.RoomPart
	recent  *overlay
	nextKey []byte

	request protocol.ExportRequest
	// listedCount is the progress of ExportIDs, and sizes and largest are that of ExportSizes.
	listedCount uint32
	sizes       sizeScan
	largest     []protocol.RoomSummary
	// changes is nil unless the export is from OpenChangeExport.
	changes *changeScan
}

type exportedRoom struct {
	id     protocol.RoomID
	record []byte
	// decodeWrites is nil unless the room is dirty, and lastCommit unless it has such writes.
	decodeWrites func() writeLog
	lastCommit   encodedCommit
}

func (r exportedRoom) compareID(id protocol.RoomID) int { return cmp.Compare(r.id, id) }

// OpenExport takes a snapshot of the rooms that request selects. It performs no I/O.
func (m *Machine) OpenExport(request *protocol.ExportRequest) (*Export, error) {
	return m.openExport(request, func(*room) bool { return true })
}

// openExport reads the dirty rooms that isSelected refuses from Pebble.
func (m *Machine) openExport(request *protocol.ExportRequest, isSelected func(*room) bool) (*Export, error) {
	s := m.getShard(request.Shard)
	if s.isDamaged {
		return nil, errDamaged
	}
	if err := s.coverage.postponed.checkNone(request.ContainsRoom); err != nil {
		return nil, err
	}
	bounds := span{encodeRecordKey(s.id, request.Start), encodeSectionKey(s.id, sectionRecords+1)}
	if request.End != "" {
		bounds.end = encodeRecordKey(s.id, max(request.Start, request.End))
	}
	// A checkpoint may be ingested between the two iterators. It changes only dirty rooms, and to the same effect as their writes.
	e := &Export{machine: m, db: m.db, shard: s.id, records: m.db.openIterator(bounds), values: m.db.openIterator(span{})}
	e.request, e.sizes = *request, sizeScan{iterator: e.values, start: request.Start, end: request.End}
	for _, r := range s.dirtyRooms {
		if request.ContainsRoom(r.id) && isSelected(r) {
			room := exportedRoom{id: r.id, record: m.codec.Append(nil, &record{header: r.header}), decodeWrites: r.log.takeSnapshot()}
			if count := len(r.log.commits); count > 0 {
				room.lastCommit = r.log.commits[count-1]
			}
			e.dirtyRooms = append(e.dirtyRooms, room)
		}
	}
	return e, nil
}

// Read yields the next parts. One Read is in progress at a time.
func (e *Export) Read(done func(*protocol.ExportReply, error)) {
	reply := &protocol.ExportReply{}
	e.machine.runJob(e.db, func() error { return e.fillReply(reply) }, func(err error) { done(reply, err) })
}

// SkipKeys omits the keys below minKey from the rest of the current room. It must not be called during a Read.
func (e *Export) SkipKeys(minKey []byte) {
	if e.part.Page.More && bytes.Compare(minKey, e.nextKey) > 0 {
		e.nextKey = bytes.Clone(minKey)
	}
}

// Close releases the snapshot. It must not be called during a Read.
func (e *Export) Close() {
	e.db.closeIterator(e.records)
	e.db.closeIterator(e.values)
	if e.changes != nil {
		e.db.closeIterator(e.changes.index)
	}
}

func (e *Export) startReading() {
	e.hasStarted = true
	slices.SortFunc(e.dirtyRooms, func(a, b exportedRoom) int { return a.compareID(b.id) })
	if e.request.Content == protocol.ExportSizes {
		e.values.SetBounds(encodeSectionKey(e.shard, sectionValues), encodeSectionKey(e.shard, sectionValues+1))
		e.values.First()
	} else {
		e.records.First()
	}
}

func (e *Export) fillReply(reply *protocol.ExportReply) error {
	if !e.hasStarted {
		e.startReading()
	}
	if e.changes != nil {
		return e.fillChangeReply(reply)
	}
	if e.request.Content == protocol.ExportSizes {
		return e.rankRooms(reply)
	}
	for size := 0; size < exportBytes && !reply.IsLast; size += partOverheadBytes {
		if !e.part.Page.More {
			room, isFound, err := e.takeNextRoom()
			reply.IsLast = !isFound
			if err != nil || !isFound {
				return err
			}
			var stored record
			if err := wire.Decode(room.record, &stored); err != nil {
				return err
			}
			if stored.header.IsRestoring() && e.request.Content == protocol.ExportValues {
				reply.RestoringRooms = append(reply.RestoringRooms, room.id)
				continue
			}
			if !stored.header.Exists() {
				continue // it was pruned after the last checkpoint
			}
			if e.request.Content == protocol.ExportCountedIDs {
				if stored.header.Epoch.IsCounted() {
					reply.Summaries = append(reply.Summaries, protocol.RoomSummary{Room: room.id})
				}
				continue
			}
			if e.request.Content == protocol.ExportIDs {
				if err := e.listRoom(room, reply); err != nil {
					return err
				}
				continue
			}
			e.beginRoom(room, &stored.header)
		}
		pageBytes, err := e.readPage(exportBytes)
		if err != nil {
			return err
		}
		reply.Parts = append(reply.Parts, e.part)
		e.part.Index++
		size += pageBytes
	}
	return nil
}

// listRoom omits a room that has only the records that outlive its deletion.
func (e *Export) listRoom(room exportedRoom, reply *protocol.ExportReply) error {
	hasContent, err := e.checkContent(room, func(key []byte) bool { return app.IsBookkeepingKey(key) && string(key) != app.RootRecordKey })
	if hasContent {
		e.listedCount++
		reply.Summaries = append(reply.Summaries, protocol.RoomSummary{Room: room.id})
		reply.IsLast = e.listedCount == e.request.MaxRooms
	}
	return err
}

// rankRooms takes one step through the stored rooms, and after the last one, measures the dirty rooms.
func (e *Export) rankRooms(reply *protocol.ExportReply) error {
	minBytes := 0
	if count := len(e.largest); count > 0 && count == int(e.request.MaxRooms) {
		minBytes = e.largest[count-1].ByteCount
	}
	err := e.sizes.readRooms(minBytes, func(summary protocol.RoomSummary) {
		if _, isDirty := slices.BinarySearchFunc(e.dirtyRooms, summary.Room, exportedRoom.compareID); !isDirty {
			e.largest = append(e.largest, summary)
		}
	})
	reply.IsLast = err == nil && !e.values.Valid()
	if reply.IsLast {
		err = e.measureDirtyRooms()
	}
	e.largest = protocol.KeepLargest(e.largest, int(e.request.MaxRooms))
	if reply.IsLast {
		reply.Summaries = e.largest
	}
	return err
}

func (e *Export) measureDirtyRooms() error {
	for _, room := range e.dirtyRooms {
		summary := protocol.RoomSummary{Room: room.id}
		e.beginRoom(room, &protocol.RoomHeader{})
		for hasMore := true; hasMore; hasMore = e.part.Page.More {
			pageBytes, err := e.readPage(exportBytes)
			if err != nil {
				return err
			}
			summary.KeyCount += len(e.part.Page.Entries)
			summary.ByteCount += pageBytes
		}
		if summary.KeyCount > 0 {
			e.largest = append(e.largest, summary)
		}
	}
	return nil
}

func (e *Export) takeNextRoom() (room exportedRoom, isFound bool, err error) {
	isFound = e.records.Valid()
	if isFound {
		room.id = protocol.RoomID(e.records.Key()[len(encodeRecordKey(e.shard, "")):])
	}
	if len(e.dirtyRooms) > 0 && (!isFound || e.dirtyRooms[0].id <= room.id) {
		if isFound && e.dirtyRooms[0].id == room.id {
			e.records.Next()
		}
		room, e.dirtyRooms, isFound = e.dirtyRooms[0], e.dirtyRooms[1:], true
	} else if isFound {
		room.record, err = e.records.ValueAndErr()
		room.record = bytes.Clone(room.record)
		e.records.Next()
	}
	return room, isFound, cmp.Or(err, e.records.Error())
}

func (e *Export) beginRoom(room exportedRoom, header *protocol.RoomHeader) {
	e.part = protocol.RoomPart{
		Room: room.id, Epoch: header.Epoch, Streams: header.Streams,
		AlarmTime: header.Metadata.AlarmTime, Schema: header.Metadata.Schema,
	}
	var log writeLog
	if room.decodeWrites != nil {
		log = room.decodeWrites()
	}
	e.recent, e.nextKey = newOverlay(newValueSpace(e.shard, room.id), log, protocol.KeyRange{}), nil
}

// readPage sets part.Page to the keys from nextKey, and advances past them.
func (e *Export) readPage(maxBytes int) (size int, err error) {
	space := newValueSpace(e.shard, e.part.Room)
	bounds := space.encodeSpan(e.nextKey, nil)
	e.values.SetBounds(bounds.start, bounds.end)
	for len(e.recent.points) > 0 && bytes.Compare(e.recent.points[0].key, bounds.start) < 0 {
		e.recent.points = e.recent.points[1:]
	}
	builder := pageBuilder{space: space, remainingBytes: maxBytes}
	err = builder.buildPastCorruption(e.values, bounds, func() error { return builder.mergeKeys(e.values, e.recent, false) })
	e.part.Page = builder.page
	if builder.page.More {
		e.nextKey = slices.Concat(builder.page.Entries[len(builder.page.Entries)-1].Key, []byte{0})
	}
	return maxBytes - builder.remainingBytes, err
}
