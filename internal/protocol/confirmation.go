package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// A link that delivers bytes does not show that its streams are current: the bytes may have
// queued for seconds, or the host may have been replaced without knowing it. With these messages
// a gateway learns, on its own clock, from when a pause could have run. No write depends on them.
const (
	TypeClockSample MessageType = 40 + iota
	TypeConfirmation
	TypeConversionProgress
)

func init() {
	registerMessage[ClockSample]()
	registerMessage[Confirmation]()
	registerMessage[ConversionProgress]()
}

// ClockSample gives a host a lower bound of the gateway's monotonic clock.
type ClockSample struct {
	Time int64
}

func (*ClockSample) Type() MessageType { return TypeClockSample }

func (m *ClockSample) VisitFields(c *wire.Codec) { wire.Int(c, &m.Time) }

// Confirmation says that until Time, on the gateway's clock, the sender owned the room of
// each stream for which no Detach precedes it. A host repeats it on every link with streams.
type Confirmation struct {
	Time int64
	// StoreOutageMilliseconds is how long the sender has not reached a store although the controller can commit,
	// or zero. A handoff may end that outage, so the handoff deadline applies to the time that events wait in it.
	StoreOutageMilliseconds uint32
	// OutputWaitMilliseconds is the age of the oldest output that waits at the sender because this link is congested, or zero.
	OutputWaitMilliseconds uint32
}

func (*Confirmation) Type() MessageType { return TypeConfirmation }

func (m *Confirmation) VisitFields(c *wire.Codec) {
	wire.Int(c, &m.Time)
	wire.Uint(c, &m.StoreOutageMilliseconds)
	if c.HasMoreIf(m.OutputWaitMilliseconds != 0) {
		wire.Uint(c, &m.OutputWaitMilliseconds)
	}
}

// ConversionProgress says that the stream's room has committed a step of a migration or a revert, for which all its
// events wait. The gateway restarts their deadlines, because a client that reconnected would wait for the same steps.
type ConversionProgress struct {
	StreamHeader
}

func (*ConversionProgress) Type() MessageType { return TypeConversionProgress }
