package gateway

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// A stream ends in the commit of its last socket's close. If clients arrive
// meanwhile, their events wait, and the stream then continues under a new ID.

// markIfFinal reports whether the event that was just sent is the last under the stream's ID.
func (st *stream) markIfFinal() bool {
	last, seq := &st.events[st.sentCount-1], st.getNextSeq()-1
	if last.Kind == protocol.EventClose && (last.socket.hasDeferredFrame || st.handledFrames.hasReplayedFrameOf(last.Socket)) {
		// The room may fail or discard that frame now. An ending stream gets no output, so its end would confirm the frame.
		return false
	}
	if st.finalSeq != 0 || last.Kind != protocol.EventClose || len(st.events)+len(st.requests)+st.waitingJoins.Len() > 1 {
		return seq == st.finalSeq
	}
	if st.openSocketCount == 0 || st.openSocketCount == 1 && last.socket.state == socketCommitting {
		st.finalSeq = seq
	}
	return seq == st.finalSeq
}

func (st *stream) hasSentFinalEvent() bool {
	return st.finalSeq != 0 && st.getNextSeq() > st.finalSeq
}

// handleEnd follows DetachEnded.
func (st *stream) handleEnd(message *protocol.Detach) {
	watermark := message.Watermark
	if st.finalSeq != 0 && watermark == st.finalSeq && !st.isEnding {
		st.handledFrames = nil
		if st.advanceWatermark(watermark, st.worker.loop.Now()); st.hasClients() || len(st.events) > 0 {
			st.renewID()
			return
		}
	}
	switch {
	case message.IsGatewayRemoved:
		st.closeClientsAndRemove(closeGatewayRemoved)
	case st.watermark > 0 && st.pendingOpenCount+st.waitingJoins.Len() > 0:
		st.renewForJoins()
	default:
		st.closeClientsAndRemove(closeStreamEnded)
	}
}

// renewForJoins follows the deletion or restore of a room. Only the clients that have not seen its former state continue.
func (st *stream) renewForJoins() {
	opens := slicesx.Filter(st.events, func(event retainedEvent) bool {
		return event.Kind == protocol.EventOpen && event.Socket == event.socket.id
	})
	for _, s := range st.sockets.sockets {
		if s.isSubscribed() || s.state != socketOpen {
			s.queueClose(closeStreamEnded)
		}
	}
	for _, request := range slices.Clone(st.requests) {
		request.failRequest(closeStreamEnded)
	}
	st.releaseEvents(len(st.events))
	st.handledFrames = nil
	st.renewID()
	for _, open := range opens {
		if s := open.socket; s.state == socketOpen {
			s.repeatOpen(open.Request)
		}
	}
}

// renewID makes st a new stream of the room, with the events that it has not sent.
func (st *stream) renewID() {
	w := st.worker
	st.restartWithSameOwner()
	delete(w.streamsByID, st.id)
	st.id = protocol.StreamID(w.gateway.lastID.Add(1))
	w.streamsByID[st.id] = st
	st.finalSeq = 0
	st.watermark = 0
	st.presence = nil
	st.acks.resetPositions()
}
