package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// TypeWriteIntervals is the type of [WriteIntervals].
const TypeWriteIntervals MessageType = 44

func init() { registerMessage[WriteIntervals]() }

// WriteIntervals asks a host for fewer packets on a data link, until the next such message. Each field is how long after the
// link's last write the next one must wait, if only messages of that kind need it. A host that skips the message writes at once.
type WriteIntervals struct {
	PresenceMilliseconds uint32
	// BroadcastMilliseconds does not apply to output that answers an event of the gateway.
	BroadcastMilliseconds uint32
}

func (*WriteIntervals) Type() MessageType { return TypeWriteIntervals }

func (m *WriteIntervals) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.PresenceMilliseconds)
	wire.Uint(c, &m.BroadcastMilliseconds)
}
