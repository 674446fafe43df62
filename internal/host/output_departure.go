package host

import (
	"bytes"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// clearPresence handles an OutputClearPresence of a turn. If that of a close names an object, it
// queues the departure, and replaces the name with a DepartureDue notice. See [protocol.DepartureNotice].
func (r *room) clearPresence(output *protocol.Output) {
	lastValue := r.presence.TakeValue(output.Socket)
	event, isNeeded := app.NewDeparture(output, lastValue)
	if !isNeeded {
		return
	}
	notice := protocol.DepartureNotice{Stage: protocol.DepartureDue, Epoch: r.header.Epoch, Object: event.Object}
	if lastValue != nil {
		notice.Version = lastValue.GetRank()
		r.queueEvent(nil, event)
	}
	output.Payload = notice.EncodePayload()
}

// queueTagDepartures handles the last of outputs, which is an OutputSetTags of a batch. See [app.TagRemoval].
// payloadsByScope lets the sockets that lose a tag in one batch share its values, until a value is cleared.
func (r *room) queueTagDepartures(outputs []protocol.Output, payloadsByScope map[string][][]byte) {
	encodeScope := func(scope string) [][]byte {
		payloads, isEncoded := payloadsByScope[scope]
		if !isEncoded {
			payloads = app.EncodeDepartedValues(append(r.presence.ListScope(scope), r.listDepartingValues(scope, outputs)...))
			payloadsByScope[scope] = payloads
		}
		return payloads
	}
	for _, departures := range app.TakeTagRemoval(&outputs[len(outputs)-1], encodeScope) {
		r.queueTagDepartureEvents(&departures)
	}
}

// tagDepartureQueueLimit is the length of a room's queue from which it gets one event of each [app.TagDepartures] at a time.
// Suppose that one turn removes a tag from 5,000 sockets with a value each. Creating their 395,000 events at once would block
// the host's loop until the host is evicted. Below the limit, the events precede the departure of each later close, which a
// socket that regains the tag depends on.
const tagDepartureQueueLimit = 1 << 14

// queueTagDepartureEvents accepts nil.
func (r *room) queueTagDepartureEvents(departures *app.TagDepartures) {
	for departures != nil && !departures.IsEmpty() {
		if event := r.queueEvent(nil, departures.TakeEvent()); r.activity.queue.Len() >= tagDepartureQueueLimit {
			event.RemainingDepartures = departures
			return
		}
	}
}

// continueTagDepartures takes the events that have run.
func (r *room) continueTagDepartures(events []*queuedEvent) {
	for _, event := range events {
		r.queueTagDepartureEvents(event.RemainingDepartures)
	}
}

// listDepartingValues returns the values in scope whose first departure is queued, and is not among the outputs of the running batch.
func (r *room) listDepartingValues(scope string, outputs []protocol.Output) (values []protocol.PresenceValue) {
	for event := range r.activity.queue.IterateEvents() {
		value := event.Presence
		isDeparture := func(output protocol.Output) bool {
			return output.Socket == value.GetSocket() && output.DecodeDepartureNotice().Stage == protocol.DepartureDone
		}
		if value != nil && value.Scope == scope && !event.IsReplacement && !slices.ContainsFunc(outputs, isDeparture) {
			values = append(values, *value)
		}
	}
	return values
}

// queueRequestedDepartures omits the requests that a queued event or an output after
// outputAck answers, because all gateways of a room can request the same departure.
func (s *stream) queueRequestedDepartures(requests []protocol.DepartureRequest, outputAck uint64) {
	r, mayBeSpilled := s.room, outputAck < s.spilledSeq // An earlier departure may then be only in the store.
	answeredVersions := make(map[protocol.SocketKey]uint64)
	recordAnswer := func(source protocol.SocketKey, version uint64) {
		answeredVersions[source] = max(answeredVersions[source], version)
	}
	for output := range r.iterateClears(outputAck) {
		if notice := output.DecodeDepartureNotice(); notice.Stage == protocol.DepartureDone {
			recordAnswer(output.Socket, notice.Version)
		}
	}
	for event := range r.ensureActivity().queue.IterateEvents() {
		if event.Kind == app.EventDeparture && event.Presence != nil {
			recordAnswer(event.Presence.GetSocket(), event.Presence.GetRank())
		}
	}
	for _, request := range requests {
		if value := request.Value; answeredVersions[value.GetSocket()] < value.GetRank() {
			value.Payload = bytes.Clone(value.Payload)
			_, hasEarlierDeparture := answeredVersions[value.GetSocket()]
			r.queueEvent(nil, app.Event{
				Kind: app.EventDeparture, Object: request.Object, Presence: &value,
				IsRequested: true, IsReplacement: hasEarlierDeparture || mayBeSpilled || request.IsReplacement,
			})
		}
	}
}
