package protocol

import (
	"bytes"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// A departure is a broadcast that the application derives from the last presence value of a closed socket, in a turn after
// the close. Neither the value nor that turn's event is stored, so gateways keep the invariant: a gateway that holds a value when
// its socket closes delivers exactly one departure, which is derived from that value or a newer one.
//
//  1. The OutputClearPresence of the close has a DepartureDue notice. Each gateway retains its value as a [DepartureRequest].
//  2. The owner queues the departure of its own value, if it has one. A gateway sends its request
//     if its value is newer or the close ran in an earlier epoch, and again after each Attached.
//  3. The departure's turn emits another OutputClearPresence with a DepartureDone notice, and then the broadcast.
//     Every gateway delivers that, whoever has requested it, unless it awaits a newer departure. A client can thus change gateways meanwhile.
//
// A socket's second departure is no broadcast, but the Replacement in its notice. Only a gateway that awaits it delivers it.

// DepartureStage is the kind of a [DepartureNotice].
type DepartureStage uint8

const (
	// DepartureNone is the stage of an output without a notice.
	DepartureNone DepartureStage = iota
	// DepartureDue says that a socket of Object has closed. The owner in Epoch has queued the departure of Version, unless that is zero.
	DepartureDue
	// DepartureDone says that the departure of Version has run. If HasFrame is set, the next output is its broadcast.
	DepartureDone
)

// departureNoticePrefix starts none of the payloads that earlier releases gave an OutputClearPresence.
const departureNoticePrefix = "\xff"

// DepartureNotice is the Payload of an OutputClearPresence. Stage says which fields are used.
type DepartureNotice struct {
	Stage DepartureStage
	// Version is a result of [PresenceValue.GetRank].
	Version uint64
	Epoch   Epoch
	// Object is opaque to gateways.
	Object   string
	HasFrame bool
	// IsRequested says that the departure answers a [DepartureRequest].
	IsRequested bool
	// Replacement is the OutputBroadcast of a requested departure that follows another of the same socket, or nil. It excludes HasFrame.
	Replacement *Output
}

func (n *DepartureNotice) VisitFields(c *wire.Codec) {
	wire.Uint(c, &n.Stage)
	wire.Uint(c, &n.Version)
	wire.Uint(c, &n.Epoch)
	wire.String(c, &n.Object)
	wire.BoolPair(c, &n.HasFrame, &n.IsRequested)
	if n.IsRequested {
		wire.Optional(c, &n.Replacement)
	}
}

// EncodePayload returns n as the Payload of an OutputClearPresence.
func (n *DepartureNotice) EncodePayload() []byte {
	return wire.Append([]byte(departureNoticePrefix), n)
}

// DecodeDepartureNotice returns the zero value unless o is an OutputClearPresence with a notice.
func (o *Output) DecodeDepartureNotice() DepartureNotice {
	encoded, hasNotice := bytes.CutPrefix(o.Payload, []byte(departureNoticePrefix))
	if o.Kind != OutputClearPresence || !hasNotice {
		return DepartureNotice{}
	}
	var notice DepartureNotice
	if wire.Decode(encoded, &notice) != nil {
		return DepartureNotice{}
	}
	return notice
}

// DepartureRequest asks the owner for the departure of Value. Object is that of the DepartureDue notice.
type DepartureRequest struct {
	Object string
	Value  PresenceValue
	// IsReplacement says that the gateway has discarded the departure of an older value.
	IsReplacement bool
}

func (r *DepartureRequest) VisitFields(c *wire.Codec) {
	wire.String(c, &r.Object)
	wire.Bool(c, &r.IsReplacement)
	r.Value.VisitFields(c)
}
