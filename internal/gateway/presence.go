package gateway

import (
	"maps"
	"math"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// awaitingTags is the presenceSerial of a child's socket until its first tags arrive.
// They say which scopes it is in, and can come in a later message than its accept.
const awaitingTags = math.MaxUint64

func (st *stream) setPresence(value protocol.PresenceValue) {
	st.confirmPresence(&value)
	if st.getLocalID(value.Source) != 0 && !st.isFromEarlierStream(&value) {
		if value.IsRelayed() {
			return
		}
		// A new owner needs the acknowledgment again, also for a known version.
		st.acks.recordPresence(value.Version)
		st.scheduleAck(presenceAckDelay)
		switch s := st.findSocket(value.Source); {
		case s == nil: // The socket can outlive its connection. Otherwise its OutputClearPresence follows.
		case value.Version <= s.relayedSeq:
			return
		case s.relayedSeq != 0: // the host keeps the relayed value, whose version is higher
			s.relayPresence(value)
			return
		}
	}
	if _, isNew := st.ensurePresenceTable().setValue(value, st.worker.loop.Now()); isNew {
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

// getPresenceKey returns the key under which the stream's table has the socket's own value.
func (s *socket) getPresenceKey() protocol.SocketKey {
	if arrived := s.getArrival(); arrived != nil {
		return arrived.Origin
	}
	return protocol.SocketKey{Gateway: s.stream.worker.incarnation, ID: s.id}
}

// isFromEarlierStream reports whether value was set on a connection of this gateway whose socket has outlived its stream.
func (st *stream) isFromEarlierStream(value *protocol.PresenceValue) bool {
	// Streams and sockets take their IDs from one counter.
	return st.findSocket(value.Source) == nil && uint64(value.Source.ID%protocol.ReopenIncrement) < uint64(st.id)
}

// hasOwnValue reports whether the socket is known to have a value.
func (s *socket) hasOwnValue() bool {
	arrived := s.getArrival()
	return arrived != nil && arrived.hadOwnValue || s.stream.presence.findEntry(s.getPresenceKey()) != nil
}

// hasNoPresence reports whether the socket provably has no value, and will get none from its earlier events or connections.
func (s *socket) hasNoPresence() bool {
	if a := s.getArrival(); a != nil && (a.isAwaitingSwitch() || s.stream.worker.loop.Now().Sub(a.switchTime) < ownValueTimeout) {
		return false
	}
	return !s.isOpenPending() && !s.hasUncommittedInput() && !s.hasOwnValue()
}

// appendPresence appends the values that the socket has not seen, if its budget allows, and reports whether it stopped at a full buffer.
func (s *socket) appendPresence() (hasMore bool) {
	if s.getArrival().isReconciling() {
		return false
	}
	st, v, w := s.stream, &s.viewer, s.stream.worker
	if s.presenceSerial >= st.presence.lastSerial && !s.getArrival().getDelivered().hasDueSources() {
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
	w, table, ownKey, delivered := s.stream.worker, s.stream.presence, s.getPresenceKey(), s.getArrival().getDelivered()
	appendEntry := func(entry *presenceEntry) {
		if delivered.admitValue(&entry.PresenceValue) && (entry.GetSocket() != ownKey || s.receivesOwnPresence()) && entry.IsVisibleTo(s.tags) {
			s.appendPresenceFrame(entry)
		}
	}
	for delivered.hasDueSources() {
		if len(w.writeBuffer) >= w.getFragmentSize() {
			return true
		}
		if entry := delivered.takeDueEntry(table, s.presenceSerial); entry != nil {
			appendEntry(entry)
		}
	}
	for entry := range table.scanAfter(s.presenceSerial) {
		if len(w.writeBuffer) >= w.getFragmentSize() {
			return true
		}
		s.presenceSerial = entry.serial
		appendEntry(entry)
	}
	return false
}

// setTags makes the socket return to the first presence value that only its new tags let it see.
func (s *socket) setTags(tags []string) {
	table, arrived := s.stream.presence, s.getArrival()
	if arrived.isReconciling() {
		arrived.pending.recordTags(tags)
	} else if delivered := arrived.getDelivered(); delivered != nil {
		maps.DeleteFunc(delivered.values, func(source protocol.SocketKey, _ deliveredValue) bool {
			entry := table.findEntry(source)
			return entry != nil && entry.IsVisibleTo(tags) && !entry.IsVisibleTo(s.tags)
		})
	}
	s.presenceSerial, s.tags = table.rewindSerial(s.presenceSerial, s.tags, tags), tags
}
