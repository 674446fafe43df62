package protocol

import (
	"math"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// FencedOwner owns the rooms whose owner a forced recovery or a restore has fenced. [NewIncarnation] never draws it,
// so every view counts it as removed, and the shard's leader has a host acquire the room and run its close events.
const FencedOwner Incarnation = 2

// SuspensionStream stands for a room's suspended sockets, which can outlive their own streams. A restore or a forced recovery
// deletes their sessions, and revokes this stream. Its end closes them, ahead of any other event. [NewIncarnation] never draws its Gateway.
var SuspensionStream = StreamState{Gateway: math.MaxUint64 - 1, ID: 1}

// ShardFence is what a forced recovery does to every room of its shard, before the shard serves again.
//
// The recovered replica may lack any number of acquisitions and commits. Hosts, gateways and clients that have seen
// those would take their numbers, if the shard issued them again, for their own. So no ownership, stream or session survives.
// For example, host A holds epoch 6 of a room that the replica has at epoch 5. Without the fence, host B
// would acquire epoch 6 too, and the store would acknowledge A's commits as retries of B's.
type ShardFence struct {
	// Number is [ForcedRecovery.Number].
	Number uint32
	// ClockEpoch is the lowest fenced epoch. If it is zero, epochs stay counted, and Number is their lowest prefix.
	ClockEpoch Epoch
}

// NewShardFence returns the fence of recovery at now, in a cluster with format.
// missedTime is zero, or not before any earlier recovery that the recovered replica lacks.
//
// Below [Format6], a host may run whose Yjs documents would take a clock epoch for a restore.
// The system room is never restored, and its prefix is also that of view versions.
func NewShardFence(recovery ForcedRecovery, format Format, now, missedTime time.Time) ShardFence {
	fence := ShardFence{Number: recovery.Number}
	if format < Format6 || recovery.Shard == SystemShard {
		return fence
	}
	fence.ClockEpoch = NewClockEpoch(now)
	if missedEpoch := NewClockEpoch(missedTime); !missedTime.IsZero() && missedEpoch >= fence.ClockEpoch {
		fence.ClockEpoch = missedEpoch + fence.getGap()
	}
	return fence
}

// VisitFields encodes a fence without a clock epoch as its Number alone, which is the encoding below [Format6].
func (f *ShardFence) VisitFields(c *wire.Codec) {
	const clockTag = math.MaxUint32
	tag := f.Number
	if f.ClockEpoch != 0 {
		tag = clockTag
	}
	if wire.Uint(c, &tag); tag == clockTag {
		wire.Uint(c, &f.Number)
		wire.Uint(c, &f.ClockEpoch)
	} else if f.Number != tag { // A checkpoint encodes f while the loop reads it.
		f.Number = tag
	}
}

// getGap grows with each recovery, so that two recoveries from one replica differ without a clock.
func (f ShardFence) getGap() Epoch { return Epoch(f.Number) * LostEpochGap }

func (f ShardFence) raiseEpoch(epoch Epoch) Epoch {
	switch {
	case f.ClockEpoch == 0: // An imported room can have the prefix of another shard.
		return NewEpoch(max(f.Number, epoch.GetPrefix()+1), epoch.GetCounter())
	case epoch < f.ClockEpoch:
		return f.ClockEpoch
	}
	return epoch + f.getGap()
}

// FenceHeader returns the header of an existing room after the fence. An interrupted restore keeps its room unavailable.
func (f ShardFence) FenceHeader(header RoomHeader) RoomHeader {
	nextEpoch := f.raiseEpoch(header.Epoch)
	if f.ClockEpoch != 0 {
		header.EditProvenance(func(provenance *Provenance) {
			provenance.addForcedRecovery(header.Epoch)
			provenance.RewindEpoch = nextEpoch
		})
	}
	header.raiseEpoch(nextEpoch)
	header.Streams = slices.Clone(header.Streams)
	if state, _ := header.Metadata.DecodeHostState(); state.Replay.HasSuspendedSockets {
		header.Streams = slices.DeleteFunc(header.Streams, func(stream StreamState) bool { return stream.Gateway == SuspensionStream.Gateway })
		header.Streams = append(header.Streams, SuspensionStream)
	}
	needsOwner := header.Owner != 0
	for index := range header.Streams {
		if stream := &header.Streams[index]; !stream.Ended {
			stream.TrimmedSeq = RevokedSeq
			needsOwner = true
		}
	}
	if needsOwner && !header.IsRestoring() {
		header.Owner = FencedOwner
		header.OwnerView = 0
	}
	return header
}

// FenceTombstone returns the shard's tombstone after the fence. It covers the rooms that only the lost replicas had.
func (f ShardFence) FenceTombstone(tombstone *Tombstone) *Tombstone {
	next := tombstone.newRevision()
	if f.ClockEpoch != 0 {
		next.Provenance.addForcedRecovery(next.Epoch + 1)
	}
	next.Epoch = f.raiseEpoch(next.Epoch)
	return next
}
