package app

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// maxValuesPerRemoval keeps the departures of one turn far below the limit on its size.
const maxValuesPerRemoval = 64

// TagRemoval is the Payload of an OutputSetTags that removes tags from a socket, in a type with departures. The host removes it.
//
// That socket gets no later value with those tags, and no broadcast departure, which could disclose such a value. The invariant is
// that it instead gets the departure of each value that it could see, in turns that follow at once.
// For example, an editor who becomes a viewer sees the other editors leave, and gets their cursors again if it becomes an editor.
type TagRemoval struct {
	// Origin and OriginStream are the socket's first connection.
	Origin       protocol.SocketKey
	OriginStream protocol.StreamID
	Scopes       []RemovedScope
}

// RemovedScope is a [protocol.PresenceValue.Scope], with the [Event.Object] of its values' departures.
type RemovedScope struct{ Scope, Object string }

func (r *TagRemoval) VisitFields(c *wire.Codec) {
	r.Origin.VisitFields(c)
	wire.Uint(c, &r.OriginStream)
	wire.List(c, &r.Scopes)
}

func (s *RemovedScope) VisitFields(c *wire.Codec) {
	wire.String(c, &s.Scope)
	wire.String(c, &s.Object)
}

// DepartedValues is the Input.Payload of an EventDeparture for one socket, whose first connection is the event's sender.
type DepartedValues []protocol.PresenceValue

func (v *DepartedValues) VisitFields(c *wire.Codec) { wire.List(c, (*[]protocol.PresenceValue)(v)) }

// EncodeDepartedValues returns the payloads of the events for values.
func EncodeDepartedValues(values []protocol.PresenceValue) (payloads [][]byte) {
	for chunk := range slices.Chunk(DepartedValues(values), maxValuesPerRemoval) {
		payloads = append(payloads, wire.Append(nil, &chunk))
	}
	return payloads
}

// TagDepartures is the sequence of events for one socket and one [RemovedScope]. The sockets of a scope share its payloads.
type TagDepartures struct {
	object       string
	origin       protocol.SocketKey
	originStream protocol.StreamID
	payloads     [][]byte
}

// IsEmpty reports whether TakeEvent has returned all events.
func (d *TagDepartures) IsEmpty() bool { return len(d.payloads) == 0 }

// TakeEvent removes the first event. d must not be empty.
func (d *TagDepartures) TakeEvent() Event {
	input := protocol.Event{Socket: d.origin.ID, Payload: d.payloads[0]}
	d.payloads = d.payloads[1:]
	return Event{Kind: EventDeparture, Object: d.object, Gateway: d.origin.Gateway, Stream: d.originStream, Input: input}
}

// TakeTagRemoval returns the sequences of events that must follow an OutputSetTags, and removes its Payload.
// encodeScope returns the result of [EncodeDepartedValues] for the values of a scope.
func TakeTagRemoval(output *protocol.Output, encodeScope func(scope string) [][]byte) (sequences []TagDepartures) {
	if output.Kind != protocol.OutputSetTags || len(output.Payload) == 0 {
		return nil
	}
	var removal TagRemoval
	_ = wire.Decode(output.Payload, &removal) // The engine of this build has encoded it.
	output.Payload = nil
	for _, removed := range removal.Scopes {
		sequences = append(sequences, TagDepartures{
			object: removed.Object, origin: removal.Origin, originStream: removal.OriginStream, payloads: encodeScope(removed.Scope),
		})
	}
	return sequences
}
