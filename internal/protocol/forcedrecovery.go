package protocol

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// TypeRecoveryList is a message between a node and a controller, or from a client to a store.
const TypeRecoveryList MessageType = 155

// TypeRecoveryNotice is a message from a gateway to a host.
const TypeRecoveryNotice MessageType = 47

func init() {
	registerMessage[RecoveryList]()
	registerMessage[RecoveryNotice]()
}

// ForcedRecovery records an operator's decision to restart Shard from one replica. It excludes every replica of a lower
// generation for good. The chosen store then starts a new history of the shard, unless it or the command fails first.
type ForcedRecovery struct {
	Shard ShardID
	// Generation identifies the history, and is above that of every history that the store knew of.
	Generation uint64
	// Number is above that of every recovery of Shard that the store knew of. It is zero
	// for a recovery by release 0.4.0 or an earlier one, which applied no [ShardFence], and if only Generation is known.
	Number uint32
}

func (r *ForcedRecovery) VisitFields(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Uint(c, &r.Generation)
	wire.Uint(c, &r.Number)
}

func compareRecoveries(a, b ForcedRecovery) int {
	return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Generation, b.Generation))
}

// ForcedRecoveries is an immutable set, sorted by shard and generation.
type ForcedRecoveries []ForcedRecovery

// VisitRecoveries visits recoveries at the end of a top-level value. They stay empty if the encoder omitted them.
func VisitRecoveries(c *wire.Codec, recoveries *ForcedRecoveries) {
	if c.HasMore() {
		wire.List(c, (*[]ForcedRecovery)(recoveries))
	}
}

// Merge returns the union of r and other, and the elements that r lacked. Of two elements for one
// recovery it keeps the higher Number, because a replica that has lost its position knows only the generation.
func (r ForcedRecoveries) Merge(other ForcedRecoveries) (union, added ForcedRecoveries) {
	for _, recovery := range other {
		if index, isFound := slices.BinarySearchFunc(r, recovery, compareRecoveries); !isFound || r[index].Number < recovery.Number {
			added = append(added, recovery)
		}
	}
	if len(added) == 0 {
		return r, nil
	}
	union = slices.Concat(r, added)
	slices.SortFunc(union, func(a, b ForcedRecovery) int { return cmp.Or(compareRecoveries(a, b), cmp.Compare(b.Number, a.Number)) })
	return slices.CompactFunc(union, func(a, b ForcedRecovery) bool { return compareRecoveries(a, b) == 0 }), added
}

// Contains reports whether r has the recovery that started generation of shard.
func (r ForcedRecoveries) Contains(shard ShardID, generation uint64) bool {
	_, isFound := slices.BinarySearchFunc(r, ForcedRecovery{Shard: shard, Generation: generation}, compareRecoveries)
	return isFound
}

// SelectShard returns the recoveries of shard.
func (r ForcedRecoveries) SelectShard(shard ShardID) ForcedRecoveries {
	start, _ := slices.BinarySearchFunc(r, ForcedRecovery{Shard: shard}, compareRecoveries)
	end := start
	for end < len(r) && r[end].Shard == shard {
		end++
	}
	return r[start:end:end]
}

// GetLatest returns the recovery of shard with the highest generation, or the zero value.
func (r ForcedRecoveries) GetLatest(shard ShardID) ForcedRecovery {
	if selected := r.SelectShard(shard); len(selected) > 0 {
		return selected[len(selected)-1]
	}
	return ForcedRecovery{}
}

// HasFenced reports whether a recovery in r has fenced the rooms of shard.
func (r ForcedRecoveries) HasFenced(shard ShardID) bool {
	return slices.ContainsFunc(r.SelectShard(shard), func(recovery ForcedRecovery) bool { return recovery.Number != 0 })
}

// AreHistoriesOrdered reports whether two replicas of shard have the same history, or one that was forced in the knowledge of the other.
// The arguments list each replica's own recovery and those that its store knew of then. Otherwise the higher generation
// shows only that a clock was ahead, which justifies no deletion. Earlier releases kept no list, so their generation has to decide.
func AreHistoriesOrdered(shard ShardID, first, second ForcedRecoveries) bool {
	if first.GetLatest(shard).Generation > second.GetLatest(shard).Generation {
		first, second = second, first
	}
	lowerGeneration := first.GetLatest(shard).Generation
	return lowerGeneration == 0 || second.GetLatest(shard).Number == 0 || second.Contains(shard, lowerGeneration)
}

// RecoveryList has forced recoveries that its sender knows of. A controller sends all to every node whenever it learns
// of one. A node sends them after its [Registration], because a controller may have missed or lost them. An empty list is not sent.
type RecoveryList struct {
	Recoveries ForcedRecoveries
}

func (*RecoveryList) Type() MessageType { return TypeRecoveryList }

func (m *RecoveryList) VisitFields(c *wire.Codec) { VisitRecoveries(c, &m.Recoveries) }

// RecoveryNotice has forced recoveries that a gateway knows of, and precedes its later events on a link.
// The host passes them to each store before its next command, so no excluded replica acknowledges those events.
type RecoveryNotice struct {
	Recoveries ForcedRecoveries
}

func (*RecoveryNotice) Type() MessageType { return TypeRecoveryNotice }

func (m *RecoveryNotice) VisitFields(c *wire.Codec) { VisitRecoveries(c, &m.Recoveries) }

// PreparedRecovery is the JSON reply to [OrderPrepareRecovery].
type PreparedRecovery struct {
	Recovery ForcedRecovery `json:"recovery"`
	// LastEntry is the end of the log that the staged replica has applied.
	LastEntry EntryID `json:"last_entry"`
}

// RecoveryProgress is the JSON reply to [OrderCommitRecovery].
type RecoveryProgress struct {
	// IsComplete says that the new replica is durable. Otherwise the store is still writing it.
	IsComplete bool `json:"complete"`
}
