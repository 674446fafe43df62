package engine

import (
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// tagChange is a turn's change of one socket's tags. Its client sees no presence for the tags that the socket has only within the turn.
type tagChange struct {
	turnNumber  uint64
	initialTags []string
	// outputIndex is that of the socket's last OutputSetTags.
	outputIndex int
}

// announceTagRemoval follows publishTags, and adds an [app.TagRemoval] to its output if the socket has lost a tag in this turn.
func (s *socketState) announceTagRemoval(previous *socketRecord) {
	r := s.room
	if !r.definition.hasDepartures || s.isClosed {
		return
	}
	if s.tagChange != nil && s.tagChange.turnNumber == r.turn.number {
		r.turn.outputs[s.tagChange.outputIndex].Payload = nil
	} else {
		s.tagChange = &tagChange{turnNumber: r.turn.number, initialTags: previous.listVisibleTags()}
	}
	s.tagChange.outputIndex = len(r.turn.outputs) - 1
	origin, tags := s.getOrigin(), s.record.listVisibleTags()
	removal := app.TagRemoval{Origin: origin.SocketKey, OriginStream: origin.stream}
	for _, tag := range s.tagChange.initialTags {
		if slices.Contains(tags, tag) {
			continue
		}
		for _, scope := range s.listScopedTags([]string{tag}) {
			if prefix, isOfTag := strings.CutSuffix(scope, getScopedTag("", tag)); isOfTag {
				removal.Scopes = append(removal.Scopes, app.RemovedScope{Scope: scope, Object: r.nameDepartureObject(prefix)})
			}
		}
	}
	if len(removal.Scopes) > 0 {
		r.turn.outputs[s.tagChange.outputIndex].Payload = wire.Append(nil, &removal)
	}
}

// sendDepartures handles the EventDeparture of an [app.TagRemoval]. A socket that has regained the tag has been sent the values again.
func (r *room) sendDepartures(event *app.Event, definition *Type) {
	var values app.DepartedValues
	socket := r.findSocketByOrigin(getSenderAddress(event))
	if socket == nil || wire.Decode(event.Input.Payload, &values) != nil || values[0].IsVisibleTo(socket.listScopedTags(socket.record.listVisibleTags())) {
		return
	}
	for index := range values {
		if values[index].GetSocket() == socket.getOrigin().SocketKey {
			continue
		}
		// One peer's malformed value must not keep the others' cursors on the screen.
		if frame, err := deriveDeparture(definition, &values[index]); err != nil {
			r.newLogger().Error("a departure failed", "error", app.TurnError{Cause: err})
		} else if len(frame.Data) > 0 {
			socket.emitOutput(protocol.Output{Kind: protocol.OutputSend, Binary: frame.Binary, Payload: copyBytes(frame.Data)})
		}
	}
}
