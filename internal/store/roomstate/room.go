package roomstate

import (
	"cmp"
	"container/list"
	"slices"
	"unsafe"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// roomOverheadBytes covers a room, its map entry and its list element.
const roomOverheadBytes = int(unsafe.Sizeof(room{})+unsafe.Sizeof(list.Element{})) + 48

// room is either dirty, which keeps it in memory until a checkpoint, or in the cache.
type room struct {
	record
	id    protocol.RoomID
	shard *shard
	log   commitLog
	// changeCount is the number of applied commands that no checkpoint has stored.
	changeCount int
	// storedChangeIndex is the changeIndex of the last checkpoint.
	storedChangeIndex uint64
	// isRecordShared says that a checkpoint may be reading the slices of record.
	isRecordShared bool
	// hasDeferredFence says that the stored record, sessions and owner index lack a fence that header includes.
	hasDeferredFence bool
	cacheElement     *list.Element
}

// unshareRecord must precede any change of record.
func (r *room) unshareRecord() {
	if r.isRecordShared {
		r.header.Streams, r.outbox, r.isRecordShared = slices.Clone(r.header.Streams), slices.Clone(r.outbox), false
	}
}

func (r *room) estimateSize() int {
	if r.remnant != nil {
		return roomOverheadBytes + len(r.id) + int(unsafe.Sizeof(*r.remnant))
	}
	if !r.header.Exists() { // it shares the HostState of the tombstone
		return roomOverheadBytes + len(r.id)
	}
	size := roomOverheadBytes + len(r.id) + len(r.header.Metadata.HostState) +
		cap(r.header.Streams)*int(unsafe.Sizeof(protocol.StreamState{})) +
		cap(r.outbox)*int(unsafe.Sizeof(protocol.OutboxSegment{}))
	for _, segment := range r.outbox {
		size += len(segment.Data)
	}
	return size
}

// GetHeader returns the header of room, which the caller must not modify or retain.
func (m *Machine) GetHeader(id protocol.ShardID, room protocol.RoomID) (*protocol.RoomHeader, error) {
	r, err := m.getRoom(m.getShard(id), room)
	if err != nil {
		return nil, err
	}
	return &r.header, nil
}

// GetOutbox returns the stored outbox of room, which the caller must not modify or retain.
func (m *Machine) GetOutbox(id protocol.ShardID, room protocol.RoomID) ([]protocol.OutboxSegment, error) {
	r, err := m.getRoom(m.getShard(id), room)
	if err != nil {
		return nil, err
	}
	return r.outbox, nil
}

// getRoom reads Pebble on a cache miss. This is the only read on the loop: entries
// apply in order, and each needs its rooms' headers.
func (m *Machine) getRoom(s *shard, id protocol.RoomID) (*room, error) {
	if r := s.rooms[id]; r != nil {
		if r.cacheElement != nil {
			m.cache.MoveToBack(r.cacheElement)
		}
		r.refreshHeader()
		return r, nil
	}
	if s.isDamaged {
		return nil, errDamaged
	}
	r := &room{id: id, shard: s}
	if err := m.db.runJob(func() error {
		return cmp.Or(m.db.readValue(encodeRecordKey(s.id, id), &r.record), m.readRemnant(r))
	}); err != nil {
		if isCorruption(err) {
			m.handleCorruption(err)
		}
		return nil, err
	}
	r.storedChangeIndex = r.changeIndex
	r.hasDeferredFence = s.coverage.fences.fenceRecord(&r.record)
	s.rooms[id] = r
	r.refreshHeader()
	m.addToCache(r)
	return r, m.applyPostponedCommands(r)
}

// addToCache evicts other rooms as needed, but never r.
func (m *Machine) addToCache(r *room) {
	m.cacheBytes += r.estimateSize()
	for m.cacheBytes > m.config.CacheBytes && m.cache.Len() > 0 {
		oldest := m.cache.Front().Value.(*room)
		m.removeFromCache(oldest)
		delete(oldest.shard.rooms, oldest.id)
	}
	r.cacheElement = m.cache.PushBack(r)
}

func (m *Machine) removeFromCache(r *room) {
	if r.cacheElement != nil {
		m.cache.Remove(r.cacheElement)
		m.cacheBytes -= r.estimateSize()
		r.cacheElement = nil
	}
}
