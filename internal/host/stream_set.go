package host

import (
	"math"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// streamSet holds the streams of a room whose end has not committed, in order of creation.
// Its methods read only each stream's own state.
type streamSet []*stream

func (set streamSet) findStream(gateway protocol.Incarnation, id protocol.StreamID) *stream {
	for _, s := range set {
		if s.getState().Gateway == gateway && s.getState().ID == id {
			return s
		}
	}
	return nil
}

// hasStreamEnded reports whether id, which is not in set, was used before or has a successor. A stream that
// precedes one to a pruned room counts as used: it began at least a store's prune interval ago, and has committed nothing here.
func (set streamSet) hasStreamEnded(gateway protocol.Incarnation, id protocol.StreamID, header *protocol.RoomHeader, tombstone protocol.Tombstone) bool {
	covers := func(state protocol.StreamState) bool { return state.Gateway == gateway && state.ID >= id }
	return slices.ContainsFunc(header.Streams, covers) || slices.ContainsFunc(tombstone.Streams, covers) ||
		slices.ContainsFunc(set, func(s *stream) bool { return covers(*s.getState()) })
}

func (set streamSet) countAttached() (count int) {
	for _, s := range set {
		if s.isAttached() {
			count++
		}
	}
	return count
}

// getSettledSeq returns the Seq up to which no stream needs an output again.
func (set streamSet) getSettledSeq() uint64 {
	settledSeq := uint64(math.MaxUint64)
	for _, s := range set {
		if s.needsOutput() {
			settledSeq = min(settledSeq, s.cursor.GetSettledSeq())
		}
	}
	return settledSeq
}

// hasAcknowledgedReply reports whether the gateway of a query's reply has received it, so that no owner needs it again.
func (set streamSet) hasAcknowledgedReply(reply *protocol.Output) bool {
	s := set.findStream(reply.Socket.Gateway, reply.Stream)
	return s != nil && s.cursor.GetAcknowledgedSeq() >= reply.Seq
}

// hasAcknowledgedPresence reports whether the gateway of value's socket could offer it to the next owner.
func (set streamSet) hasAcknowledgedPresence(value *protocol.PresenceValue) bool {
	return slices.ContainsFunc(set, func(s *stream) bool {
		return s.getState().Gateway == value.Source.Gateway && !s.getState().Ended && s.presenceAck >= value.Version
	})
}

// hasLaggingMajority reports whether most sockets of the attached streams lag, and at least minLaggingSockets.
// The sockets of one client are no majority over other clients, however many it has opened.
func (set streamSet) hasLaggingMajority() bool {
	var socketCount, laggingCount uint32
	var clients protocol.ClientDigest
	for _, s := range set {
		if s.isAttached() {
			socketCount, laggingCount = socketCount+s.socketCount, laggingCount+s.laggingCount
			clients.AddDigest(s.clientDigest)
		}
	}
	return laggingCount >= minLaggingSockets && 2*laggingCount > socketCount && !clients.HasSoleLaggingClient(socketCount, laggingCount)
}
