package protocol

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// LostPeriod is the time whose writes a forced recovery of a shard below [Format6] may have lost, in Unix milliseconds by the stores' clocks.
type LostPeriod struct {
	// StartTime is when the recovered replica's last log entry was proposed, or zero if that is unknown.
	StartTime int64
	// EndTime is that of the recovery.
	EndTime int64
	// EpochPrefix is the recovery's [ShardFence.Number], or zero below [FormatEpochPrefixes].
	EpochPrefix uint32
}

func (p *LostPeriod) VisitFields(c *wire.Codec) {
	wire.Int(c, &p.StartTime)
	wire.Int(c, &p.EndTime)
	wire.Uint(c, &p.EpochPrefix)
}

// VisitLostPeriods visits periods at the end of a top-level value. They stay empty if the encoder omitted them.
func VisitLostPeriods(c *wire.Codec, periods *[]LostPeriod) {
	if c.HasMore() {
		wire.List(c, periods)
	}
}

// RoomHistory has the operator's actions that a room's epoch and keys do not show. It is immutable.
type RoomHistory struct {
	// Cluster is the one that runs the room.
	Cluster ClusterID
	// LostPeriods are those of the room's shard.
	LostPeriods []LostPeriod
	// RestoreEpoch is that of [HostState.LastRestore], and AbortEpoch is [HostState.AbortEpoch].
	RestoreEpoch, AbortEpoch Epoch
	// ExtraAbortedGaps is [HostState.ExtraAbortedGaps].
	ExtraAbortedGaps uint32
	// RestoreWriter is the Writer of [HostState.LastRestore], which is random.
	RestoreWriter Incarnation
	Provenance    Provenance
}

// HasForcedRecovery reports whether the room's shard has had one.
func (h *RoomHistory) HasForcedRecovery() bool {
	return len(h.LostPeriods) > 0 || h.Provenance.RecordedEpoch != 0
}

// maxCountedEpochStep bounds the changes of owner that a pending message or a deferred task is assumed to see.
const maxCountedEpochStep = 1 << 16

// WasRewoundSince reports whether the room, which now has currentEpoch, has lost commits that followed one of storedEpoch.
// The lost history may have delivered a message that is pending again, or run a task that is deferred again.
//
// Invariant: whatever rewinds a room records that, because other operations raise an epoch just as far.
// For example, an aborted restore leaves a room with a clock epoch and all of its commits.
func (h *RoomHistory) WasRewoundSince(storedEpoch, currentEpoch Epoch) bool {
	switch {
	case h == nil:
		return false
	case storedEpoch < max(h.RestoreEpoch, h.Provenance.RewindEpoch):
		return true
	case h.Provenance.RecordedEpoch != 0 && h.Provenance.RewindEpoch == 0:
		// Release 0.6.0 has recorded that the shard had a forced recovery, and not when.
		return currentEpoch-storedEpoch > maxCountedEpochStep
	}
	return slices.ContainsFunc(h.LostPeriods, func(period LostPeriod) bool { return storedEpoch.GetPrefix() < period.EpochPrefix })
}

// GetRootRecord returns the part of the root's record that is outside the room's keys. A restore counts as a deletion.
func (h *RoomHistory) GetRootRecord() LifetimeRecord {
	return h.Provenance.Pruned.Merge(LifetimeRecord{Deletion: RoomPosition{Epoch: h.RestoreEpoch}})
}
