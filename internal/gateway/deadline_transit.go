package gateway

import (
	"bytes"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// A frame that is sent after a handoff waits for a confirmed owner like any other, so it has protocol.StallTimeout.
// But for a client that gets the epoch message, the handoff lasts until that message arrives. The client echoes the
// message before its next frame, which separates the frames that may have crossed it from the later ones.
// A client that sends no echo has the whole transitAllowance.
//
// The gateway cannot get an echo with a WebSocket ping. coder/websocket stops reading if it cannot
// write a pong, behind an upload or to a closed connection, and then loses the socket or its close code.
//
// Suppose that a handoff ends at 0 ms, and the round trip is 40 ms. A frame that arrives at 30 ms has no echo before it, and has
// protocol.HandoffDeadline. If the socket's first frame arrives at 100 ms instead, it can wait for its room's wake for 10 s.

// announceEpoch tells the sessions, and the plain sockets with [subprotocol.TraceHeader], that a handoff has ended.
func (st *stream) announceEpoch(now env.Instant) {
	hasRecipient := false
	for _, s := range st.sockets.sockets {
		switch {
		case s.session != nil || s.tracesEpochs:
			hasRecipient = true
		case s.isSubscribed() && !s.hasQueuedClose() && !s.hasUnreadInput && s.backlog == nil:
			s.endTransit() // No frame can cross a message that is not sent.
		}
	}
	if hasRecipient && st.canPostponeAnnouncement(now) {
		st.postponeAnnouncement(now)
		return
	}
	st.handoff.IsAnnouncementPostponed = false
	st.queueEpochMessage()
}

func (st *stream) queueEpochMessage() {
	payload := st.encodeEpochMessage()
	if st.sessionCount > 0 {
		st.appendBroadcast(broadcast{frame: frame{opcode: websocket.OpText, payload: payload}})
	}
	for _, s := range st.sockets.sockets {
		if s.session == nil && s.tracesEpochs && s.isSubscribed() && !s.hasQueuedClose() {
			s.queueFrame(websocket.OpPong, payload)
		}
	}
}

func (st *stream) encodeEpochMessage() []byte {
	return subprotocol.Message{Kind: subprotocol.KindEpoch, Number: uint64(st.announcedEpoch)}.Append(nil)
}

// handleEpochEcho takes the payload of a session's ping or of a pong. It ignores any but the latest epoch message.
func (s *socket) handleEpochEcho(payload []byte) {
	if len(payload) > 0 && bytes.Equal(payload, s.stream.encodeEpochMessage()) {
		s.endTransit()
	}
}

// beginTransit follows the end of a handoff, to which no earlier echo applies.
func (st *stream) beginTransit() {
	for _, s := range st.sockets.sockets {
		s.hasEndedTransit = false
	}
	for index := range st.events {
		st.events[index].followsHandoff = false
	}
}

// endTransit notes that the socket's later frames follow the last handoff. Its earlier frames keep their deadline.
// It does nothing within a message, which has begun earlier, or while the handoff delays the socket's open or download.
func (s *socket) endTransit() {
	if s.stream.handoff.Phase == deadline.HandoffEnded && s.decoder.Buffered() == 0 && s.download == nil && !s.isOpenPending() {
		s.hasEndedTransit = true
	}
}

// followsLastHandoff reports whether event is known to be later than the last handoff. A reconnect
// to the same owner keeps the epoch, so an echo in a backlog can be older than that handoff.
func (st *stream) followsLastHandoff(event *retainedEvent) bool {
	return event.followsHandoff && st.handoff.Phase == deadline.HandoffEnded && st.getHandoffStart(event) >= st.handoff.EndTime
}
