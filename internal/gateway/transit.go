package gateway

import (
	"bytes"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// A frame that is sent after a handoff waits for a confirmed owner like any other, so it has protocol.StallTimeout.
// But for a client that gets the epoch message, the handoff lasts until that message arrives. For a plain socket with
// [subprotocol.TraceHeader], a ping follows the message, and the pong separates the frames that may have crossed it from the later ones.
//
// A session gets no ping, and so has the whole transitAllowance. coder/websocket stops reading if it cannot
// write a pong, behind an upload or to a closed connection, and then loses the socket or its close code.
//
// Suppose that a handoff ends at 0 ms, and the round trip is 40 ms. A frame that arrives at 30 ms precedes the pong, and has
// protocol.HandoffDeadline. If the socket's first frame arrives at 100 ms instead, it can wait for its room's wake for 10 s.

// announceEpoch tells the sessions, and the plain sockets with [subprotocol.TraceHeader], that a handoff has ended.
func (st *stream) announceEpoch() {
	payload := st.encodeEpochMessage()
	if st.sessionCount > 0 {
		st.appendBroadcast(broadcast{frame: frame{opcode: websocket.OpText, payload: payload}})
	}
	for _, s := range st.sockets.sockets {
		switch {
		case s.session != nil || !s.isSubscribed() || s.hasQueuedClose():
		case s.tracesEpochs:
			s.queueFrame(websocket.OpPong, payload)
			s.queueTransitPing(payload)
		default:
			s.endTransit() // No frame can cross a message that is not sent.
		}
	}
}

func (st *stream) encodeEpochMessage() []byte {
	return subprotocol.Message{Kind: subprotocol.KindEpoch, Number: uint64(st.announcedEpoch)}.Append(nil)
}

// queueTransitPing omits a client that already waits. Its pong would change nothing, and
// some libraries close the connection if an upload or backpressure delays that pong for a few seconds.
func (s *socket) queueTransitPing(payload []byte) {
	if !s.isWaitingForRoom() {
		s.queueFrame(websocket.OpPing, payload)
	}
}

func (s *socket) isWaitingForRoom() bool {
	return s.inputBytes > 0 || s.hasUnreadInput || s.decoder.Buffered() > 0 || s.download != nil || s.isOpenPending()
}

// handlePong ignores the answers to other pings, and those that belong to an earlier handoff.
func (s *socket) handlePong(payload []byte) {
	if len(payload) > 0 && bytes.Equal(payload, s.stream.encodeEpochMessage()) {
		s.endTransit()
	}
}

// endTransit notes that the socket's later frames follow the last handoff, as output of the new owner
// would. It does nothing if the client already waits, because the handoff is then part of that wait.
func (s *socket) endTransit() {
	if handoff := &s.stream.handoff; handoff.phase == handoffEnded && !s.isWaitingForRoom() {
		s.replyTime = max(s.replyTime, handoff.endTime+env.Instant(1))
	}
}
