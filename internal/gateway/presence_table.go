package gateway

import (
	"bytes"
	"cmp"
	"container/list"
	"iter"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// presenceTable holds the latest value of each of a room's sockets, in the order
// of their updates. A socket remembers only the last serial number that it was
// sent, so a slow reader queues nothing and skips the values that were replaced.
type presenceTable struct {
	entries    list.List // of *presenceEntry, by ascending serial
	bySource   map[protocol.SocketKey]*list.Element
	lastSerial uint64
	// firstUnsentSerial, unless zero, is at most the serial of any own value that the host lacks.
	firstUnsentSerial uint64
	// lastOmittedSerial says that up to it, the host also lacks the unsent values that are not relayed.
	lastOmittedSerial uint64
	// unsentRepetitions lists the sources whose own values the host lacks although their serials are old.
	unsentRepetitions []protocol.SocketKey
	departures        pendingDepartures
	// arrivals has the sockets that still have a [deliveredPresence], oldest first.
	arrivals       []*socket
	departureWaits []departureWait
	// needsRound says that a value was set after the start of the last round.
	needsRound    bool
	lastRoundTime env.Instant
}

type presenceEntry struct {
	protocol.PresenceValue
	serial uint64
	// isAdopted says that a socket of the stream has set the value on an earlier connection.
	isAdopted bool
}

func (e *presenceEntry) isRepeatedBy(value *protocol.PresenceValue) bool {
	return e.RebindCount != value.RebindCount && e.Scope == value.Scope && e.Binary == value.Binary && bytes.Equal(e.Payload, value.Payload)
}

func getPresenceEntry(element *list.Element) *presenceEntry { return element.Value.(*presenceEntry) }

func newPresenceTable() *presenceTable {
	return &presenceTable{bySource: map[protocol.SocketKey]*list.Element{}}
}

// setValue copies value into the table, unless that has the same or a higher rank.
// A value that only repeats the one from its socket's previous connection keeps that one's serial, and is not new.
func (t *presenceTable) setValue(value protocol.PresenceValue) (isNew bool) {
	element := t.bySource[value.GetSocket()]
	if element == nil {
		element = t.entries.PushBack(new(presenceEntry))
		t.bySource[value.GetSocket()] = element
	} else if entry := getPresenceEntry(element); entry.GetRank() >= value.GetRank() {
		return false
	} else if entry.isRepeatedBy(&value) {
		value.Payload = entry.Payload
		*entry = presenceEntry{PresenceValue: value, serial: entry.serial}
		t.reconsiderValue(entry)
		return false
	}
	t.lastSerial++
	entry := getPresenceEntry(element)
	value.Payload = append(entry.Payload[:0], value.Payload...)
	*entry = presenceEntry{PresenceValue: value, serial: t.lastSerial}
	t.entries.MoveToBack(element)
	return true
}

// takeValue removes the value of source, and returns it or nil.
func (t *presenceTable) takeValue(source protocol.SocketKey) *protocol.PresenceValue {
	for _, s := range t.arrivals { // A list can have a value that the table has not received.
		delete(s.session.arrival.delivered, source)
	}
	element := t.bySource[source]
	if element == nil {
		return nil
	}
	t.entries.Remove(element)
	delete(t.bySource, source)
	return &getPresenceEntry(element).PresenceValue
}

// scanAfter iterates over the entries above serial, in time proportional to their number.
func (t *presenceTable) scanAfter(serial uint64) iter.Seq[*presenceEntry] {
	return func(yield func(*presenceEntry) bool) {
		var next *list.Element
		for element := t.entries.Back(); element != nil && getPresenceEntry(element).serial > serial; element = element.Prev() {
			next = element
		}
		for next != nil && yield(getPresenceEntry(next)) {
			next = next.Next()
		}
	}
}

// setOwnValue is setValue for a value that the host lacks.
func (t *presenceTable) setOwnValue(value protocol.PresenceValue) (isNew bool) {
	if isNew = t.setValue(value); isNew {
		t.firstUnsentSerial = cmp.Or(t.firstUnsentSerial, t.lastSerial)
	} else {
		t.unsentRepetitions = append(t.unsentRepetitions, value.GetSocket())
	}
	return isNew
}

// markUnsentFrom follows an Attach that has the stream's own values below serial.
func (t *presenceTable) markUnsentFrom(serial uint64) {
	t.firstUnsentSerial = serial
	t.lastOmittedSerial = t.lastSerial
}

// hasOmittedValues reports whether an Attach has omitted values that are still unsent. It accepts a nil table.
func (t *presenceTable) hasOmittedValues() bool {
	return t != nil && t.firstUnsentSerial != 0 && t.firstUnsentSerial <= t.lastOmittedSerial
}

// hasUnsentDepartures accepts a nil table.
func (t *presenceTable) hasUnsentDepartures() bool {
	return t != nil && len(t.departures.unsentSources) > 0
}

// isRoundPending accepts a nil table.
func (t *presenceTable) isRoundPending() bool { return t != nil && t.needsRound }

// hasUnsent accepts a nil table.
func (t *presenceTable) hasUnsent() bool {
	return t != nil && (t.firstUnsentSerial != 0 || len(t.unsentRepetitions) > 0)
}

// takeUnsent fills the empty list values with up to maxCount of the unsent values that pass isSelected. They alias the table.
func (t *presenceTable) takeUnsent(values []protocol.PresenceValue, isSelected func(*presenceEntry) bool, maxCount int) []protocol.PresenceValue {
	for ; len(t.unsentRepetitions) > 0 && len(values) < maxCount; t.unsentRepetitions = t.unsentRepetitions[1:] {
		if element := t.bySource[t.unsentRepetitions[0]]; element != nil && isSelected(getPresenceEntry(element)) {
			values = append(values, getPresenceEntry(element).PresenceValue)
		}
	}
	if t.firstUnsentSerial == 0 {
		return values
	}
	for entry := range t.scanAfter(t.firstUnsentSerial - 1) {
		if len(values) == maxCount {
			t.firstUnsentSerial = entry.serial
			return values
		}
		if isSelected(entry) {
			values = append(values, entry.PresenceValue)
		}
	}
	t.firstUnsentSerial = 0
	return values
}
