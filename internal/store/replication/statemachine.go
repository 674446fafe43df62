package replication

import (
	"errors"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// StateMachine is the replicated state of all the shards on one node. The node
// calls it on the loop. Each done callback must run on the loop, once, and after
// the method that took it has returned.
//
// Durable state changes only through Checkpoint, Drop, [SnapshotWriter.Commit] and [StagedRecovery.Commit].
// The node has at most one of those in progress at a time. After a restart
// it replays the log from the positions in [Config.Positions].
type StateMachine interface {
	// Apply applies the committed entry at index, deterministically. data is immutable and
	// may be retained. proposal is the value that was passed to [Node.Propose], or
	// nil if the entry was proposed elsewhere or its proposal has already failed.
	// If the shard's stored state turns out to be unreadable, Apply calls
	// [Node.ReportCorruption].
	Apply(shard protocol.ShardID, index uint64, data []byte, proposal Proposal)

	// SalvageEntry is like Apply, for the forced recovery of a damaged replica. It skips the parts of the entry
	// whose stored state is corrupt, and everything later that depends on those, until the fence is stored.
	SalvageEntry(shard protocol.ShardID, index uint64, data []byte)

	// GetLeadership identifies the applied entries of shard, including one that is being applied. It may return zero.
	GetLeadership(shard protocol.ShardID) protocol.LeadershipPrefix

	// HasDiverged reports whether the applied entries of shard are known to lack one that leadership identifies.
	// A state that merely lags lacks it too, so the caller must rule that out.
	HasDiverged(shard protocol.ShardID, leadership protocol.LeadershipPrefix) bool

	// OnLeadershipChange reports that this node leads shard and has applied every
	// entry of earlier terms, or that it has stopped leading. In the second case the
	// shard's outstanding proposals and read barriers have already failed.
	OnLeadershipChange(shard protocol.ShardID, isLeader bool)

	// Checkpoint makes durable, for each shard in positions, exactly what was applied
	// before the call, atomically with that position. Apply continues meanwhile.
	// positions includes every intact shard that has changed; the changes of other
	// shards must not be written. After an error the node calls it again later.
	// The error wraps [ErrStateUnchanged] if none of positions can have become durable.
	Checkpoint(positions []Position, done func(error))

	// StageRecovery writes what was applied to the shard of position, with fence applied to it, and changes no durable
	// state. No such change is in progress until done. Nothing is applied to the shard until the result is committed or aborted.
	StageRecovery(position Position, fence protocol.ShardFence, done func(StagedRecovery, error))

	// RevertShard discards the entries that were applied to shard since its durable position, as a restart
	// does. No change of durable state is in progress. If it cannot read that state, it calls [Node.ReportCorruption].
	RevertShard(shard protocol.ShardID)

	// OpenSnapshot returns the durable state of shard, without the entries applied
	// since its last checkpoint. No change of durable state is in progress during the call.
	OpenSnapshot(shard protocol.ShardID) SnapshotReader

	// BeginRestore starts to receive a replacement for the state of shard. A shard
	// has one writer at a time. Its current state stays in use until Commit.
	BeginRestore(shard protocol.ShardID) SnapshotWriter

	// Drop deletes the state and the position of shard, in memory and durably.
	Drop(shard protocol.ShardID, done func(error))
}

// StagedRecovery is the result of [StateMachine.StageRecovery]. It ends with Commit or Abort, or with [Node.Close].
type StagedRecovery interface {
	// Commit makes the staged state and its position durable, atomically. An error wraps
	// [ErrStateUnchanged] if the durable state is known to be the old one.
	Commit(done func(error))
	// Abort discards the staged files.
	Abort()
}

// Proposal is the proposer's record of an entry. Either it is passed to
// [StateMachine.Apply] or its Fail method is called, once.
type Proposal interface {
	// Fail reports that the node stopped leading. The entry may still commit.
	Fail(err error)
}

// SnapshotReader reads an immutable copy of a shard's state.
type SnapshotReader interface {
	// Read yields the next chunk, typically of 1 MiB at most. A chunk may be empty.
	// One Read is in progress at a time. A reader that finds damaged data calls
	// [Node.ReportCorruption] and yields an error.
	Read(done func(chunk []byte, isLast bool, err error))
	// Close releases the copy. It is not called during a Read, nor by [Node.Close].
	Close()
}

// SnapshotWriter receives the chunks of a [SnapshotReader], in order. One of its
// calls is in progress at a time. It ends with Commit or Abort, or with [Node.Close].
type SnapshotWriter interface {
	// Write stages chunk.
	Write(chunk []byte, done func(error))
	// Commit replaces the shard's state, including entries applied since the last
	// checkpoint, by the staged one, atomically and durably with position. Nothing is
	// applied to the shard meanwhile. After an error or a crash, the durable state is
	// entirely the old one or entirely the new one. An error wraps [ErrStateUnchanged] if it is known to be the old one.
	Commit(position Position, done func(error))
	// Abort discards the staged chunks.
	Abort()
}

// ErrStateUnchanged marks a failed checkpoint, or commit of a snapshot, that had not begun to replace the durable state.
var ErrStateUnchanged = errors.New("the previous state is intact")

// ErrStateDiscarded marks a cause of [Node.ReportCorruption] after which the state machine stores nothing of the shard.
var ErrStateDiscarded = errors.New("the database has been replaced by an empty one")
