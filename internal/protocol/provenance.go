package protocol

import (
	"cmp"
	"math/bits"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// RoomPosition is a point in the history of a room, relative to its deletions. It depends on no clock.
// Whatever follows a restore or a forced recovery has a higher position than what that has replaced or lost.
type RoomPosition struct {
	Epoch Epoch
	// DeletionCount is the number of objects that the room has deleted under Epoch.
	DeletionCount uint64
}

func (p *RoomPosition) VisitFields(c *wire.Codec) {
	wire.Uint(c, &p.Epoch)
	wire.Uint(c, &p.DeletionCount)
}

// Precedes reports whether p is earlier than other.
func (p RoomPosition) Precedes(other RoomPosition) bool {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.DeletionCount, other.DeletionCount)) < 0
}

// Merge returns the later of p and other.
func (p RoomPosition) Merge(other RoomPosition) RoomPosition {
	if p.Precedes(other) {
		return other
	}
	return p
}

// Visit is the marker of a Yjs document that editors have opened and not changed. It is zero if there is none.
type Visit struct {
	Position RoomPosition
	Client   uint32
}

// LifetimeRecord says when the lifetimes of the object at one path ended. A deletion has the position that follows it.
// Rooms store it for Yjs documents, whose clients keep copies from earlier lifetimes.
type LifetimeRecord struct {
	// LegacyDeletionTime is the last deletion below [Format6], in Unix milliseconds, or zero.
	LegacyDeletionTime int64
	// Deletion is the last of the object itself.
	Deletion RoomPosition

	// Only the root's record has the remaining fields.

	// ChildDeletion is the last of a descendant that got no record of its own, because no forced recovery had preceded it.
	ChildDeletion RoomPosition
	// LastDeletion is the last of any object.
	LastDeletion RoomPosition
	Visit        Visit
	// HadLegacyMarker says that the room has removed a document whose marker names no cluster.
	HadLegacyMarker bool
}

// VisitFields starts with 8 big-endian bytes of LegacyDeletionTime, which are the whole encoding below [Format6].
func (r *LifetimeRecord) VisitFields(c *wire.Codec) {
	legacyTime := bits.ReverseBytes64(uint64(r.LegacyDeletionTime))
	wire.Fixed64(c, &legacyTime)
	r.LegacyDeletionTime = int64(bits.ReverseBytes64(legacyTime))
	if c.HasMoreIf(*r != LifetimeRecord{LegacyDeletionTime: r.LegacyDeletionTime}) {
		r.visitPositions(c)
	}
}

func (r *LifetimeRecord) visitPositions(c *wire.Codec) {
	r.Deletion.VisitFields(c)
	r.ChildDeletion.VisitFields(c)
	r.LastDeletion.VisitFields(c)
	r.Visit.Position.VisitFields(c)
	wire.Uint(c, &r.Visit.Client)
	wire.Bool(c, &r.HadLegacyMarker)
}

// Merge returns the later value of each field, without a Visit that a deletion has ended.
func (r LifetimeRecord) Merge(other LifetimeRecord) LifetimeRecord {
	r.LegacyDeletionTime = max(r.LegacyDeletionTime, other.LegacyDeletionTime)
	r.Deletion = r.Deletion.Merge(other.Deletion)
	r.ChildDeletion = r.ChildDeletion.Merge(other.ChildDeletion)
	r.LastDeletion = r.LastDeletion.Merge(other.LastDeletion)
	r.HadLegacyMarker = r.HadLegacyMarker || other.HadLegacyMarker
	if r.Visit.Position.Precedes(other.Visit.Position) {
		r.Visit = other.Visit
	}
	if r.Visit.Position.Precedes(r.Deletion) {
		r.Visit = Visit{}
	}
	return r
}

// Provenance is what the stores know of a room's past that its keys do not show. It needs [Format6].
// A new room inherits it from its pruned predecessor and from its shard's [Tombstone]. Hosts only preserve it.
type Provenance struct {
	// RecordedEpoch is zero unless the shard has had a forced recovery. Every deletion from that epoch on then has a
	// record, also after pruning. An object from those epochs that is absent without such a record was therefore lost.
	RecordedEpoch Epoch
	// ClusterRestoreEpoch is that of the last restore of a whole backup before the room was created, or zero.
	// Lower epochs can be those of another cluster.
	ClusterRestoreEpoch Epoch
	// LastCountedEpoch is the one before the room's first clock epoch, if its counter can include a restore.
	// That counter is the only trace of a restore by release 0.4.0 or an earlier one.
	LastCountedEpoch Epoch
	// Pruned combines the records of the room's pruned predecessors, as that of a root.
	Pruned LifetimeRecord
	// RewindEpoch is zero, or the first epoch of the state that no forced recovery or lost epoch has rewound since; see [RoomHistory.WasRewoundSince].
	// Release 0.6.0 reads past it, and drops it whenever it edits the record, as its forced recoveries do. So it needs no later format.
	RewindEpoch Epoch
}

func (p *Provenance) VisitFields(c *wire.Codec) {
	wire.Uint(c, &p.RecordedEpoch)
	wire.Uint(c, &p.ClusterRestoreEpoch)
	wire.Uint(c, &p.LastCountedEpoch)
	if c.HasMoreIf(p.Pruned != LifetimeRecord{} || p.RewindEpoch != 0) {
		wire.Int(c, &p.Pruned.LegacyDeletionTime)
		p.Pruned.visitPositions(c)
	}
	if c.HasMoreIf(p.RewindEpoch != 0) {
		wire.Uint(c, &p.RewindEpoch)
	}
}

// addForcedRecovery records a recovery that can have lost the objects of firstEpoch and of later epochs.
func (p *Provenance) addForcedRecovery(firstEpoch Epoch) {
	p.RecordedEpoch = cmp.Or(p.RecordedEpoch, firstEpoch)
}

// EditProvenance applies edit to the provenance in the [HostState] of h. It leaves an unreadable state unchanged.
func (h *RoomHeader) EditProvenance(edit func(*Provenance)) {
	if state, err := h.Metadata.DecodeHostState(); err == nil {
		edit(&state.Provenance)
		h.Metadata.HostState = wire.Append(nil, &state)
	}
}

// raiseEpoch sets the epoch after a restore or a forced recovery.
func (h *RoomHeader) raiseEpoch(next Epoch) {
	// The counter of a restoring room includes a restore that has not completed.
	if h.Epoch.IsCounted() && !next.IsCounted() && h.Epoch.GetCounter() >= RestoreEpochGap && !h.IsRestoring() {
		h.EditProvenance(func(provenance *Provenance) { provenance.LastCountedEpoch = h.Epoch })
	}
	h.Epoch = next
}

// MergePruned is like Merge, for a record of a room that is pruned. A child's deletion remains only in the root's LastDeletion.
func (r LifetimeRecord) MergePruned(other LifetimeRecord, isRoot bool) LifetimeRecord {
	if !isRoot {
		other.Deletion = RoomPosition{}
	}
	return r.Merge(other)
}

// SelectRemnant returns what must outlast the pruning of a room with history, or nil. record combines all records of the room.
func (t *Tombstone) SelectRemnant(history *RoomHistory, record LifetimeRecord) *Provenance {
	var remnant Provenance
	if history.Provenance.RecordedEpoch < t.Provenance.RecordedEpoch {
		remnant.RecordedEpoch = history.Provenance.RecordedEpoch
	}
	if history.HasForcedRecovery() || record.Visit != (Visit{}) || record.HadLegacyMarker {
		remnant.Pruned = record
	}
	if remnant == (Provenance{}) {
		return nil
	}
	return &remnant
}

// BuildProvenance returns the provenance of a new room of the shard. Both t and the room's remnant can be nil.
func (t *Tombstone) BuildProvenance(remnant *Provenance) (provenance Provenance) {
	if t != nil {
		provenance = t.Provenance
	}
	if remnant != nil {
		provenance.RecordedEpoch = cmp.Or(remnant.RecordedEpoch, provenance.RecordedEpoch)
		provenance.Pruned = remnant.Pruned
	}
	return provenance
}
