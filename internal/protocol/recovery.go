package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// ReplicaQuery asks a store for a [ReplicaReport].
type ReplicaQuery struct {
	Shard ShardID
	// Nonce is the sender's session. A corrupt store that checks its redundancy adds its current tick.
	Nonce uint64
	// FenceTerm is a term that the replica must durably reach before it answers.
	FenceTerm uint64
	// Lineage is the sender's. A report does not repeat it.
	Lineage uint64
}

func (*ReplicaQuery) Type() MessageType { return TypeReplicaQuery }

func (m *ReplicaQuery) VisitFields(c *wire.Codec) {
	m.visitRepeatedFields(c)
	if c.HasMore() {
		wire.Fixed64(c, &m.Lineage)
	}
}

func (m *ReplicaQuery) visitRepeatedFields(c *wire.Codec) {
	wire.Uint(c, &m.Shard)
	wire.Fixed64(c, &m.Nonce)
	wire.Uint(c, &m.FenceTerm)
}

// ReplicaReport describes the sender's replica of a shard. It answers a [ReplicaQuery],
// or a [RaftMessage] for a replica that the sender does not have intact.
type ReplicaReport struct {
	// Query is the query that is answered. Otherwise only its Shard is set.
	Query ReplicaQuery
	// Missing is the recipient of the RaftMessage that is answered.
	Missing ReplicaID
	// Replica is zero if the sender has none.
	Replica   ReplicaID
	IsDamaged bool
	Term      uint64
	LogEnd    EntryID
	// Commit has term zero if the entry is lost.
	Commit EntryID
	// Configuration is the last one that the replica knows to be committed.
	Configuration ShardConfiguration
	// IsDurable says that the replica would still know that after a crash.
	IsDurable bool
	// IsUnverified says that the replica is not running, or has restarted and may lack entries that it had acknowledged.
	IsUnverified bool
	// Session and LineageToken are those of [PeerHeartbeat], after the sender has seen the query.
	Session, LineageToken uint64
	// LostLog is a longer log that the replica knows it once had, or zero.
	LostLog LogExtent
	// IsDiverged says that the replica is damaged because it has learned of two histories of its generation.
	IsDiverged bool
	// History is the replica's argument of [AreHistoriesOrdered].
	History ForcedRecoveries
	// IsLeaderless says that the replica neither leads nor follows a leader.
	IsLeaderless bool
	// HasDiskEvidence says that an operator has confirmed the disk, or that the replica was verified
	// before its process restarted on the same boot, and has the log of that time.
	HasDiskEvidence bool
	// IsDivergenceProven accompanies IsDiverged, unless the sender runs release 0.6.0 or an earlier one.
	IsDivergenceProven bool
}

func (*ReplicaReport) Type() MessageType { return TypeReplicaReport }

func (m *ReplicaReport) VisitFields(c *wire.Codec) {
	m.Query.visitRepeatedFields(c)
	wire.Uint(c, &m.Missing)
	wire.Uint(c, &m.Replica)
	wire.Bool(c, &m.IsDamaged)
	wire.Uint(c, &m.Term)
	m.LogEnd.VisitFields(c)
	m.Commit.VisitFields(c)
	m.Configuration.VisitFields(c)
	wire.Bool(c, &m.IsDurable)
	if c.HasMore() {
		wire.Bool(c, &m.IsUnverified)
	}
	if c.HasMore() {
		wire.Fixed64(c, &m.Session)
		wire.Fixed64(c, &m.LineageToken)
		// These fields are reserved. Protocol version 2 requires them.
		new(LogMark).VisitFields(c)
		wire.ListFunc(c, new([]NodeID), wire.String)
		wire.ListFunc(c, new([]uint64), wire.Fixed64)
	}
	if c.HasMore() {
		m.LostLog.VisitFields(c)
		wire.Bool(c, &m.IsDiverged)
	}
	VisitRecoveries(c, &m.History)
	if c.HasMore() {
		wire.Uint(c, new(uint64)) // reserved
	}
	if c.HasMore() {
		wire.Bool(c, &m.IsLeaderless)
	}
	if c.HasMore() {
		wire.Bool(c, &m.HasDiskEvidence)
	}
	if c.HasMore() {
		wire.Bool(c, &m.IsDivergenceProven)
	}
}

// LogExtent describes the end of a log.
type LogExtent struct {
	End EntryID
	// DataIndex is an index after which the log has only empty entries, with which leaders begin their terms.
	DataIndex uint64
}

func (e *LogExtent) VisitFields(c *wire.Codec) {
	e.End.VisitFields(c)
	wire.Uint(c, &e.DataIndex)
}

// LogMark identifies a batch of a store's write-ahead log, and with it the log up to that batch.
type LogMark struct {
	// Lineage is shared by consecutive processes of a store that use the same shared
	// memory and lose no batch in between. Every other process draws a new one.
	Lineage  uint64
	Sequence uint64
}

func (m *LogMark) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &m.Lineage)
	wire.Uint(c, &m.Sequence)
}

// Includes reports whether a log that ends at m has every batch up to other.
func (m LogMark) Includes(other LogMark) bool {
	return m.Lineage != 0 && m.Lineage == other.Lineage && m.Sequence >= other.Sequence
}
