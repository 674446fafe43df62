package gateway

import (
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// maxDepartureRequests bounds the requests of one Events message.
const maxDepartureRequests = 64

// tryRelayFrame reports whether the socket's relay has consumed the frame.
func (s *socket) tryRelayFrame(event *protocol.Event) bool {
	if s.session != nil && !event.IsVolatile {
		return false // the room must count it
	}
	class := s.relay.ClassifyFrame(event.Payload, event.Binary)
	if w := s.stream.worker; class == protocol.FramePresence {
		source := protocol.SocketKey{Gateway: w.incarnation, ID: s.id}
		value := protocol.PresenceValue{
			Source: source, Version: s.stream.watermark + uint64(len(s.stream.events)), Scope: s.relay.Scope, Binary: event.Binary,
		}
		firstStream := s.stream.id
		if arrived := s.getArrival(); arrived != nil {
			value.Origin, value.RebindCount, firstStream = arrived.Origin, arrived.Count, arrived.OriginStream
		}
		w.relays.buffer = s.relay.AppendPresence(w.relays.buffer[:0], event.Payload, value.GetSocket(), firstStream)
		value.Payload = w.relays.buffer
		s.relayPresence(value)
	}
	return class != protocol.FrameEvent || s.isRepetition(event.Payload)
}

// isRepetition applies [protocol.Relay.Repetition] to the values of other sockets.
// It searches from the newest value, because clients repeat what they have just received.
func (s *socket) isRepetition(payload []byte) bool {
	author, isFound := s.relay.FindAuthor(payload)
	if !isFound || s.stream.presence == nil {
		return false
	}
	for entry := range s.stream.presence.scanBackward() {
		if s.relay.IsValueOf(&entry.PresenceValue, author) && entry.GetSocket() != s.getPresenceKey() {
			return true
		}
	}
	return false
}

// relayPresence gives value, whose Version is the last event that it follows, a version of the gateway's own.
func (s *socket) relayPresence(value protocol.PresenceValue) {
	st := s.stream
	st.worker.relays.valueCount++
	s.relayedSeq, value.Version = value.Version, protocol.MinRelayedVersion+st.worker.relays.valueCount
	table := st.ensurePresenceTable()
	previousCount := len(table.bySource)
	entry, isNew := table.setOwnValue(value, st.worker.loop.Now())
	if isNew {
		st.requestPresenceRound()
	}
	if s.relay != nil && s.relay.HasDeparture {
		st.holdsPresence = false
		if len(table.bySource) > previousCount { // Without a value of the socket, the owner would derive no departure.
			table.markUnconfirmed(entry)
			entry.revokesPosition = true
		}
	}
	if !st.holdsPresence {
		st.queueSend()
	}
}

// relayState is what the relays of a worker's sockets share.
type relayState struct {
	valueCount  uint64
	buffer      []byte
	lastEncoded string
	lastDecoded *protocol.Relay
}

// decodeRelay lets consecutive sockets with equal rules share one. It returns nil
// for a malformed rule, so that the room gets every frame.
func (r *relayState) decodeRelay(encoded []byte) *protocol.Relay {
	if r.lastEncoded != string(encoded) {
		r.lastEncoded, r.lastDecoded = string(encoded), new(protocol.Relay)
		if wire.Decode(encoded, r.lastDecoded) != nil {
			r.lastDecoded = nil
		}
	}
	return r.lastDecoded
}

func (s *socket) receivesOwnPresence() bool { return s.relay != nil && s.relay.Echo }

// isRelayedHere includes the value of a socket that has closed, from which the room derives its departure.
func (st *stream) isRelayedHere(value *protocol.PresenceValue) bool {
	return value.IsRelayed() && st.getLocalID(value.Source) != 0
}

// isMissingOnHost takes an entry at or after firstUnsentSerial.
func (st *stream) isMissingOnHost(entry *presenceEntry) bool {
	if entry.serial <= st.presence.lastOmittedSerial {
		return st.isOwnPresence(entry)
	}
	return st.isRelayedHere(&entry.PresenceValue)
}

// takeRelayedPresence adds to message the values and departure requests that the host lacks. They take no credit,
// so they wait in the table, where newer values replace them, while the link is congested.
func (st *stream) takeRelayedPresence(message *protocol.Events) {
	if st.presence == nil || st.state != streamAttached || st.host.link.IsCongested() {
		return
	}
	if st.presence.hasUnsent() {
		message.Presence = st.presence.takeUnsent(message.Presence, st.isMissingOnHost)
	}
	message.Departures = st.presence.departures.takeUnsent(maxDepartureRequests)
	if st.presence.hasUnsent() || st.presence.hasUnsentDepartures() {
		st.queueSend()
	}
}
