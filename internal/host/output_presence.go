package host

import (
	"iter"
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/host/presence"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const valuesPerMessage = targetMessageBytes / protocol.MaxPresenceSize

// recordPresence records the values that turns set or cleared. It modifies effects.Outputs, so it precedes their logging.
func (r *room) recordPresence(effects *app.Effects) {
	a := r.activity
	for _, value := range effects.Presence {
		if !a.presence.SetValue(&r.presence, value) && r.presence.FindValue(value.GetSocket()).IsRelayed() {
			r.returnPresence(value)
		}
	}
	payloadsByScope := map[string][][]byte{}
	for index := range effects.Outputs {
		switch output := &effects.Outputs[index]; output.Kind {
		case protocol.OutputAccept:
			a.presence.RecordOpen(output.Socket)
		case protocol.OutputClearPresence:
			r.clearPresence(output)
			clear(payloadsByScope)
		case protocol.OutputSetTags:
			r.queueTagDepartures(effects.Outputs[:index+1], payloadsByScope)
		}
	}
}

// applyPresence sends the values that turns set, without waiting for the commit.
func (r *room) applyPresence(effects *app.Effects) {
	a := r.activity
	sendable, hasWithheld := a.presence.SelectSendable(&r.presence, effects.Presence)
	if hasWithheld {
		r.requestCommit() // the value follows the open as an OutputPresence
	}
	r.broadcastPresence(sendable)
}

// returnPresence sends value to its own gateway, which alone knows whether it follows a relayed one.
func (r *room) returnPresence(value protocol.PresenceValue) {
	for _, s := range r.streams {
		if s.getState().Gateway == value.Source.Gateway && s.isSubscribed() && !s.link.IsCongested() {
			s.link.Send(&protocol.Presence{StreamHeader: s.buildHeader(), Values: []protocol.PresenceValue{value}})
		}
	}
}

// exportPresence returns up to targetMessageBytes of values for the target of a move, if a socket may have no gateway.
// Any other gateway would offer such a value too, but the room may have none.
func (r *room) exportPresence() []protocol.PresenceValue {
	if !r.hasSuspendedSockets() && r.streams.countAttached() == len(r.streams) {
		return nil
	}
	values, byteCount := r.presence.ListValues(nil), 0
	for index, value := range values {
		if byteCount += len(value.Payload) + len(value.Scope) + frameOverheadBytes; byteCount > targetMessageBytes {
			return values[:index]
		}
	}
	return values
}

// logUnacknowledgedPresence adds to the pending commit the values that their own
// gateway may not have. The commit ends the replay of their events.
func (r *room) logUnacknowledgedPresence() {
	a := r.activity
	a.presence.TakeChanges(&r.presence, func(change presence.Change) {
		if !change.IsCleared && (change.IsWithheld || !r.streams.hasAcknowledgedPresence(change.Value)) {
			a.pipeline.AddOutputs(&r.header, protocol.NewPresenceOutput(change.Value))
		}
		if change.IsWithheld {
			r.outbox.RecordWithheldPresence(a.pipeline.GetLastOutputSeq(&r.header))
		}
	})
}

// acceptPresence accepts the values that a gateway offers, except those of sockets
// whose close the gateway has not seen yet.
func (s *stream) acceptPresence(values []protocol.PresenceValue, outputAck uint64) {
	if len(values) == 0 {
		return
	}
	r := s.room
	isCleared := make(map[protocol.SocketKey]bool)
	for _, value := range values {
		if s.sentClears[value.GetSocket()] > outputAck {
			isCleared[value.GetSocket()] = true
		}
	}
	if max(outputAck, s.cursor.GetScannedSeq()) < s.spilledSeq {
		s.ensureSpillReader().offeredPresence.MergeValues(nil, values, isCleared)
		return
	}
	for output := range r.iterateClears(outputAck) {
		isCleared[output.Socket] = true
	}
	// A broadcast omits the gateway that has relayed a value. That needs one that another has offered, and a socket's first as a confirmation.
	var returned []protocol.SocketKey
	for _, value := range values {
		if value.IsRelayed() && (value.Source.Gateway != s.getState().Gateway || r.presence.FindValue(value.GetSocket()) == nil) {
			returned = append(returned, value.GetSocket())
		}
	}
	merged := r.presence.MergeValues(r.host.mergedPresence, values, isCleared)
	r.broadcastPresence(merged)
	r.returnRelayedPresence(returned)
	r.host.mergedPresence = wire.RecycleList(merged)
}

// returnRelayedPresence sends the current value of each of sources to the gateway that has relayed it, with that link's next write.
func (r *room) returnRelayedPresence(sources []protocol.SocketKey) {
	if len(sources) == 0 {
		return
	}
	for _, s := range r.streams {
		if s.needsPresence { // as after broadcastPresence for a stream that is detached or congested
			continue
		}
		var values []protocol.PresenceValue
		for _, source := range sources {
			if value := r.presence.FindValue(source); value != nil && !s.lacksPresence(*value) {
				values = append(values, *value)
			}
		}
		if len(values) > 0 && s.isSubscribed() {
			s.link.SendLazily(&protocol.Presence{StreamHeader: s.buildHeader(), Values: values})
		}
	}
}

// recordSentClear takes an output that is not in the outbox. Suppose that a partition delays a socket's close on its way
// to the gateway, and that the outbox overflows meanwhile. The gateway's late values of that socket must still be refused.
func (s *stream) recordSentClear(output *protocol.Output) {
	if output.Kind != protocol.OutputClearPresence || output.Seq <= s.cursor.GetAcknowledgedSeq() || !s.cursor.HasPassed(output.Seq) {
		return
	}
	if s.sentClears == nil {
		s.sentClears = make(map[protocol.SocketKey]uint64)
	}
	s.sentClears[output.Socket] = max(s.sentClears[output.Socket], output.Seq)
}

// pruneSentClears follows an acknowledgment.
func (s *stream) pruneSentClears() {
	if s.sentClears == nil {
		return
	}
	maps.DeleteFunc(s.sentClears, func(_ protocol.SocketKey, seq uint64) bool { return seq <= s.cursor.GetAcknowledgedSeq() })
	if len(s.sentClears) == 0 {
		s.sentClears = nil
	}
}

// iterateClears yields each OutputClearPresence of the commits, submitted or not, that have an output above outputAck.
func (r *room) iterateClears(outputAck uint64) iter.Seq[*protocol.Output] {
	return func(yield func(*protocol.Output) bool) {
		yieldClears := func(outputs []protocol.Output) bool {
			for index := range outputs {
				if outputs[index].Kind == protocol.OutputClearPresence && !yield(&outputs[index]) {
					return false
				}
			}
			return true
		}
		for outputs := range r.outbox.IterateSegments(outputAck) {
			if !yieldClears(outputs) {
				return
			}
		}
		if r.activity != nil {
			yieldClears(r.activity.pipeline.GetPendingOutputs())
		}
	}
}

// broadcastPresence sends values to every stream. A congested stream instead gets
// all current values later, so older values do not queue up.
func (r *room) broadcastPresence(values []protocol.PresenceValue) {
	if len(values) == 0 {
		return
	}
	r.presence.Activity.RecordBroadcast(r.host.loop.Now())
	for _, s := range r.streams {
		switch {
		case !s.isSubscribed() || s.needsPresence || s.blockIfCongested():
			s.needsPresence = true
		case !slices.ContainsFunc(values, s.lacksPresence):
		case slices.ContainsFunc(values, s.acknowledgesPresence):
			// A PresenceAck covers every lower version, so none of these values may be held while a later one is sent.
			s.sendPresence(values)
		case s.pacer == nil:
			s.sendPresence(values)
			s.startRound(false)
		default:
			s.holdPresence(values)
			s.flushOutputs()
		}
	}
}

// acknowledgesPresence reports whether a handler set value for one of the stream's own sockets.
func (s *stream) acknowledgesPresence(value protocol.PresenceValue) bool {
	return !value.IsRelayed() && value.Source.Gateway == s.getState().Gateway
}

func (s *stream) holdPresence(values []protocol.PresenceValue) {
	for _, value := range values {
		if s.lacksPresence(value) {
			s.pacer.heldPresence.Add(value.GetSocket())
		}
	}
}

func (s *stream) hasHeldPresence() bool { return s.pacer != nil && len(s.pacer.heldPresence.Items) > 0 }

func (s *stream) sendHeldPresence() {
	sources := s.pacer.heldPresence.Items
	s.pacer.heldPresence = slicesx.OrderedSet[protocol.SocketKey]{}
	s.sendCurrentPresence(sources)
}

// sendCurrentPresence sends the current value of each of sources. One that has closed meanwhile has none.
func (s *stream) sendCurrentPresence(sources []protocol.SocketKey) {
	values := make([]protocol.PresenceValue, 0, len(sources))
	for _, source := range sources {
		if value := s.room.presence.FindValue(source); value != nil {
			values = append(values, *value)
		}
	}
	s.sendPresenceInChunks(values)
}

func (s *stream) lacksPresence(value protocol.PresenceValue) bool {
	return !value.IsRelayed() || value.Source.Gateway != s.getState().Gateway
}

func (s *stream) sendAllPresence() {
	s.needsPresence = false
	var uncommitted *presence.Uncommitted
	if a := s.room.activity; a != nil {
		uncommitted = &a.presence
	}
	s.unsentPresence = nil
	for values := range slices.Chunk(s.room.presence.ListValues(uncommitted), valuesPerMessage) {
		if s.blockIfCongested() {
			values = s.postponePresence(values)
		}
		s.sendPresenceInChunks(values)
	}
}

// postponePresence adds values to unsentPresence. It returns those that the gateway acknowledges, whose order must be kept.
func (s *stream) postponePresence(values []protocol.PresenceValue) (remaining []protocol.PresenceValue) {
	for _, value := range values {
		if s.acknowledgesPresence(value) {
			remaining = append(remaining, value)
		} else { // Even a value that this gateway has relayed can be of an earlier stream, whose socket was rebound.
			s.unsentPresence = append(s.unsentPresence, value.GetSocket())
		}
	}
	return remaining
}

// sendUnsentPresence continues sendAllPresence until the link is congested again.
func (s *stream) sendUnsentPresence() {
	for len(s.unsentPresence) > 0 && !s.blockIfCongested() {
		count := min(len(s.unsentPresence), valuesPerMessage)
		s.sendCurrentPresence(s.unsentPresence[:count])
		s.unsentPresence = slicesx.DropPrefix(s.unsentPresence, count)
	}
}

func (s *stream) sendPresenceInChunks(values []protocol.PresenceValue) {
	for chunk := range slices.Chunk(values, valuesPerMessage) {
		s.sendPresence(chunk)
	}
}

func (s *stream) sendPresence(values []protocol.PresenceValue) {
	message := &s.room.host.presenceMessage
	message.StreamHeader, message.Values = s.buildHeader(), values
	isRemote := func(value protocol.PresenceValue) bool { return value.Source.Gateway != s.getState().Gateway }
	if s.hasOneSocket && !slices.ContainsFunc(values, isRemote) {
		s.link.SendLazily(message) // the gateway only stores it
	} else {
		h := s.room.host
		minInterval := max(h.config.PresenceDelay, s.room.presence.Activity.GetWriteInterval(), s.link.writeIntervals.presence)
		s.link.SendCoalesced(message, max(minInterval, flow.GetPresenceInterval(h.loop, s.link.GetQueueDelay())))
	}
	message.Values = nil
}
