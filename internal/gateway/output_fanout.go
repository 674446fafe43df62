package gateway

import (
	"math"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/broadcastlog"
	"github.com/mabrook-studio/roomd/internal/gateway/budget"
	"github.com/mabrook-studio/roomd/internal/gateway/compression"
	"github.com/mabrook-studio/roomd/internal/gateway/pacing"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	// queuedOverhead approximates the memory of a queued output apart from its payload.
	queuedOverhead = 64
	// notSubscribed is the log index of a socket that the room has not accepted.
	notSubscribed = math.MaxUint64
	// maxRoundBytes is the amount of broadcasts per round above which the room's input is held back.
	maxRoundBytes = 64 << 10
)

// frame is a WebSocket message to send. Its payload is immutable and may be shared.
type frame struct {
	payload    []byte
	compressed compression.Payloads
	opcode     websocket.Opcode
	// isData marks the room's own messages, which a session wraps in an envelope.
	isData bool
}

// broadcast is an entry of a room's log. One that is not data goes only to sessions.
type broadcast struct {
	frame
	tags        []string
	excluded    protocol.SocketID
	arrivalTime env.Instant
	// replacedSeq, unless zero, is the departure that this one replaces. A socket that has arrived since got that on its previous gateway.
	replacedSeq uint64
}

func (b *broadcast) isFor(s *socket) bool {
	if b.excluded == s.id || s.hasLeftRoom || !b.isData && s.session == nil {
		return false
	}
	if b.replacedSeq != 0 && s.getArrival() != nil && s.getArrival().rebindSeq > b.replacedSeq {
		return false
	}
	return protocol.MatchesTags(s.tags, b.tags)
}

// fanout is the part of a stream that delivers output to sockets.
//
// Admitting a broadcast takes constant time: it is appended to a log. Flushing
// goes round the sockets, at the pace of the worker's scheduler, and gives each one all that
// it has not seen in one write. When a round takes longer than the interval between
// broadcasts, the frames per write grow, and the system calls per second do not.
type fanout struct {
	worker  *worker
	sockets socketRing
	output  budget.Budget

	log          broadcastlog.Log[broadcast]
	laggingCount int32 // sockets with isLagging
	sessionCount int32
	clientDigest protocol.ClientDigest
	presence     *presenceTable
	audience     audience

	// A round visits every socket. remainingVisits is reset by each broadcast.
	roundStartBytes int
	remainingVisits int32
	// The sockets with output of their own are linked by nextDirty, and alternate with those of the round.
	isDirtyNext           bool
	firstDirty, lastDirty *socket
	flow                  pacing.Flow
}

func newFanout(w *worker) fanout {
	return fanout{worker: w, sockets: socketRing{kind: roomRing}, output: budget.Budget{Limit: w.config.RoomOutputLimit, Parent: &w.output}}
}

func (f *fanout) appendBroadcast(entry broadcast) {
	if f.log.HasReaders() {
		size := len(entry.payload) + queuedOverhead
		entry.arrivalTime = f.worker.loop.Now()
		f.log.AppendEntry(entry, size)
		f.output.AddBytes(size)
		f.startRound(len(entry.payload))
	}
}

func (f *fanout) trimLog() { f.output.AddBytes(-f.log.TrimEntries()) }

// subscribeToBroadcasts makes the socket receive presence, and the broadcasts from now on.
func (s *socket) subscribeToBroadcasts() {
	if !s.isSubscribed() {
		s.logIndex = s.stream.log.AddReader()
		s.markDirty()
	}
}

func (s *socket) isSubscribed() bool { return s.logIndex != notSubscribed }

func (s *socket) unsubscribeFromBroadcasts() {
	if f := &s.stream.fanout; s.isSubscribed() {
		f.log.RemoveReader(s.logIndex)
		s.logIndex = notSubscribed
		f.trimLog()
	}
}

// extendRound must follow every change of the ring, which can put a socket that
// has not been visited beyond the end of the round in progress.
func (f *fanout) extendRound() {
	if f.remainingVisits > 0 {
		f.remainingVisits = int32(f.sockets.Len())
	}
}

func (f *fanout) isRoundLate() bool {
	return f.remainingVisits > 0 && f.log.GetTotalBytes()-f.roundStartBytes > maxRoundBytes
}

// startRound follows new output of about byteCount bytes for each socket.
func (f *fanout) startRound(byteCount int) {
	if f.audience.isLarge {
		f.audience.recordOutput(f.worker.loop.Now(), f.sockets.Len(), byteCount)
	}
	if f.presence.isRoundPending() {
		f.presence.needsRound, f.presence.lastRoundTime = false, f.worker.loop.Now()
	}
	f.remainingVisits = int32(f.sockets.Len())
	f.queueFlush()
}

func (s *socket) markDirty() {
	if f := &s.stream.fanout; !s.isDirty {
		if f.firstDirty == nil {
			f.firstDirty = s
		} else {
			f.lastDirty.nextDirty = s
		}
		s.isDirty, f.lastDirty = true, s
		f.queueFlush()
	}
}

func (f *fanout) queueFlush() { f.worker.scheduler.QueueRoom(f, &f.flow) }

// CountSockets implements pacing.Room.
func (f *fanout) CountSockets() int { return f.sockets.Len() - int(f.audience.rotatingCount) }

// VisitSocket implements pacing.Room.
func (f *fanout) VisitSocket() (pacing.Visit, bool) {
	var visit pacing.Visit
	f.isDirtyNext = !f.isDirtyNext
	switch {
	case f.firstDirty != nil && (f.isDirtyNext || f.remainingVisits == 0):
		visit = f.popDirtySocket().visitForRoom(true)
	case f.remainingVisits > 0:
		visit = f.advanceRound().visitForRoom(false)
	default:
		return pacing.Visit{}, false
	}
	f.trimLog()
	return visit, true
}

func (f *fanout) popDirtySocket() *socket {
	s := f.firstDirty
	f.firstDirty = s.nextDirty
	if f.firstDirty == nil {
		f.lastDirty = nil
	}
	s.isDirty, s.nextDirty = false, nil
	return s
}

func (f *fanout) advanceRound() *socket {
	f.remainingVisits--
	s := f.sockets.getNextSocket()
	if f.remainingVisits == 0 || int(f.sockets.nextIndex) == f.sockets.Len() {
		s.stream.finishRound()
	}
	return s
}

func (st *stream) finishRound() {
	st.roundStartBytes = st.log.GetTotalBytes()
	st.countSenders()
	if st.canSendEvent() {
		st.queueSend()
	}
}
