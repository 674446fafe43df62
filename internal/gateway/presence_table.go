package gateway

import (
	"bytes"
	"cmp"
	"container/list"
	"iter"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// presenceTable holds the latest value of each of a room's sockets, in the order
// of their updates. A socket remembers only the last serial number that it was
// sent, so a slow reader queues nothing and skips the values that were replaced.
type presenceTable struct {
	entries    list.List // of *presenceEntry, by ascending serial
	bySource   map[protocol.SocketKey]*list.Element
	lastSerial uint64
	digests    scopeDigests
	// unconfirmedCount counts the entries with isUnconfirmed.
	unconfirmedCount int
	// firstUnsentSerial, unless zero, is at most the serial of any own value that the host lacks.
	firstUnsentSerial uint64
	// lastOmittedSerial says that up to it, the host also lacks the unsent values that are not relayed.
	lastOmittedSerial uint64
	// unsentSources lists the sources whose values the host lacks although their serials are old.
	unsentSources []protocol.SocketKey
	departures    pendingDepartures
	// arrivals has the sockets with a [deliveredPresence], and lastClose is nil before the stream's first transfer.
	arrivals  slicesx.OrderedSet[*socket]
	lastClose *closeRecord
	// fillTime is that of the first value, and fullListTime the time up to which admitFullList has spent its rate.
	fillTime, fullListTime env.Instant
	// needsRound says that a value was set after the start of the last round.
	needsRound    bool
	lastRoundTime env.Instant
}

type presenceEntry struct {
	protocol.PresenceValue
	entryHistory
	// isUnconfirmed says that the room's owner may lack the value: see presence_offer.go.
	isUnconfirmed bool
	// revokesPosition says that the owner, which has not changed since, may have no value of the socket from which to derive its departure.
	revokesPosition bool
}

func (e *presenceEntry) isRepeatedBy(value *protocol.PresenceValue) bool {
	return e.RebindCount != value.RebindCount && e.Scope == value.Scope && e.Binary == value.Binary && bytes.Equal(e.Payload, value.Payload)
}

func getPresenceEntry(element *list.Element) *presenceEntry { return element.Value.(*presenceEntry) }

func newPresenceTable() *presenceTable {
	return &presenceTable{bySource: map[protocol.SocketKey]*list.Element{}}
}

// findEntry returns nil if source has no value. It accepts a nil table.
func (t *presenceTable) findEntry(source protocol.SocketKey) *presenceEntry {
	if t != nil {
		if element := t.bySource[source]; element != nil {
			return getPresenceEntry(element)
		}
	}
	return nil
}

// setValue copies value into the table, unless that has the same or a higher rank, and returns the entry of its socket.
// A value that only repeats the one from its socket's previous connection keeps that one's serial, and is not new.
func (t *presenceTable) setValue(value protocol.PresenceValue, now env.Instant) (entry *presenceEntry, isNew bool) {
	element := t.bySource[value.GetSocket()]
	if element == nil {
		element = t.entries.PushBack(new(presenceEntry))
		t.bySource[value.GetSocket()] = element
	} else if entry = getPresenceEntry(element); entry.GetRank() >= value.GetRank() {
		return entry, false
	} else if entry.isRepeatedBy(&value) {
		value.Payload = entry.Payload
		entry.PresenceValue = value
		t.reconsiderValue(entry)
		return entry, false
	}
	t.lastSerial++
	entry = getPresenceEntry(element)
	t.fillTime = cmp.Or(t.fillTime, now)
	isInitial := entry.serial == 0 && now.Sub(t.fillTime) < burstGap
	t.digests.replaceValue(entry, &value, t.lastSerial, now)
	entry.isInitial = isInitial
	value.Payload = append(entry.Payload[:0], value.Payload...)
	entry.PresenceValue = value
	t.entries.MoveToBack(element)
	return entry, true
}

// takeEntry removes the entry of source, and returns it or nil.
func (t *presenceTable) takeEntry(source protocol.SocketKey) *presenceEntry {
	element := t.bySource[source]
	if element == nil {
		return nil
	}
	entry := getPresenceEntry(element)
	t.entries.Remove(element)
	delete(t.bySource, source)
	t.digests.addDigest(entry.Scope, -entry.digest)
	return entry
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

// scanBackward iterates over the entries from the newest.
func (t *presenceTable) scanBackward() iter.Seq[*presenceEntry] {
	return func(yield func(*presenceEntry) bool) {
		for element := t.entries.Back(); element != nil && yield(getPresenceEntry(element)); {
			element = element.Prev()
		}
	}
}

// rewindSerial returns the serial from which a socket at serial continues when its tags change.
// That precedes the first value that only the new tags let it see. It accepts a nil table.
func (t *presenceTable) rewindSerial(serial uint64, oldTags, newTags []string) uint64 {
	if serial == awaitingTags || serial == 0 {
		return 0
	}
	if t != nil && t.digests.hasNewScope(oldTags, newTags) {
		for entry := range t.scanAfter(0) {
			if entry.IsVisibleTo(newTags) && !entry.IsVisibleTo(oldTags) {
				return min(serial, entry.serial-1)
			}
		}
	}
	return serial
}

// setOwnValue is setValue for a value that the host lacks.
func (t *presenceTable) setOwnValue(value protocol.PresenceValue, now env.Instant) (entry *presenceEntry, isNew bool) {
	if entry, isNew = t.setValue(value, now); isNew {
		t.firstUnsentSerial = cmp.Or(t.firstUnsentSerial, t.lastSerial)
	} else {
		t.unsentSources = append(t.unsentSources, value.GetSocket())
	}
	return entry, isNew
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
	return t != nil && (t.firstUnsentSerial != 0 || len(t.unsentSources) > 0)
}

// takeUnsent appends up to maxPresenceMessageBytes of the unsent values, which alias the table.
// Of those from firstUnsentSerial, it omits the ones that fail isSelected.
func (t *presenceTable) takeUnsent(values []protocol.PresenceValue, isSelected func(*presenceEntry) bool) []protocol.PresenceValue {
	byteCount := 0
	appendValue := func(entry *presenceEntry) {
		values = append(values, entry.PresenceValue)
		byteCount += entry.getSize()
	}
	for ; len(t.unsentSources) > 0 && byteCount < maxPresenceMessageBytes; t.unsentSources = t.unsentSources[1:] {
		if entry := t.findEntry(t.unsentSources[0]); entry != nil {
			appendValue(entry)
		}
	}
	if t.firstUnsentSerial == 0 {
		return values
	}
	for entry := range t.scanAfter(t.firstUnsentSerial - 1) {
		if byteCount >= maxPresenceMessageBytes {
			t.firstUnsentSerial = entry.serial
			return values
		}
		if isSelected(entry) {
			appendValue(entry)
		}
	}
	t.firstUnsentSerial = 0
	return values
}

func (e *presenceEntry) getSize() int { return len(e.Payload) + len(e.Scope) + queuedOverhead }
