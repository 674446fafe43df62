package gateway

import (
	"bytes"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// The new gateway of a socket reconciles the client's [presenceSummary] with its own table, and keeps only the differences.
// The invariant is that the socket continues only with what the gateway can prove:
//
//   - It gets no value that the summary proves it to have, or an older one. Without a proof it gets the current values.
//   - If a source closes whose value only the client has, and no departure follows in time, the socket closes without a replay.
//   - So it does if its own value is lost, because only a new socket makes the application set that again.
//
// Suppose that A has relayed cursor 5 of a socket to R, while B only has cursor 3. If R then moves to B, it gets neither of them there, but 6.

const (
	// arrivalCheckInterval is the period of checkArrival.
	arrivalCheckInterval = 200 * time.Millisecond
	// proofTimeout is how long a socket gets no presence while the table may still be receiving the values of its digest.
	proofTimeout = 2 * time.Second
	// ownValueTimeout covers a handoff and offerDelay, after which the owner has each value that any gateway has.
	ownValueTimeout = protocol.HandoffDeadline + time.Second
	// maxCloseRecordCount bounds the closes between a rebind and its switch.
	maxCloseRecordCount = 1 << 16
	// deliveredLimitDivisor gives the part of a worker's output limit that equals the limit of worker.deliveredPresence.
	deliveredLimitDivisor = 4
)

// arrivalPresence is the part of an [arrival] that concerns presence.
type arrivalPresence struct {
	// pending is nil after the reconciliation, and for a replay. delivered is nil while the table covers all that the client has.
	pending   *pendingReconciliation
	delivered *deliveredPresence
	// rebindSeq is that of the OutputRebind. switchTime is zero until the client's first message, or the replay.
	rebindSeq  uint64
	switchTime env.Instant
	// hadOwnValue says that the socket had a value on its previous connection.
	hadOwnValue bool
	// chargedBytes is its part of worker.deliveredPresence.
	chargedBytes int
}

// pendingReconciliation is the state of a transferred socket that gets no presence yet.
type pendingReconciliation struct {
	// rebindRecord precedes the closes that the summary does not reflect.
	rebindRecord *closeRecord
	summary      *presenceSummary // nil before the switch
	// rebindTags are the socket's tags at the rebind, if hasTags is set, and retainedTags those of them that it has had ever since.
	rebindTags, retainedTags []string
	hasTags                  bool
}

// deliveredPresence has the differences between a client and the table.
type deliveredPresence struct {
	// values has the sources for which the socket's presenceSerial does not say what the client has.
	values map[protocol.SocketKey]deliveredValue
	// dueSources lists those of them whose entries the socket needs although it has passed their serials.
	dueSources []protocol.SocketKey
	// dueDepartures has the time since which the client awaits a departure that this gateway cannot request.
	dueDepartures map[protocol.SocketKey]env.Instant
}

// closeRecord is a step of a source's close. The table refers only to the last, so the list begins at the oldest pending rebind.
type closeRecord struct {
	source protocol.SocketKey
	index  int
	stage  protocol.DepartureStage
	// entry is the removed one, or nil. replacement is that of a DepartureDone notice, or nil.
	entry       *presenceEntry
	replacement *protocol.Output
	next        *closeRecord
}

// beginArrival follows the room's rebind of the socket to this connection.
func (s *socket) beginArrival(arrived *arrival) {
	table, loop := s.stream.ensurePresenceTable(), s.stream.worker.loop
	if arrived.Cursor != nil { // A replay has no old connection, so its client gets all presence again.
		arrived.switchTime, arrived.hadOwnValue = loop.Now(), s.session.hadOwnValue
	} else {
		if table.lastClose == nil {
			table.lastClose = new(closeRecord)
		}
		arrived.pending = &pendingReconciliation{rebindRecord: table.lastClose}
	}
	loop.AfterFunc(arrivalCheckInterval, func() { s.checkArrival(table) })
}

// checkArrival applies the timeouts, until the table covers all that the client has.
func (s *socket) checkArrival(table *presenceTable) {
	arrived, loop := s.session.arrival, s.stream.worker.loop
	if arrived.pending != nil && arrived.pending.summary != nil && !s.hasQueuedClose() {
		s.reconcilePresence()
	}
	lacksOwnValue := arrived.hadOwnValue && table.findEntry(arrived.Origin) == nil
	switch now := loop.Now(); {
	case s.state != socketOpen:
	case arrived.pending != nil && table.lastClose.index-arrived.pending.rebindRecord.index > maxCloseRecordCount,
		lacksOwnValue && now.Sub(arrived.switchTime) >= ownValueTimeout, arrived.delivered.hasOverdueDeparture(now):
		s.abortOutput(closePayloadLost)
	}
	if s.hasQueuedClose() {
		arrived.pending, arrived.delivered = nil, nil
	}
	s.chargeArrival(table)
	if arrived.pending != nil || arrived.delivered != nil || lacksOwnValue && s.state == socketOpen {
		loop.AfterFunc(arrivalCheckInterval, func() { s.checkArrival(table) })
	}
}

// chargeArrival updates the socket's part of worker.deliveredPresence, and its membership in table.arrivals.
func (s *socket) chargeArrival(table *presenceTable) {
	arrived, count := s.session.arrival, 0
	if d := arrived.delivered; d != nil {
		if count = len(d.values) + len(d.dueDepartures); count == 0 {
			arrived.delivered = nil
			s.markDirty() // It may be waiting for a position.
		}
	}
	if arrived.delivered == nil {
		table.arrivals.Remove(s)
	} else {
		table.arrivals.Add(s)
	}
	if arrived.pending != nil && arrived.pending.summary != nil {
		count += arrived.pending.summary.countListed()
	}
	s.stream.worker.deliveredPresence.AddBytes(count*listedValueOverhead - arrived.chargedBytes)
	arrived.chargedBytes = count * listedValueOverhead
}

// adoptSummary takes the payload of a transfer's switch.
func (s *socket) adoptSummary(encoded []byte) {
	arrived, summary := s.session.arrival, decodeSummary(encoded)
	arrived.switchTime, arrived.hadOwnValue = s.stream.worker.loop.Now(), summary.hasOwnValue
	s.session.volatileDigest, arrived.expectsResend = summary.volatileDigest, true
	if safeguard.IsRemoved(safeguard.TransferPresence) {
		summary = new(presenceSummary)
	}
	if arrived.pending != nil {
		arrived.pending.summary = summary
		s.reconcilePresence()
	}
}

// reconcilePresence ends the socket's pendingReconciliation, unless its proof may still succeed.
func (s *socket) reconcilePresence() {
	w, table, arrived := s.stream.worker, s.stream.presence, s.session.arrival
	pending, now := arrived.pending, w.loop.Now()
	d := &deliveredPresence{values: map[protocol.SocketKey]deliveredValue{}, dueDepartures: map[protocol.SocketKey]env.Instant{}}
	for _, value := range pending.summary.values {
		d.values[value.source] = value.deliveredValue
	}
	hasBudget := w.deliveredPresence.GetFreeBytes()+arrived.chargedBytes >= pending.summary.countListed()*listedValueOverhead
	serial, isProven := uint64(0), true
	if pending.summary.digest != 0 && hasBudget {
		serial, isProven = table.findProvenSerial(pending.summary, d.values, pending.rebindTags, pending.rebindRecord)
	}
	if !isProven && now.Sub(arrived.switchTime) < proofTimeout {
		s.chargeArrival(table)
		return
	}
	if s.presenceSerial != awaitingTags {
		s.presenceSerial = table.rewindSerial(serial, pending.retainedTags, s.tags)
	}
	for _, value := range pending.summary.values {
		switch entry := table.findEntry(value.source); {
		case entry == nil:
		case !hasBudget, !entry.IsVisibleTo(pending.retainedTags):
			delete(d.values, value.source)
		case entry.serial <= s.presenceSerial:
			d.reconsiderValue(entry)
		}
	}
	for _, source := range pending.summary.dueDepartures {
		d.dueDepartures[source] = now
	}
	arrived.pending, arrived.delivered = nil, d
	for record := pending.rebindRecord.next; record != nil; record = record.next {
		s.applyCloseRecord(record)
	}
	if s.chargeArrival(table); arrived.delivered != nil && !hasBudget && w.deliveredPresence.GetFreeBytes() < 0 {
		s.abortOutput(closePayloadLost)
		arrived.delivered = nil
		s.chargeArrival(table)
	}
	s.markDirty()
}

// recordTags takes each change of the socket's tags.
func (p *pendingReconciliation) recordTags(tags []string) {
	if !p.hasTags {
		p.rebindTags, p.retainedTags, p.hasTags = tags, tags, true
	}
	p.retainedTags = slicesx.Filter(p.retainedTags, func(tag string) bool { return slices.Contains(tags, tag) })
}

// admitValue reports whether the client lacks value, which the socket's presenceSerial is passing. A nil receiver admits every value.
func (d *deliveredPresence) admitValue(value *protocol.PresenceValue) bool {
	if d == nil {
		return true
	}
	last, isListed := d.values[value.GetSocket()]
	if value.GetRank() >= last.rank {
		delete(d.values, value.GetSocket())
	}
	return !isListed || last.isSupersededBy(value)
}

// reconsiderValue takes an entry whose serial the socket has passed.
func (d *deliveredPresence) reconsiderValue(entry *presenceEntry) {
	if last, isListed := d.values[entry.GetSocket()]; isListed && last.isSupersededBy(&entry.PresenceValue) {
		d.dueSources = append(d.dueSources, entry.GetSocket())
	} else if isListed {
		d.admitValue(&entry.PresenceValue)
	}
}

// reconsiderValue follows a change of entry that the table has not announced, because its payload is the same.
// A socket that has skipped the entry for a newer value from its previous gateway needs it now.
func (t *presenceTable) reconsiderValue(entry *presenceEntry) {
	for _, s := range t.arrivals.Items {
		if d := s.session.arrival.delivered; s.presenceSerial >= entry.serial {
			if d.reconsiderValue(entry); len(d.dueSources) > 0 {
				s.markDirty()
			}
		}
	}
}

// takeDueEntry returns nil if none is due. It accepts a nil receiver.
func (d *deliveredPresence) takeDueEntry(table *presenceTable, serial uint64) *presenceEntry {
	for d.hasDueSources() {
		source := d.dueSources[0]
		d.dueSources = d.dueSources[1:]
		if _, isListed := d.values[source]; isListed {
			if entry := table.findEntry(source); entry != nil && entry.serial <= serial {
				return entry
			}
		}
	}
	return nil
}

func (d *deliveredPresence) hasDueSources() bool { return d != nil && len(d.dueSources) > 0 }

func (d *deliveredPresence) hasOverdueDeparture(now env.Instant) bool {
	if d != nil {
		for _, dueTime := range d.dueDepartures {
			if now.Sub(dueTime) >= protocol.StallTimeout {
				return true
			}
		}
	}
	return false
}

// hasUnknownSource reports whether the client has a value, or awaits a departure, of which table knows nothing.
func (d *deliveredPresence) hasUnknownSource(table *presenceTable) bool {
	if d == nil {
		return false
	}
	for source := range d.values {
		if table.findEntry(source) == nil {
			return true
		}
	}
	return len(d.dueDepartures) > 0
}

// recordClose passes a step of a source's close to the stream's arrivals.
func (t *presenceTable) recordClose(record closeRecord) {
	if t.lastClose == nil {
		return
	}
	if record.replacement != nil {
		record.replacement = new(*record.replacement)
		record.replacement.Payload = bytes.Clone(record.replacement.Payload)
	}
	record.index = t.lastClose.index + 1
	t.lastClose.next, t.lastClose = &record, &record
	for _, s := range t.arrivals.Items {
		s.applyCloseRecord(&record)
	}
}

func (s *socket) applyCloseRecord(record *closeRecord) {
	d := s.session.arrival.delivered
	_, isListed := d.values[record.source]
	_, isDue := d.dueDepartures[record.source]
	delete(d.values, record.source)
	switch replacement := record.replacement; {
	case record.stage == protocol.DepartureDue && isListed && record.entry == nil:
		d.dueDepartures[record.source] = s.stream.worker.loop.Now()
	case record.stage == protocol.DepartureDone && isDue:
		delete(d.dueDepartures, record.source)
		// The first departure preceded the rebind, and the previous gateway has discarded it.
		if replacement != nil && !s.hasQueuedClose() && (&broadcast{frame: frame{isData: true}, tags: replacement.Tags}).isFor(s) {
			s.queueUnicast(&unicast{frame: newDataFrame(replacement)})
		}
	}
}

// getDelivered accepts a nil receiver.
func (a *arrival) getDelivered() *deliveredPresence {
	if a == nil {
		return nil
	}
	return a.delivered
}

// isReconciling accepts a nil receiver.
func (a *arrival) isReconciling() bool { return a != nil && a.pending != nil }
