package engine

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

func (s Socket) SetPresence(frame Frame) error { return s.setPresenceWithin("", frame) }

func (s Socket) setPresenceWithin(tag string, frame Frame) error {
	if err := cmp.Or(s.checkOpen(), frame.validate("presence size", MaxPresenceSize)); err != nil {
		return err
	}
	turn := &s.state.room.turn
	if turn.sender != s.state {
		return fmt.Errorf("roomd: SetPresence on socket %s, which did not send the current event", s.ID())
	}
	turn.presence = protocol.PresenceValue{
		Source: s.state.address.SocketKey, Version: turn.eventSeq, Scope: s.state.getPresenceScope(tag),
		Binary: frame.Binary, Payload: copyBytes(frame.Data),
	}
	if count := s.state.record.rebindCount; count != 0 {
		turn.presence.Origin, turn.presence.RebindCount = s.state.getOrigin().SocketKey, count
	}
	return nil
}

func (s Socket) MayHavePresence() bool {
	event := s.state.room.turn.event
	return event == nil || !isInput(event, protocol.EventClose) || getSenderAddress(event) != s.state.address || !event.Input.HasNoPresence
}

func (s *socketState) getPresenceScope(tag string) string {
	if tag == "" && s.record.objectPrefix == rootPrefix {
		return ""
	}
	return getScopedTag(s.record.objectPrefix, tag)
}

// FramePattern is the counterpart of roomd.FramePattern, which documents it.
type FramePattern []string

// PresenceRelay is the counterpart of roomd.PresenceRelay, which documents it.
type PresenceRelay struct {
	Match        FramePattern
	JSONPrefix   []string
	EndsWithJSON bool
	Discard      FramePattern
	Tag          string
	Echo         bool
	Initial      Frame
}

func (s Socket) RelayPresence(relay PresenceRelay) error {
	if err := cmp.Or(s.checkOpen(), checkLimit("tag size", len(relay.Tag), MaxTagSize)); err != nil {
		return err
	}
	if len(relay.JSONPrefix) > 0 && len(relay.Match) != 1 {
		return fmt.Errorf("roomd: PresenceRelay.Match has %d elements; JSONPrefix requires 1", len(relay.Match))
	}
	if !utf8.ValidString(strings.Join(relay.JSONPrefix, "-")) {
		return errInvalidUTF8
	}
	rule := &protocol.Relay{
		JSONPrefix: relay.JSONPrefix, EndsWithJSON: relay.EndsWithJSON, HasDeparture: s.state.room.definition.hasDepartures,
		Match: slices.Clone(relay.Match), Discard: slices.Clone(relay.Discard), Scope: s.state.getPresenceScope(relay.Tag), Echo: relay.Echo,
	}
	encoded := wire.Append(nil, rule)
	err := checkLimit("size of the relay's patterns and tag", len(encoded), MaxPresenceSize)
	if err == nil && len(relay.Initial.Data) > 0 {
		err = s.setPresenceWithin(relay.Tag, relay.Initial)
	}
	if err != nil {
		return err
	}
	s.state.setRelay(encoded)
	return s.state.room.turn.checkSize()
}

// DiscardRepetitions replaces the socket's relay with one that has only [protocol.Relay.Repetition].
func (s Socket) DiscardRepetitions(pattern []string, tag string) error {
	if err := s.checkOpen(); err != nil {
		return err
	}
	rule := &protocol.Relay{Repetition: pattern, Scope: s.state.getPresenceScope(tag)}
	s.state.setRelay(wire.Append(nil, rule))
	return s.state.room.turn.checkSize()
}

// setRelay sends an encoded [protocol.Relay] to the socket's gateway, and stores it if another gateway may need it.
func (s *socketState) setRelay(encoded []byte) {
	if s.record.canRebind {
		s.record.relay = string(encoded)
		s.saveRecord()
	}
	s.emitOutput(protocol.Output{Kind: protocol.OutputSetRelay, Payload: encoded})
}

// clearPresence names the socket's object if the host is to follow the close with an [app.EventDeparture].
func (s *socketState) clearPresence() {
	if s.record.rebindCount != 0 { // This one only tells the connection's gateway where the socket's broadcasts end.
		s.room.turn.emitOutput(protocol.Output{Kind: protocol.OutputClearPresence, Socket: s.address.SocketKey})
	}
	output := protocol.Output{Kind: protocol.OutputClearPresence, Socket: s.getOrigin().SocketKey}
	if s.room.definition.hasDepartures {
		output.Payload = []byte(s.room.nameDepartureObject(s.record.objectPrefix))
	}
	s.room.turn.emitOutput(output)
}

// nameDepartureObject returns an [app.Event.Object]. All roots have one prefix, and a restore reuses those of children,
// so the name begins with the object's ID, or the room's lastID if it is deleted. An object with a higher ID is a successor.
func (r *room) nameDepartureObject(prefix string) string {
	record := objectRecord{id: r.record.lastID}
	if object := r.objects[prefix]; object != nil {
		record.id = object.record.id
	} else {
		r.readRecord(prefix+objectRecordInfix, &record)
	}
	return encodeUint64(record.id) + prefix
}

// handleDeparture does not load the object, so a failed migration does not delay it.
func (r *room) handleDeparture(event *app.Event) error {
	var record objectRecord
	lastID, prefix := decodeUint64(event.Object), event.Object[8:]
	if !r.readRecord(prefix+objectRecordInfix, &record) || record.id > lastID {
		r.emitDeparture(event, Frame{}) // The object was deleted, which closed the recipients too.
		return nil
	}
	definition := r.definition.Type
	if prefix != rootPrefix {
		definition = r.definition.childTypes[record.typeName]
	}
	if definition == nil {
		return nil // Gateways request the departure again from each later owner.
	}
	if event.Presence == nil {
		r.sendDepartures(event, definition)
		return nil
	}
	frame, err := deriveDeparture(definition, event.Presence)
	if err == nil {
		r.emitDeparture(event, frame)
	}
	return err
}

func deriveDeparture(definition *Type, last *protocol.PresenceValue) (frame Frame, err error) {
	if definition.Departure != nil {
		frame, err = definition.Departure(Frame{Data: copyBytes(last.Payload), Binary: last.Binary})
	}
	return frame, cmp.Or(err, frame.validate("departure size", MaxPresenceSize))
}

// emitDeparture tells the gateways that event has run, and broadcasts frame unless it is empty.
func (r *room) emitDeparture(event *app.Event, frame Frame) {
	last := event.Presence
	if last == nil { // No gateway awaits the departures of an [app.TagRemoval].
		return
	}
	broadcast := protocol.Output{Kind: protocol.OutputBroadcast, Socket: last.Source, Binary: frame.Binary, Payload: copyBytes(frame.Data)}
	if last.Scope != "" {
		broadcast.Tags = []string{last.Scope}
	}
	notice := protocol.DepartureNotice{Stage: protocol.DepartureDone, Version: last.GetRank(), IsRequested: event.IsRequested}
	switch {
	case len(frame.Data) == 0:
	case event.IsReplacement:
		notice.Replacement = &broadcast
	default:
		notice.HasFrame = true
	}
	r.turn.emitOutput(protocol.Output{Kind: protocol.OutputClearPresence, Socket: last.GetSocket(), Payload: notice.EncodePayload()})
	if notice.HasFrame {
		r.turn.emitOutput(broadcast)
	}
}
