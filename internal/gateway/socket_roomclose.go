package gateway

import (
	"fmt"
	"regexp"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// Three kinds of Close frame tell a client what the store has:
//
//   - The echo of its own Close frame says that all its messages have committed.
//   - Code 1012 says that of all messages that the gateway has read.
//   - Code 1011 with "frame N:" says it of the messages below N, and that a session has not counted N.
//
// The gateway's own closes of the first two kinds wait in finishCloseIfCommitted. A room can close a socket with
// any status, and then discards the socket's remaining frames. The invariant is that such a close is none of the
// three kinds unless the gateway knows it to be true: otherwise the code is 1013, an unknown outcome.
// A [closeWatch] keeps that invariant while the Close frame is queued.
//
// Suppose that a room closes with 1000 while the client sends an edit and its own Close frame with 1000. The frames
// cross in the network, so no gateway can notice. A client that closes with protocol.CloseReasonCommitted
// can still tell, because no room can send that reason.

// frameNumberPrefix matches every reason from which a client could parse a frame number.
var frameNumberPrefix = regexp.MustCompile(`^frame\W+\d+:`)

// applyClose follows the room's close of the socket. Its output precedes its watermark, so the frames
// that the room has rolled back or discarded are still retained, possibly with some that have committed.
func (s *socket) applyClose(output *protocol.Output) {
	failedNumber := s.findFrameNumber(output.EventSeq)
	// A query counts in its first run. If its repetition fails or is discarded, it stays counted and has no reply.
	isFailedFrameCounted := failedNumber != 0 && failedNumber <= output.FrameCount
	if isFailedFrameCounted || s.hasUnansweredRepetition() {
		s.queueClose(closePayloadLost)
		return
	}
	s.acknowledgeFrames(output.FrameCount, s.stream.worker.loop.Now())
	if output.Code == protocol.CloseRebound {
		s.queueLastMessage()
		return
	}
	if !s.isSubscribed() && string(output.Payload) == closeTransferRefused.reason {
		s.queueClose(closeTransferRefused)
		return
	}
	closeStatus := describeRoomClose(output, failedNumber)
	isLikeEcho := s.pendingClose != nil && s.pendingClose.cause == causeClient && s.pendingClose.code == closeStatus.code
	switch {
	case s.hasUncommittedInput() && (closeStatus.code == protocol.CloseGatewayDraining || isLikeEcho):
		s.queueClose(closeInputUnconfirmed)
	case s.state == socketOpen && closeStatus.code != protocol.CloseTryAgainLater:
		s.queueRoomClose(closeStatus)
	default:
		s.queueClose(closeStatus)
	}
}

// describeRoomClose returns the status of an OutputClose. failedNumber is the frame whose handler failed, or zero.
func describeRoomClose(output *protocol.Output, failedNumber uint64) closure {
	closeStatus := closure{output.Code, causeRoom, websocket.SanitizeCloseReason(string(output.Payload))}
	switch {
	case !websocket.IsValidCloseCode(output.Code):
		return closeStreamEnded
	case failedNumber != 0:
		closeStatus.reason = fmt.Sprintf("frame %d: %s", failedNumber, closeStatus.reason)
	case output.Code == protocol.CloseHandlerFailed && frameNumberPrefix.MatchString(closeStatus.reason):
		closeStatus.reason = roomReasonPrefix + closeStatus.reason
	}
	return closeStatus
}
