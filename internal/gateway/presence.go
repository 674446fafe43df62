package gateway

import (
	"math"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// awaitingTags is the presenceSerial of a child's socket until its first tags arrive.
// They say which scopes it is in, and can come in a later message than its accept.
const awaitingTags = math.MaxUint64

// maxAttachPresenceBytes keeps an Attach far below [protocol.MaxMessageSize], and from delaying the events that follow it.
const maxAttachPresenceBytes = 256 << 10

func (st *stream) setPresence(value protocol.PresenceValue) {
	if st.getLocalID(value.Source) != 0 && !st.isFromEarlierStream(&value) {
		if value.IsRelayed() {
			return
		}
		// A new owner needs the acknowledgment again, also for a known version.
		st.acks.recordPresence(value.Version)
		st.scheduleAck(presenceAckDelay)
		switch s := st.findSocket(value.Source); {
		case s == nil || value.Version <= s.relayedSeq:
			return
		case s.relayedSeq != 0: // the host keeps the relayed value, whose version is higher
			s.relayPresence(value)
			return
		}
	}
	if st.ensurePresenceTable().setValue(value) {
		st.requestPresenceRound()
	}
}

// requestPresenceRound lets new values wait for the room's next round, unless the last one with new values is old.
// A loop that saves packets lets even the first value wait, because an edit's round often follows and carries it.
func (st *stream) requestPresenceRound() {
	w := st.worker
	if !st.presence.needsRound && w.overload.IsSavingPackets() {
		st.presence.lastRoundTime = w.loop.Now()
	}
	st.presence.needsRound = true
	if w.loop.Now().Sub(st.presence.lastRoundTime) >= max(protocol.MinPresenceInterval, w.overload.GetPresenceInterval(w.loop)) {
		st.startRound(0)
	} else {
		st.startTicking()
	}
}

func (st *stream) ensurePresenceTable() *presenceTable {
	if st.presence == nil {
		st.presence = newPresenceTable()
	}
	return st.presence
}

// hasNoPresence reports whether the socket provably has no value, and will get none from its earlier events.
func (s *socket) hasNoPresence() bool {
	table := s.stream.presence
	return !s.isOpenPending() && !s.hasUncommittedInput() && (table == nil || table.bySource[s.getPresenceKey()] == nil)
}

// isOwnPresence reports whether only this gateway can restore entry after the owner's crash.
func (st *stream) isOwnPresence(entry *presenceEntry) bool {
	return entry.isAdopted || st.findSocket(entry.Source) != nil || st.isRelayedHere(&entry.PresenceValue)
}

// takeAttachPresence returns the stream's own values up to maxAttachPresenceBytes, and marks the others as unsent.
func (st *stream) takeAttachPresence() (values []protocol.PresenceValue) {
	if st.presence == nil {
		return nil
	}
	st.adoptPresenceOfArrivals()
	byteCount := 0
	for entry := range st.presence.scanAfter(0) {
		if !st.isOwnPresence(entry) {
			continue
		}
		if byteCount += len(entry.Payload) + len(entry.Scope) + queuedOverhead; byteCount > maxAttachPresenceBytes {
			st.presence.markUnsentFrom(entry.serial)
			break
		}
		values = append(values, entry.PresenceValue)
	}
	return values
}

// resendPresence follows Attached. It sends what the Attach omitted, and requests all pending departures.
func (st *stream) resendPresence() {
	if st.presence != nil {
		st.presence.departures.markAllUnsent()
	}
	if st.presence.hasOmittedValues() || st.presence.hasUnsentDepartures() {
		st.queueSend()
	}
}

// appendPresence appends the values that the socket has not seen, if its budget allows, and reports whether it stopped at a full buffer.
func (s *socket) appendPresence() (hasMore bool) {
	if s.getArrival().isAwaitingSwitch() {
		return false
	}
	st, v, w := s.stream, &s.viewer, s.stream.worker
	if s.presenceSerial >= st.presence.lastSerial {
		v.isInPresencePass = false
		return false
	}
	if !v.isInPresencePass && !v.presenceBudget.IsAvailable(w.loop.Now()) {
		st.presence.needsRound = true
		st.startTicking()
		return false
	}
	startSize := len(w.writeBuffer)
	v.isInPresencePass = s.appendPresenceValues()
	if byteCount := len(w.writeBuffer) - startSize; byteCount > 0 {
		v.presenceBudget.ChargeBytes(w.loop.Now(), byteCount, st.sockets.Len(), w.loop.Rand().Float64())
	}
	return v.isInPresencePass
}

func (s *socket) appendPresenceValues() (hasMore bool) {
	ownKey, delivered := s.getPresenceKey(), s.getArrival().getDelivered()
	for entry := range s.stream.presence.scanAfter(s.presenceSerial) {
		if len(s.stream.worker.writeBuffer) >= s.stream.worker.getFragmentSize() {
			return true
		}
		s.presenceSerial = entry.serial
		isRecipient := (entry.GetSocket() != ownKey || s.receivesOwnPresence()) && entry.IsVisibleTo(s.tags)
		if isRecipient && delivered.admitValue(&entry.PresenceValue) {
			s.appendPresenceFrame(&entry.PresenceValue)
		}
	}
	return false
}

// setTags makes the socket return to the first presence value that only its new tags let it see.
func (s *socket) setTags(tags []string) {
	if s.presenceSerial == awaitingTags {
		s.presenceSerial = 0
	} else if s.presenceSerial > 0 {
		for entry := range s.stream.presence.scanAfter(0) {
			if entry.IsVisibleTo(tags) && !entry.IsVisibleTo(s.tags) {
				s.presenceSerial = min(s.presenceSerial, entry.serial-1)
				break
			}
		}
	}
	s.tags = tags
}
