package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// TypeSettings is what a gateway must know of a room type before it attaches to a room, and a controller before it starts a rollout.
type TypeSettings struct {
	// Subprotocols lists the WebSocket subprotocols of the type, in order of preference.
	Subprotocols []string
	// RefusalCode, unless zero, replaces [ClosePolicyViolation] in the runtime's refusals.
	RefusalCode CloseCode
	// AcceptsTokenMessage makes the gateway search the first messages of a socket for its token.
	AcceptsTokenMessage bool
	// MaxMessageSize, unless zero, replaces the gateway's limit on messages and HTTP bodies.
	MaxMessageSize uint32
	// AcceptsIDMessage makes the gateway read the room's ID from the first message of a socket whose path has none.
	AcceptsIDMessage bool
	// ChildTypes has the sorted names of the child types.
	ChildTypes []string
	// CanRevert says that the host can return a room to a lower schema.
	CanRevert bool
	// HandlesTokens says that an object of the room has OnToken, and so needs the request of each new token.
	HandlesTokens bool
	// SpeaksHocuspocus says that a plain socket whose messages start with its object's name is a Hocuspocus provider.
	SpeaksHocuspocus bool
}

func (s *TypeSettings) VisitFields(c *wire.Codec) {
	wire.ListFunc(c, &s.Subprotocols, wire.String)
	wire.Uint(c, &s.RefusalCode)
	wire.Bool(c, &s.AcceptsTokenMessage)
	wire.Uint(c, &s.MaxMessageSize)
	wire.Bool(c, &s.AcceptsIDMessage)
	wire.ListFunc(c, &s.ChildTypes, wire.String)
	wire.Bool(c, new(true)) // Without this, a controller of 0.5.0 ignores ChildTypes.
	if c.HasMoreIf(s.CanRevert || s.HandlesTokens || s.SpeaksHocuspocus) {
		wire.Flags(c, &s.CanRevert, &s.HandlesTokens, &s.SpeaksHocuspocus)
	}
}

// EncodedTypeSettings is stored and forwarded unchanged by controllers, so a new setting does not need their upgrade.
type EncodedTypeSettings string

// Encode returns s in the form that views hold.
func (s *TypeSettings) Encode() EncodedTypeSettings { return EncodedTypeSettings(wire.Append(nil, s)) }

// Decode leaves the fields at zero that the encoding host did not know.
func (e EncodedTypeSettings) Decode() (settings TypeSettings) {
	_ = wire.Decode([]byte(e), &settings)
	return settings
}

// visitTypeSettings visits what [Member.VisitFields] omits, behind the other fields of a top-level value.
func visitTypeSettings(c *wire.Codec, members ...Member) {
	if !c.HasMore() {
		return
	}
	for _, member := range members {
		for index := range member.RoomTypes {
			wire.String(c, &member.RoomTypes[index].Settings)
		}
	}
}
