package continuity

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A slot has a replica ID, the three numbers of a [protocol.LogExtent] and a checksum, each little-endian. Slots are aligned, so that
// none crosses a page of the memory, and a process that is killed during a write leaves each old or new.
const (
	slotChecksumOffset = 32
	slotSize           = 64
)

// LogEnd is the end of one replica's log.
type LogEnd struct {
	Shard   protocol.ShardID
	Replica protocol.ReplicaID
	Extent  protocol.LogExtent
}

// pendingLogEnd is durable once batch number sequence is.
type pendingLogEnd struct {
	LogEnd
	sequence uint64
}

// logEndTable has one slot for each shard, with the end of its synced log. It follows the record in the memory.
// The record's mark shows only that a disk is not the last one, and the table shows which entries that disk lacks.
type logEndTable []byte

// alignToSlot rounds size up to a multiple of slotSize.
func alignToSlot(size int) int { return (size + slotSize - 1) / slotSize * slotSize }

// computeSlotChecksum depends on shard, because an earlier release changes the size of the record without moving the table.
func computeSlotChecksum(slot []byte, shard protocol.ShardID) uint64 {
	return xxhash.Sum64(slot[:slotChecksumOffset]) + uint64(shard)
}

// readSlot returns the zero value if the slot of shard is missing or invalid.
func (t *logEndTable) readSlot(shard protocol.ShardID) LogEnd {
	offset := int(shard) * slotSize
	if offset+slotSize > len(*t) {
		return LogEnd{}
	}
	slot, order := (*t)[offset:], binary.LittleEndian
	if order.Uint64(slot[slotChecksumOffset:]) != computeSlotChecksum(slot, shard) {
		return LogEnd{}
	}
	end := protocol.EntryID{Term: order.Uint64(slot[8:]), Index: order.Uint64(slot[16:])}
	return LogEnd{Shard: shard, Replica: order.Uint64(slot), Extent: protocol.LogExtent{End: end, DataIndex: order.Uint64(slot[24:])}}
}

// writeSlot returns the offset of the slot in the table.
func (t *logEndTable) writeSlot(end LogEnd) (offset int) {
	offset = int(end.Shard) * slotSize
	*t = append(*t, make([]byte, max(offset+slotSize-len(*t), 0))...)
	slot, order := (*t)[offset:], binary.LittleEndian
	order.PutUint64(slot, end.Replica)
	order.PutUint64(slot[8:], end.Extent.End.Term)
	order.PutUint64(slot[16:], end.Extent.End.Index)
	order.PutUint64(slot[24:], end.Extent.DataIndex)
	order.PutUint64(slot[slotChecksumOffset:], computeSlotChecksum(slot, end.Shard))
	return offset
}

// mergeSlots copies each slot of other whose log ends later than that in t.
func (t *logEndTable) mergeSlots(other logEndTable) {
	for shard := range protocol.ShardID(len(other) / slotSize) {
		if end := other.readSlot(shard); t.readSlot(shard).Extent.End.IsBehind(end.Extent.End) {
			t.writeSlot(end)
		}
	}
}

// RecordAppend must be called for each record of a replica that is appended to batch number sequence.
func (t *Tracker) RecordAppend(sequence uint64, end LogEnd) {
	t.pendingLogEnds.PushBack(pendingLogEnd{end, sequence})
}

// GetSyncedLogEnd returns the end of the log of shard that was last synced on this machine, on any disk. It is zero if that is not known.
func (t *Tracker) GetSyncedLogEnd(shard protocol.ShardID) LogEnd {
	return t.record.logEnds.readSlot(shard)
}

// saveLogEnds updates the slots that the batches up to number sequence have changed, with one write.
func (t *Tracker) saveLogEnds(sequence uint64) {
	r := t.record
	start, end := len(r.logEnds), 0
	for t.pendingLogEnds.Len() > 0 && t.pendingLogEnds.Front().sequence <= sequence {
		offset := r.logEnds.writeSlot(t.pendingLogEnds.PopFront().LogEnd)
		start = min(start, offset)
		end = max(end, offset+slotSize)
	}
	if start < end {
		r.writeAt(r.logEnds[start:end], r.logEndsOffset+start)
	}
}
