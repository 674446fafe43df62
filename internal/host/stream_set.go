package host

import (
	"math"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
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

// classifyReaders requires most sockets of the attached streams to lag, and at least minLaggingSockets.
// The sockets of one client are no majority over other clients, however many it has opened.
func (set streamSet) classifyReaders() readerState {
	var socketCount, laggingCount uint32
	var clients protocol.ClientDigest
	var total protocol.ReaderSurvey
	for _, s := range set {
		if !s.isAttached() {
			continue
		}
		socketCount, laggingCount = socketCount+s.socketCount, laggingCount+s.laggingCount
		clients.AddDigest(s.clientDigest)
		if s.flood != nil {
			total.ReadingCount += min(s.flood.survey.ReadingCount, s.laggingCount)
			for _, clientHash := range s.flood.survey.CurrentClients {
				total.AddCurrentClient(clientHash)
			}
		}
	}
	switch {
	case laggingCount < minLaggingSockets || 2*laggingCount <= socketCount || clients.HasSoleLaggingClient(socketCount, laggingCount):
		return readersCurrent
	case 2*total.ReadingCount <= socketCount || total.CurrentClients[1] != 0: // The first client may be the sender.
		return readersLagging
	default:
		return readersAwaited
	}
}

// estimateLaggingBytes returns an upper bound of what outputs add to the queue of a lagging socket, on average.
func (set streamSet) estimateLaggingBytes(outputs []protocol.Output) (byteCount int) {
	laggingCounts, laggingCount := map[protocol.Incarnation]uint32{}, 0
	for _, s := range set {
		laggingCounts[s.getState().Gateway] += s.laggingCount
		laggingCount += int(s.laggingCount)
	}
	unicastBytes := 0
	for index := range outputs {
		output := &outputs[index]
		frameBytes := len(output.Payload) + frameOverheadBytes
		if output.Kind == protocol.OutputBroadcast {
			byteCount += frameBytes
		} else if output.Kind == protocol.OutputSend && laggingCounts[output.Socket.Gateway] > 0 {
			unicastBytes += frameBytes
		}
	}
	return byteCount + unicastBytes/max(laggingCount, 1)
}

// countFlooding returns the number of streams whose output the lagging sockets have yet to read.
func (set streamSet) countFlooding(now env.Instant) (count int) {
	for _, s := range set {
		if s.flood != nil && s.flood.drainTime > now {
			count++
		}
	}
	return count
}
