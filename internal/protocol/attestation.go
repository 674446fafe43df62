package protocol

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// Generations has, for each shard, a number that every forced recovery raises. Trailing zeros are omitted.
type Generations []uint64

// Get returns the generation of shard.
func (g *Generations) Get(shard ShardID) uint64 {
	if int(shard) >= len(*g) {
		return 0
	}
	return (*g)[shard]
}

// Raise sets the generation of shard, unless it is higher already.
func (g *Generations) Raise(shard ShardID, generation uint64) {
	if generation > g.Get(shard) {
		*g = append(*g, make(Generations, max(int(shard)+1-len(*g), 0))...)
		(*g)[shard] = generation
	}
}

// Merge raises each generation to that in other.
func (g *Generations) Merge(other Generations) {
	for shard, generation := range other {
		g.Raise(ShardID(shard), generation)
	}
}

func (g *Generations) VisitFields(c *wire.Codec) { wire.ListFunc(c, (*[]uint64)(g), wire.Uint) }

// DiskHistory is what a store's process reveals about other copies of the shards.
type DiskHistory struct {
	// Sessions are those of the latest processes of the lineage, ending with the sender's.
	// It is empty if the node does not accept an [Attestation].
	Sessions    []uint64
	Generations Generations
	// WitnessCount is the length of the store's list of controllers.
	WitnessCount uint32
	// Commits are what the store's replicas know to be committed.
	Commits CommitPositions
	// RecoveringShards are those whose replicas need [Attestation.Commits] and [Attestation.Shards], in order.
	RecoveringShards []ShardID
	// LedShards has a record of each shard that the store leads.
	LedShards []ShardRecord
	// GrowingShards are those for which the store needs [Attestation.SyncedCommits].
	GrowingShards []ShardID
	// ReplicatedCommits has, for each shard that the store leads, a commit that every member has synced.
	ReplicatedCommits CommitPositions
}

// visitTrailingFields visits the fields that are at the end of a [Report].
func (h *DiskHistory) visitTrailingFields(c *wire.Codec) {
	if c.HasMore() {
		h.Commits.VisitFields(c)
		wire.ListFunc(c, &h.RecoveringShards, wire.Uint)
	}
}

// visitRecordFields visits the fields that only a controller with a disk uses.
func (h *DiskHistory) visitRecordFields(c *wire.Codec) {
	wire.List(c, &h.LedShards)
	wire.ListFunc(c, &h.GrowingShards, wire.Uint)
}

func (h *DiskHistory) VisitFields(c *wire.Codec) {
	wire.ListFunc(c, &h.Sessions, wire.Fixed64)
	h.Generations.VisitFields(c)
	wire.Uint(c, &h.WitnessCount)
}

// Attestation is a controller's answer to a [DiskHistory]. It is sent only when it
// differs from the previous one on the link.
type Attestation struct {
	// LineageToken is replaced when a process of the store does not descend from the previous one, or the controller restarts.
	LineageToken uint64
	// Generations are the highest that the controller has seen or ordered.
	Generations Generations
	// IsListIncomplete says that the cluster has more controllers than [DiskHistory.WitnessCount].
	IsListIncomplete bool
	// Commits are the highest that any store has reported for [DiskHistory.RecoveringShards], where
	// those exceed the receiver's own. A commit that merely rises causes no further attestation.
	Commits CommitPositions
	// Shards are the controller's records of [DiskHistory.RecoveringShards], in order. It may have none of a shard.
	Shards []ShardRecord
	// SyncedCommits are those on the controller's disk, for [DiskHistory.GrowingShards].
	SyncedCommits CommitPositions
	// ReplicatedCommits are the highest [DiskHistory.ReplicatedCommits] of [DiskHistory.RecoveringShards].
	ReplicatedCommits CommitPositions
	// IsRecordFailing says that the controller cannot write its record, which may therefore lack Generations.
	IsRecordFailing bool
}

// HasChangedSince reports whether m must be sent on a link whose last attestation was previous.
func (m *Attestation) HasChangedSince(previous *Attestation) bool {
	return m.LineageToken != previous.LineageToken ||
		m.IsListIncomplete != previous.IsListIncomplete ||
		!slices.Equal(m.Generations, previous.Generations) ||
		!previous.Commits.HasAllShards(m.Commits) ||
		!previous.ReplicatedCommits.HasAllShards(m.ReplicatedCommits) ||
		m.IsRecordFailing != previous.IsRecordFailing ||
		!AreSameRecords(m.Shards, previous.Shards) ||
		!slices.Equal(m.SyncedCommits, previous.SyncedCommits)
}

func (*Attestation) Type() MessageType { return TypeAttestation }

func (m *Attestation) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, new(m.LineageToken)) // reserved; protocol version 2 requires a value that a restart changes
	wire.Fixed64(c, &m.LineageToken)
	m.Generations.VisitFields(c)
	wire.Bool(c, &m.IsListIncomplete)
	if c.HasMore() {
		m.Commits.VisitFields(c)
	}
	if c.HasMore() {
		wire.List(c, &m.Shards)
		m.SyncedCommits.VisitFields(c)
	}
	if c.HasMore() {
		m.ReplicatedCommits.VisitFields(c)
		wire.Bool(c, &m.IsRecordFailing)
	}
}
