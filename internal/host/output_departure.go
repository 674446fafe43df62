package host

import (
	"bytes"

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
		if event.Kind == app.EventDeparture {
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
