package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// CopyRequest makes a [RoomMessage] a call of CopyTo or RestoreFrom. The message's receiver is the target of the copy,
// whose host reads a snapshot of the source from that room's shard.
type CopyRequest struct {
	Source RoomID
	// SourcePath is empty for the root.
	SourcePath string
	// IsRestore says that the sender is the target. Otherwise it is the source.
	IsRestore bool
	// SenderID distinguishes the sending object from a later one with its path.
	SenderID uint64
}

func (r *CopyRequest) VisitFields(c *wire.Codec) {
	wire.String(c, &r.Source)
	wire.String(c, &r.SourcePath)
	wire.Bool(c, &r.IsRestore)
	wire.Uint(c, &r.SenderID)
}

// CopyRejection classifies the [MessageRejected] of a copy. It is stored.
type CopyRejection uint8

// The values of [CopyRejection].
const (
	CopyRejectedOther CopyRejection = iota
	CopyTargetExists
	CopyNotFound
	CopyLimitExceeded
)

// SourceMigration is a delivery from the target of a copy to its source. It runs no handler and leaves no receipt, but migrates
// the objects on its ReceiverPath to at least SourceSchema. The reply is [MessageHandled] once that has committed, or [MessageRejected].
// Release 0.6.0 skips this type, so it is sent only to a host that reads [Format7].
type SourceMigration struct{ MessageDelivery }

func (*SourceMigration) Type() MessageType { return TypeSourceMigration }

func (m *SourceMigration) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.SourceSchema)
	m.MessageDelivery.VisitFields(c)
}
