package gateway

import (
	"cmp"
	"encoding/base64"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const (
	// A summary lists all values of a table with up to maxFullListLength, and otherwise those that have changed within listedAge.
	maxFullListLength = 256
	listedAge         = 2 * burstGap
	// It also lists all values of a larger table at a rate of one per fullListInterval, of which a stream can save fullListBurst.
	// That serves the first sockets of a drain, whose new gateways may have too short a history of the room to verify a digest.
	fullListInterval = 30 * time.Microsecond
	fullListBurst    = 4 * time.Second
	// maxListedValues bounds the two lists of a summary.
	maxListedValues = 8192
	// listedValueOverhead approximates the memory of a listed value, and exceeds its encoded size.
	listedValueOverhead = 64
)

// presenceSummary says what a client has at its rebind. The old gateway sends it in its last message, and the client passes it to the new one.
//
// Presence is not among a room's numbered outputs, so each gateway can be ahead of the other. They can differ only in recent or
// unconfirmed values, so the summary lists those, and has one digest of all others. Its size thus does not grow with the cursors that rest.
// The new gateway verifies that digest against its own table. A false summary harms only its client.
type presenceSummary struct {
	values []listedValue
	// digest is the sum of [entryHistory.digest] over the client's values that are not listed. Release 0.6.0 lists all, and has no further field.
	digest uint64
	// dueDepartures lists the closed sockets whose departure the client lacks.
	dueDepartures []protocol.SocketKey
	// hasOwnValue says that the client's own socket has a value.
	hasOwnValue bool
	// volatileDigest identifies a volatile message that the client will resend although the room has handled it, or is zero.
	volatileDigest uint32
}

// deliveredValue says that a client needs no value of one source up to rank. payloadHash is zero unless it has that value.
type deliveredValue struct {
	rank, payloadHash uint64
	rebindCount       uint16
}

func describeValue(value *protocol.PresenceValue) deliveredValue {
	return deliveredValue{rank: value.GetRank(), payloadHash: xxhash.Sum64(value.Payload), rebindCount: value.RebindCount}
}

// isSupersededBy reports whether the client lacks value. A source that has changed its connection resends its last one.
func (d deliveredValue) isSupersededBy(value *protocol.PresenceValue) bool {
	return value.GetRank() > d.rank && (value.RebindCount == d.rebindCount || xxhash.Sum64(value.Payload) != d.payloadHash)
}

type listedValue struct {
	source protocol.SocketKey
	deliveredValue
}

func (v *listedValue) VisitFields(c *wire.Codec) {
	v.source.VisitFields(c)
	wire.Uint(c, &v.rank)
	wire.Fixed64(c, &v.payloadHash)
	wire.Uint(c, &v.rebindCount)
}

func (p *presenceSummary) VisitFields(c *wire.Codec) {
	wire.List(c, &p.values)
	if c.HasMore() {
		wire.Bool(c, &p.hasOwnValue)
		wire.Fixed64(c, &p.digest)
		wire.List(c, &p.dueDepartures)
	}
	if c.HasMoreIf(p.volatileDigest != 0) {
		wire.Uint(c, &p.volatileDigest)
	}
}

func (p *presenceSummary) countListed() int { return len(p.values) + len(p.dueDepartures) }

// encodeSummary returns nil for the summary that an empty payload stands for.
func (p *presenceSummary) encodeSummary() []byte {
	if p.countListed() == 0 && p.digest == 0 && !p.hasOwnValue && p.volatileDigest == 0 {
		return nil
	}
	return base64.RawURLEncoding.AppendEncode(nil, wire.Append(nil, p))
}

// decodeSummary takes any invalid input for the summary of a client without presence.
func decodeSummary(encoded []byte) *presenceSummary {
	summary := new(presenceSummary)
	decoded, err := base64.RawURLEncoding.AppendDecode(nil, encoded[:min(len(encoded), maxListedValues*listedValueOverhead)])
	if err != nil || wire.Decode(decoded, summary) != nil || summary.countListed() > maxListedValues {
		return new(presenceSummary)
	}
	return summary
}

// summarizePresence follows the room's rebind of the socket, which gets no presence after that. The summary has up to maxCount elements.
// It is incomplete if it had to omit a due departure, or a value from which the owner might derive none.
func (s *socket) summarizePresence(maxCount int) (summary presenceSummary, isComplete bool) {
	table, arrived := s.stream.presence, s.getArrival()
	if table == nil {
		return summary, true
	}
	serial, tags := s.getFinalPresenceSerial()
	summary = presenceSummary{digest: table.digests.sumVisible(tags), hasOwnValue: s.hasOwnValue()}
	var inherited deliveredPresence
	if arrived != nil && arrived.delivered != nil {
		inherited = *arrived.delivered
	}
	for _, source := range slices.SortedFunc(maps.Keys(inherited.values), protocol.SocketKey.Compare) { // keeps the simulator deterministic
		summary.values = append(summary.values, listedValue{source, inherited.values[source]})
		if entry := table.findEntry(source); entry != nil && entry.IsVisibleTo(tags) {
			summary.digest -= entry.digest
		}
	}
	summary.dueDepartures = slices.AppendSeq(table.departures.listVisible(tags), maps.Keys(inherited.dueDepartures))
	slices.SortFunc(summary.dueDepartures, protocol.SocketKey.Compare)
	isComplete = summary.countListed() == 0 && table.unconfirmedCount == 0

	now := s.stream.worker.loop.Now()
	startTime, listsAll := now.Add(-listedAge), table.admitFullList(maxCount-summary.countListed(), now)
	for entry := range table.scanBackward() {
		isRecent := listsAll || entry.serial > serial || entry.changeTime >= startTime
		if !isRecent && table.unconfirmedCount == 0 {
			break
		}
		if _, isListed := inherited.values[entry.GetSocket()]; isListed || !entry.IsVisibleTo(tags) || !isRecent && !entry.isUnconfirmed {
			continue
		}
		value := describeValue(&entry.PresenceValue)
		if entry.serial > serial {
			value.rank, value.payloadHash = value.rank-1, 0
		}
		summary.values = append(summary.values, listedValue{entry.GetSocket(), value})
		summary.digest -= entry.digest
	}
	if summary.countListed() <= maxCount {
		return summary, true
	}
	return presenceSummary{values: summary.values[:min(len(summary.values), maxCount)], hasOwnValue: summary.hasOwnValue}, isComplete
}

// admitFullList reports whether a summary with space for maxCount values lists all of the table.
func (t *presenceTable) admitFullList(maxCount int, now env.Instant) bool {
	count := len(t.bySource)
	if count <= maxFullListLength || count > maxCount {
		return count <= maxCount
	}
	endTime := max(t.fullListTime, now.Add(-fullListBurst)).Add(time.Duration(count) * fullListInterval)
	if endTime <= now {
		t.fullListTime = endTime
	}
	return endTime <= now
}

// getFinalPresenceSerial returns the socket's presenceSerial and tags as of the end of its queue.
func (s *socket) getFinalPresenceSerial() (serial uint64, tags []string) {
	table := s.stream.presence
	serial, tags = table.rewindSerial(s.presenceSerial, nil, nil), s.tags
	for u := range s.iterateUnicasts() {
		if u.tags != nil {
			serial, tags = table.rewindSerial(serial, tags, *u.tags), *u.tags
		}
	}
	return serial, tags
}

// findProvenSerial returns a serial up to which the client of summary has each value of the table that it can see with tags, apart
// from the listed ones. rebindRecord is the table's lastClose at the rebind, and listed has the sources of summary.values.
//
// It reverts the table's changes, from the newest, until the digests are equal.
func (t *presenceTable) findProvenSerial(summary *presenceSummary, listed map[protocol.SocketKey]deliveredValue, tags []string, rebindRecord *closeRecord) (serial uint64, isProven bool) {
	digest := t.digests.sumVisible(tags)
	for source := range listed {
		if entry := t.findEntry(source); entry != nil && entry.IsVisibleTo(tags) {
			digest -= entry.digest
		}
	}
	isCovered := func(entry *presenceEntry) bool {
		_, isListed := listed[entry.GetSocket()]
		return !isListed && entry.IsVisibleTo(tags)
	}
	var closed []*presenceEntry
	for record := rebindRecord.next; record != nil; record = record.next {
		if record.entry != nil && isCovered(record.entry) {
			closed, digest = append(closed, record.entry), digest+record.entry.digest
		}
	}
	slices.SortFunc(closed, func(a, b *presenceEntry) int { return cmp.Compare(b.serial, a.serial) })
	revertClosedAfter := func(serial uint64) {
		for ; digest != summary.digest && len(closed) > 0 && closed[0].serial > serial; closed = closed[1:] {
			digest += closed[0].settledDigest - closed[0].digest
		}
	}
	for entry := range t.scanBackward() {
		if revertClosedAfter(entry.serial); digest == summary.digest {
			return entry.serial, true
		}
		if isCovered(entry) {
			digest += entry.settledDigest - entry.digest
		}
	}
	revertClosedAfter(0)
	return 0, digest == summary.digest
}
