package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A room's owner holds the value of each open or suspended socket, and a new owner gets those from the gateways' tables.
// The invariant is that a gateway is responsible for each entry of its table until the current owner has confirmed it, by sending
// that value or a newer one. The gateway offers its own sockets' values with the Attach, and any other that stays unconfirmed after offerDelay.
//
// Suppose that a socket is suspended, and that the room's host crashes. No Attach has the socket's value, so the new owner's values lack it.
// Each gateway that has the value then offers it, and the owner passes it on to the others.

const (
	// maxPresenceMessageBytes keeps a message far below [protocol.MaxMessageSize], and from delaying the events that follow it.
	maxPresenceMessageBytes = 256 << 10
	// offerDelay lets the other gateways attach first, so that an ordinary move transmits each value once.
	offerDelay = 250 * time.Millisecond
)

// isOwnPresence reports whether entry was set on a connection that this stream has, or was relayed by it.
func (st *stream) isOwnPresence(entry *presenceEntry) bool {
	return st.findSocket(entry.Source) != nil || st.isRelayedHere(&entry.PresenceValue)
}

func (t *presenceTable) markUnconfirmed(entry *presenceEntry) {
	if !entry.isUnconfirmed {
		entry.isUnconfirmed = true
		t.unconfirmedCount++
	}
}

// markConfirmed also follows the removal of entry.
func (st *stream) markConfirmed(entry *presenceEntry) {
	if entry.isUnconfirmed {
		entry.isUnconfirmed, entry.revokesPosition = false, false
		if st.presence.unconfirmedCount--; st.presence.unconfirmedCount == 0 && st.sessionCount > 0 {
			st.presence.needsRound = true // Sockets may be waiting for a position.
			st.startTicking()
		}
	}
}

// confirmPresence takes a value from the owner. Any value confirms one that this stream has relayed, because the newer one is on its way.
func (st *stream) confirmPresence(value *protocol.PresenceValue) {
	if st.presence == nil || st.presence.unconfirmedCount == 0 {
		return
	}
	entry := st.presence.findEntry(value.GetSocket())
	if entry != nil && (value.GetRank() >= entry.GetRank() || st.isRelayedHere(&entry.PresenceValue)) {
		st.markConfirmed(entry)
	}
}

// takeAttachPresence returns the stream's own values up to maxPresenceMessageBytes, and marks the other own values as unsent.
func (st *stream) takeAttachPresence() (values []protocol.PresenceValue) {
	if st.presence == nil {
		return nil
	}
	byteCount := 0
	for entry := range st.presence.scanAfter(0) {
		st.presence.markUnconfirmed(entry)
		if byteCount > maxPresenceMessageBytes || !st.isOwnPresence(entry) {
			continue
		}
		if byteCount += entry.getSize(); byteCount > maxPresenceMessageBytes {
			st.presence.markUnsentFrom(entry.serial)
		} else {
			values = append(values, entry.PresenceValue)
		}
	}
	return values
}

// resendPresence follows Attached. It sends what the Attach omitted, requests all pending departures, and schedules the offer.
func (st *stream) resendPresence() {
	table, attempt := st.presence, st.attempt
	if table == nil {
		return
	}
	table.departures.markAllUnsent()
	if table.hasOmittedValues() || table.hasUnsentDepartures() {
		st.queueSend()
	}
	if table.unconfirmedCount > 0 {
		st.worker.loop.AfterFunc(offerDelay, func() {
			if st.presence == table && st.attempt == attempt && table.unconfirmedCount > 0 {
				st.offerUnconfirmedValues()
			}
		})
	}
}

func (st *stream) offerUnconfirmedValues() {
	for entry := range st.presence.scanAfter(0) {
		if entry.isUnconfirmed && !st.isOwnPresence(entry) {
			st.presence.unsentSources = append(st.presence.unsentSources, entry.GetSocket())
		}
	}
	st.flushPresence()
}

// flushPresence sends the values that the stream has held back as the room's only one.
func (st *stream) flushPresence() {
	if st.presence.hasUnsent() {
		st.holdsPresence = false
		st.queueSend()
	}
}

// hasUnconfirmedPresence reports whether the table may have a value or a pending departure that the owner lacks. It accepts a nil table.
func (t *presenceTable) hasUnconfirmedPresence() bool {
	return t != nil && (t.unconfirmedCount > 0 || len(t.departures.bySource) > 0)
}

// isHoldingPresence reports whether an idle stream must stay, for the sockets that it has transferred or lost.
func (st *stream) isHoldingPresence(now env.Instant) bool {
	return (st.presence.hasUnconfirmedPresence() || st.presence.hasUnsent()) && now.Sub(st.lastUsed) < protocol.HandoffDeadline
}
