package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// Messages of a planned move, on a data link and a bulk link that the source dials.
//
//	source                            target
//	   HandoffOffer -->                            the room keeps serving
//	<-- HandoffAdmission                           when the target has capacity
//	   HandoffChunk ... -->                        bulk link; only if the room has a cache
//	<-- HandoffCopied ...                          the last one follows the construction of instances
//	   stops at a turn boundary and commits OpTransfer
//	   HandoffCommit -->                           the source also redirects its gateways
//
// HandoffCommit is sent only after the store has acknowledged the transfer. A copied
// cache is therefore used only if ownership changed at exactly the state that it
// describes. Without that message the target discards the copy and asks the store.
const (
	TypeHandoffOffer MessageType = 96 + iota
	TypeHandoffAdmission
	TypeHandoffChunk
	TypeHandoffCopied
	TypeHandoffCommit
	TypeHandoffAbort
)

func init() {
	registerMessage[HandoffOffer]()
	registerMessage[HandoffAdmission]()
	registerMessage[HandoffChunk]()
	registerMessage[HandoffCopied]()
	registerMessage[HandoffCommit]()
	registerMessage[HandoffAbort]()
}

// HandoffID identifies one attempt to move a room. It starts every handoff message.
type HandoffID struct {
	Room RoomID
	// Number is unique within the source's incarnation.
	Number uint64
}

func (id *HandoffID) VisitFields(c *wire.Codec) {
	wire.String(c, &id.Room)
	wire.Uint(c, &id.Number)
}

// HandoffOffer asks a host to take a room. The answer is HandoffAdmission or HandoffAbort.
type HandoffOffer struct {
	HandoffID
	// Epoch is the source's. The target's will be the next.
	Epoch Epoch
	// Schema is the lowest [RoomType.Schema] that the target needs.
	Schema uint32
	// Address is the source's, to which the target redirects gateways until the transfer.
	Address string
	// View is a view that lists the target.
	View ViewVersion
	// HasInstances says that the target will probably have to run constructors.
	HasInstances bool
	// IsSourceBehind says that the source's links queue, so the gateways or the whole cluster may be short of CPU.
	IsSourceBehind bool
}

func (*HandoffOffer) Type() MessageType { return TypeHandoffOffer }

func (m *HandoffOffer) VisitFields(c *wire.Codec) {
	m.HandoffID.VisitFields(c)
	wire.Uint(c, &m.Epoch)
	wire.Uint(c, &m.Schema)
	wire.String(c, &m.Address)
	wire.Uint(c, &m.View)
	if c.HasMore() {
		wire.Bool(c, &m.HasInstances)
	}
	if c.HasMore() {
		wire.Bool(c, &m.IsSourceBehind)
	}
}

// HandoffAdmission accepts an offer, and supplies the fields of the OpTransfer.
type HandoffAdmission struct {
	HandoffID
	View       ViewVersion
	Activation uint64
}

func (*HandoffAdmission) Type() MessageType { return TypeHandoffAdmission }

func (m *HandoffAdmission) VisitFields(c *wire.Codec) {
	m.HandoffID.VisitFields(c)
	wire.Uint(c, &m.View)
	wire.Uint(c, &m.Activation)
	wire.Bool(c, new(bool)) // reserved
}

// HandoffChunk carries the next part of a snapshot of the room's cache.
type HandoffChunk struct {
	HandoffID
	Data []byte
	// The last chunk has the writes since the snapshot, and the objects whose instances the target
	// then constructs. If further writes invalidate those, a chunk without Data may follow.
	Writes  []Write
	Objects []string
}

func (*HandoffChunk) Type() MessageType { return TypeHandoffChunk }

func (m *HandoffChunk) VisitFields(c *wire.Codec) {
	m.HandoffID.VisitFields(c)
	wire.Bytes(c, &m.Data)
	if c.HasMore() {
		wire.List(c, &m.Writes)
		wire.ListFunc(c, &m.Objects, wire.String)
	}
}

// HandoffCopied says that the target has imported one more chunk.
type HandoffCopied struct {
	HandoffID
}

func (*HandoffCopied) Type() MessageType { return TypeHandoffCopied }

// HandoffCommit says that the transfer has committed. It takes the place of the
// result of an OpAcquire.
type HandoffCommit struct {
	HandoffID
	Header RoomHeader
	Outbox []OutboxSegment
	// HasCache says that the snapshot, followed by Writes, is the room's cache as of Header.
	// Writes begins with those of the chunks.
	HasCache bool
	Writes   []Write
	// PauseNanoseconds is how long the room has been stopped.
	PauseNanoseconds int64
	// Objects lists the objects that had an instance on the source.
	Objects []string
	// FaultCause is set if the room is a confirmed [IsolatedRoom], which the target's view may not list yet.
	FaultCause string
	// Tombstone is the latest that the source has of the room's shard.
	Tombstone *Tombstone
	// LostPeriods are those of the room's shard.
	LostPeriods []LostPeriod
	// Presence has the values that no gateway may offer to the target, or is empty.
	Presence []PresenceValue
}

func (*HandoffCommit) Type() MessageType { return TypeHandoffCommit }

func (m *HandoffCommit) VisitFields(c *wire.Codec) {
	m.HandoffID.VisitFields(c)
	m.Header.VisitFields(c)
	wire.List(c, &m.Outbox)
	wire.Bool(c, &m.HasCache)
	wire.List(c, &m.Writes)
	wire.Int(c, &m.PauseNanoseconds)
	if c.HasMore() {
		wire.ListFunc(c, &m.Objects, wire.String)
	}
	if c.HasMore() {
		wire.String(c, &m.FaultCause)
	}
	if c.HasMore() {
		wire.Optional(c, &m.Tombstone)
	}
	VisitLostPeriods(c, &m.LostPeriods)
	if c.HasMoreIf(len(m.Presence) > 0) {
		wire.List(c, &m.Presence)
	}
}

// HandoffAbort refuses an offer or ends a move. Either end may send it. A source
// that has already submitted the transfer ignores it.
type HandoffAbort struct {
	HandoffID
	Reason string
}

func (*HandoffAbort) Type() MessageType { return TypeHandoffAbort }

func (m *HandoffAbort) VisitFields(c *wire.Codec) {
	m.HandoffID.VisitFields(c)
	wire.String(c, &m.Reason)
}
