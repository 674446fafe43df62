package protocol

import "slices"

// FencedOwner owns the rooms whose owner a forced recovery has fenced. [NewIncarnation] never draws it, so
// every view counts it as removed, and the shard's leader has a host acquire the room and run its close events.
const FencedOwner Incarnation = 2

// ShardFence is what a forced recovery does to every room of its shard, before the shard serves again.
//
// The recovered replica may lack any number of acquisitions and commits. Hosts, gateways and clients that have seen
// those would take their numbers, if the shard issued them again, for their own. So no ownership, stream or session survives.
// For example, host A holds epoch 6 of a room that the replica has at epoch 5. Without the fence, host B
// would acquire epoch 6 too, and the store would acknowledge A's commits as retries of B's.
type ShardFence struct {
	// EpochPrefix, unless it is zero, is the lowest prefix of a fenced epoch. Otherwise epochs rise by EpochIncrement.
	EpochPrefix    uint32
	EpochIncrement Epoch
	// AllowsTombstone says that every store reads [FormatTombstones].
	AllowsTombstone bool
	// AllowsDeferral says that every store applies the fence to a header that is unreadable now, if it reads that later.
	AllowsDeferral bool
}

// NewShardFence returns the fence of recovery, for a replica whose history began with previous, in a cluster with format.
//
// Below [FormatEpochPrefixes], a host may run whose Yjs documents would take a raised prefix for a restore. The counter
// then rises instead, by too little for that. A host skips a higher lost epoch when a gateway names it.
func NewShardFence(recovery, previous ForcedRecovery, format Format) ShardFence {
	fence := ShardFence{AllowsTombstone: format >= FormatTombstones, AllowsDeferral: format >= FormatEpochPrefixes}
	if format >= FormatEpochPrefixes || recovery.Shard == SystemShard {
		fence.EpochPrefix = recovery.Number
	} else {
		fence.EpochIncrement = Epoch(recovery.Number-previous.Number) * RecoveryEpochGap
	}
	return fence
}

func (f ShardFence) raiseEpoch(epoch Epoch) Epoch {
	if f.EpochPrefix == 0 {
		return epoch + f.EpochIncrement
	}
	// An imported room can have the prefix of another shard.
	return NewEpoch(max(f.EpochPrefix, epoch.GetPrefix()+1), epoch.GetCounter())
}

// FenceHeader returns the header of an existing room after the fence. An interrupted restore keeps its room unavailable.
func (f ShardFence) FenceHeader(header RoomHeader) RoomHeader {
	header.Epoch = f.raiseEpoch(header.Epoch)
	header.Streams = slices.Clone(header.Streams)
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
	if tombstone == nil && !f.AllowsTombstone {
		return nil
	}
	next := tombstone.newRevision()
	next.Epoch = f.raiseEpoch(next.Epoch)
	return next
}
