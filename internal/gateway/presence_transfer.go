package gateway

import (
	"encoding/base64"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// Presence is not among a room's numbered outputs, so each gateway can be ahead of the other at a transfer. The invariant
// is that a socket still never gets a value twice, or after a newer one. A transfer threatens that in two ways:
//
//   - The socket moves as a recipient. The old gateway lists what it has delivered in its last message, and the client passes
//     that list to the new gateway. A false list harms only that client.
//   - The socket moves as a source, and its client resends its last volatile message. A value that
//     equals the one from the previous connection is therefore not delivered again: see [presenceTable.setValue].
//
// Suppose that A has relayed cursor 5 of a socket to R, while B only has cursor 3. If R then moves to B, it gets neither of them there, but 6.

const (
	// maxListedValues bounds a list of delivered values. It keeps the newest.
	maxListedValues = 8192
	// listedValueOverhead approximates the memory of an element of deliveredPresence.
	listedValueOverhead = 64
	// maxListAge exceeds the longest grace period, plus the time in which a room learns of a lost connection.
	maxListAge = 7 * time.Minute
)

// deliveredValue identifies the last value of one source that a socket was sent.
type deliveredValue struct {
	rank, payloadHash uint64
	rebindCount       uint16
}

// deliveredPresence has what a client has received, by [protocol.PresenceValue.GetSocket].
type deliveredPresence map[protocol.SocketKey]deliveredValue

func describeValue(value *protocol.PresenceValue) deliveredValue {
	return deliveredValue{rank: value.GetRank(), payloadHash: xxhash.Sum64(value.Payload), rebindCount: value.RebindCount}
}

// admitValue reports whether the client lacks value, and notes that it then has it. A nil receiver admits every value.
func (d deliveredPresence) admitValue(value *protocol.PresenceValue) bool {
	if d == nil {
		return true
	}
	last, isKnown := d[value.GetSocket()]
	next := describeValue(value)
	if isKnown && next.rank <= last.rank {
		return false
	}
	d[value.GetSocket()] = next
	return !isKnown || next.rebindCount == last.rebindCount || next.payloadHash != last.payloadHash
}

// getDelivered accepts a nil receiver.
func (a *arrival) getDelivered() deliveredPresence {
	if a == nil {
		return nil
	}
	return a.delivered
}

// listedValue is an element of the encoded list.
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

type valueList []listedValue

func (l *valueList) VisitFields(c *wire.Codec) { wire.List(c, (*[]listedValue)(l)) }

// encodeDeliveredPresence requires that the socket has been sent all of its stream's values.
func (s *socket) encodeDeliveredPresence() []byte {
	var list valueList
	if delivered := s.getArrival().getDelivered(); delivered != nil { // It covers the table, and can be ahead of it.
		for source, value := range delivered {
			list = append(list, listedValue{source, value})
		}
		slices.SortFunc(list, func(a, b listedValue) int { return a.source.Compare(b.source) }) // keeps the simulator deterministic
	} else if table := s.stream.presence; table != nil {
		for entry := range table.scanAfter(0) {
			if entry.IsVisibleTo(s.tags) {
				list = append(list, listedValue{entry.GetSocket(), describeValue(&entry.PresenceValue)})
			}
		}
	}
	if len(list) == 0 {
		return nil
	}
	list = list[max(0, len(list)-maxListedValues):]
	return base64.RawURLEncoding.AppendEncode(nil, wire.Append(nil, &list))
}

// adoptDeliveredPresence takes the result of another gateway's encodeDeliveredPresence, and ignores any other input.
func (s *socket) adoptDeliveredPresence(encoded []byte) {
	var list valueList
	decoded, err := base64.RawURLEncoding.AppendDecode(nil, encoded[:min(len(encoded), maxListedValues*listedValueOverhead)])
	if err != nil || wire.Decode(decoded, &list) != nil || len(list) == 0 || len(list) > maxListedValues {
		return
	}
	w, arrived, table := s.stream.worker, s.session.arrival, s.stream.ensurePresenceTable()
	arrived.delivered = make(deliveredPresence, len(list))
	for _, value := range list {
		arrived.delivered[value.source] = value.deliveredValue
	}
	size := len(list) * listedValueOverhead
	w.output.AddBytes(size)
	s.retainDeliveredPresence(table, size, w.loop.Now())
}

// retainDeliveredPresence keeps the socket's list, which counts as size bytes, until table has caught up with it. That can take minutes:
// if a source's gateway fails together with the room's host, the new owner has no value of that source until its client resumes.
func (s *socket) retainDeliveredPresence(table *presenceTable, size int, switchTime env.Instant) {
	w, arrived := s.stream.worker, s.session.arrival
	table.arrivals = append(table.arrivals, s)
	w.loop.AfterFunc(protocol.StallTimeout, func() {
		table.arrivals = slicesx.ReleasePrefix(table.arrivals, 1)
		if !s.hasQueuedClose() && w.loop.Now().Sub(switchTime) < maxListAge && table.isBehind(arrived.delivered) {
			s.retainDeliveredPresence(table, size, switchTime)
			return
		}
		arrived.delivered = nil
		w.output.AddBytes(-size)
	})
}

// isBehind reports whether the table lacks a value of delivered, or has only an older one.
func (t *presenceTable) isBehind(delivered deliveredPresence) bool {
	for source, value := range delivered {
		if element := t.bySource[source]; element == nil || getPresenceEntry(element).GetRank() < value.rank {
			return true
		}
	}
	return false
}

// reconsiderValue follows a change of entry that the table has not announced, because its payload is the same.
// A socket that has skipped the entry for a newer value from its previous gateway needs it now.
func (t *presenceTable) reconsiderValue(entry *presenceEntry) {
	for _, s := range t.arrivals {
		if s.presenceSerial >= entry.serial && s.session.arrival.delivered[entry.GetSocket()].payloadHash != xxhash.Sum64(entry.Payload) {
			s.presenceSerial = entry.serial - 1
			s.markDirty()
		}
	}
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

// adoptPresenceOfArrivals makes this gateway offer the values that its sockets have set on earlier connections.
func (st *stream) adoptPresenceOfArrivals() {
	for _, s := range st.sockets.sockets {
		if arrived := s.getArrival(); arrived != nil && !s.hasQueuedClose() {
			if element := st.presence.bySource[arrived.Origin]; element != nil {
				getPresenceEntry(element).isAdopted = true
			}
		}
	}
}
