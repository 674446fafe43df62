package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// With these messages, the bytes of a data link between a gateway and a host also pass through other hosts. See package mirror.
const (
	TypeMirrorOffer MessageType = 45 + iota
	TypeMirrorSegment
)

func init() {
	registerMessage[MirrorOffer]()
	registerMessage[MirrorSegment]()
}

// MirrorOffer names the data link on which it is sent, and asks the host to retain that link's recent output.
type MirrorOffer struct {
	// LinkID is unique among the links of the gateway's incarnation.
	LinkID uint64
}

func (*MirrorOffer) Type() MessageType { return TypeMirrorOffer }

func (m *MirrorOffer) VisitFields(c *wire.Codec) { wire.Uint(c, &m.LinkID) }

// MirrorSegment is a copy of a part of one direction of a data link. Offsets count the bytes that follow the Hello.
type MirrorSegment struct {
	// Gateway and Host are the ends of the link.
	Gateway, Host Incarnation
	// LinkID is that of the link's [MirrorOffer]. CarrierID is that of the link between the gateway and the forwarding host.
	LinkID, CarrierID uint64
	Offset            uint64
	Data              []byte
	// RequestsResend asks for the opposite direction from ReceivedOffset on.
	RequestsResend bool
	ReceivedOffset uint64
	// DefersWrites is set by a gateway that gets the link's copies in time. Both ends then write less often to its own connection.
	DefersWrites bool
}

func (*MirrorSegment) Type() MessageType { return TypeMirrorSegment }

func (m *MirrorSegment) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &m.Gateway)
	wire.Fixed64(c, &m.Host)
	wire.Uint(c, &m.LinkID)
	wire.Uint(c, &m.CarrierID)
	wire.Uint(c, &m.Offset)
	wire.Bytes(c, &m.Data)
	wire.BoolPair(c, &m.RequestsResend, &m.DefersWrites)
	wire.Uint(c, &m.ReceivedOffset)
}
