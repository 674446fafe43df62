package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// SnapshotOffer starts the transfer of a shard's state, on a bulk link of its own. The
// receiver answers it and each [SnapshotChunk] with a [SnapshotReply].
type SnapshotOffer struct {
	Shard         ShardID
	To            ReplicaID
	Applied       EntryID
	Configuration ShardConfiguration
	// History is like [ReplicaReport.History].
	History ForcedRecoveries
}

func (*SnapshotOffer) Type() MessageType { return TypeSnapshotOffer }

func (m *SnapshotOffer) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Shard)
	wire.Uint(c, &m.To)
	m.Applied.VisitFields(c)
	m.Configuration.VisitFields(c)
	VisitRecoveries(c, &m.History)
}

// SnapshotChunk is the next part of a shard's state.
type SnapshotChunk struct {
	Data   []byte
	IsLast bool
}

func (*SnapshotChunk) Type() MessageType { return TypeSnapshotChunk }

func (m *SnapshotChunk) VisitFields(c *wire.Codec) {
	wire.Bytes(c, &m.Data)
	wire.Bool(c, &m.IsLast)
}

// SnapshotResult is the state of a transfer. A receiver that cannot take the snapshot now closes the link.
type SnapshotResult uint8

// The snapshot results.
const (
	SnapshotContinue    SnapshotResult = iota // the receiver waits for the next chunk
	SnapshotInstalled                         // the replica durably has everything that was offered
	SnapshotReplicaLost                       // the replica can never take part again
)

// SnapshotReply answers a [SnapshotOffer] or a [SnapshotChunk].
type SnapshotReply struct {
	Result SnapshotResult
}

func (*SnapshotReply) Type() MessageType { return TypeSnapshotReply }

func (m *SnapshotReply) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Result)
}
