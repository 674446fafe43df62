package gateway

import (
	"cmp"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// session marks a socket that speaks roomd.v1. The room stores the session's frame
// count, so a gateway needs only the IDs, and only until it has sent the welcome.
//
// The client and the room must count the same frames. Every data message therefore
// goes to the room, also one that matches an auto-response.
type session struct {
	id, fallbackID string
	isNew          bool // an open that was repeated has created it
	hadOwnValue    bool // its cursor says that the socket has a presence value
	transfer       transferState
	position       positionState
	// isPositionMarked says that its positions have ownValueMark. A value lasts as long as its socket.
	isPositionMarked bool
	// positionStamp changes with the last position that was sent.
	positionStamp uint32
	// repetitionCount is the number of its queries that have been repeated, and have yet to be answered again.
	repetitionCount int32
	// volatileDigest identifies the last volatile message for the room, or is zero: see socket_volatile.go.
	volatileDigest uint32
	// maxMessageSize is the limit that its welcome states, with the kind's byte. Only a token may exceed it.
	maxMessageSize int32
	arrival        *arrival // or nil
}

func (s *session) forgetIDs() { s.id, s.fallbackID, s.isNew = "", "", false }

// buildRepeatedRequest returns a request for the session that accept has attached.
func (s *session) buildRepeatedRequest(request *protocol.Request, accept *protocol.Output) *protocol.Request {
	s.recordAccept(accept)
	repeated := *request
	repeated.Session, repeated.FallbackSession, repeated.Resume, repeated.Cursor = s.id, "", false, nil
	return &repeated
}

func (s *session) recordAccept(accept *protocol.Output) {
	if !accept.Resumed {
		s.id, s.isNew = cmp.Or(s.fallbackID, s.id), true
	}
	s.fallbackID = ""
}

func (s *socket) handleEnvelope(data []byte, tail [][]byte, isBinary bool, accepted acceptance) {
	message, err := subprotocol.Decode(data, isBinary)
	if limit := int(s.session.maxMessageSize); limit != 0 && len(data) > limit && message.Kind != subprotocol.KindToken {
		s.rejectInput(websocket.NewSizeError(limit))
		return
	}
	isSwitch := err == nil && s.session.arrival.isAwaitingSwitch()
	if isSwitch {
		s.completeSwitch(message)
	}
	switch {
	case err != nil:
	case isSwitch && message.Kind == subprotocol.KindSwitch:
	case message.Kind == subprotocol.KindPing:
		s.handleEpochEcho(message.Payload)
		s.queueFrame(websocket.OpText, subprotocol.Message{Kind: subprotocol.KindPong}.Append(nil))
	case message.Kind == subprotocol.KindToken && s.canRefreshSession() && !s.isOpenPending():
		s.verifyToken(string(message.Payload), accepted)
	case message.Kind != subprotocol.KindData && message.Kind != subprotocol.KindVolatile:
		err = fmt.Errorf("%s: unexpected message of kind %q", subprotocol.Name, message.Kind)
	case s.isOpenPending():
		err = fmt.Errorf("%s: data before the welcome", subprotocol.Name)
	default:
		s.appendFrameEvent(protocol.Event{Payload: message.Payload, Tail: tail, Binary: isBinary, IsVolatile: message.Kind == subprotocol.KindVolatile}, accepted)
	}
	if err != nil {
		s.beginClose(closure{protocol.CloseProtocolError, causeProtocolError, fmt.Sprintf("%.*s", websocket.MaxCloseReasonSize, err)})
	}
}

func (s *socket) queueWelcome(accept *protocol.Output) {
	s.session.recordAccept(accept)
	maxMessageSize := s.stream.worker.getMaxMessageSize(s.stream.room) // It can have changed since the upgrade.
	welcome := &subprotocol.Welcome{
		Session: s.session.id, Resumed: !s.session.isNew, Committed: accept.FrameCount,
		Epoch: uint64(s.stream.epoch), MaxFrameSize: maxMessageSize - 1,
	}
	s.session.maxMessageSize = int32(maxMessageSize)
	if s.canRefreshSession() {
		welcome.RefreshesToken, welcome.UnixMilli = true, s.stream.worker.loop.WallTime().UnixMilli()
		maxMessageSize = max(maxMessageSize, 1+maxTokenSize)
	}
	s.decoder.SetMaxMessageSize(maxMessageSize)
	if arrived := s.session.arrival; arrived != nil {
		welcome.Transferred, welcome.Replayed = arrived.Cursor == nil, arrived.Cursor != nil
		welcome.Epoch = uint64(arrived.Epoch)
	}
	s.session.position = positionUnsupported
	if accept.CanReplay {
		s.session.position, welcome.Connection = positionUnsent, s.formatTicket()
	}
	s.frameCount = accept.FrameCount
	if !s.download.hasRepeatableOpen() {
		s.session.forgetIDs()
	}
	s.queueFrame(websocket.OpText, subprotocol.Message{Kind: subprotocol.KindWelcome, Welcome: welcome}.Append(nil))
}

// acknowledgeFrames queues an acknowledgment behind all the output of the frames up to
// number. Once the room has closed the socket, the watermark also passes frames that
// the room discarded, so none is acknowledged any more.
func (s *socket) acknowledgeFrames(number uint64, now env.Instant) {
	if s.session == nil || s.hasQueuedClose() || !s.isSubscribed() || number == 0 {
		return
	}
	s.replyTime = now
	if last := s.lastUnicast; last != nil && last.ackNumber != 0 && last.logIndex == s.stream.log.GetEndIndex() {
		last.ackNumber = number
	} else {
		s.queueUnicast(&unicast{ackNumber: number})
	}
}

func (s *socket) appendAck(number uint64) {
	var buffer [24]byte
	payload := subprotocol.Message{Kind: subprotocol.KindAck, Number: number}.Append(buffer[:0])
	s.appendFragment(&frame{opcode: websocket.OpText}, payload, true)
}
