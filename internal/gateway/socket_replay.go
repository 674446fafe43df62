package gateway

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// A client that can resume with a replay is told its position in the room's output. Package subprotocol has the
// conversation, and [protocol.ReplayCursor] the room's part.
//
// The invariant is that a position follows all of the socket's frames up to it, and none after it. It is therefore
// sent only when the socket's queue is empty, at the end of a write that happens anyway.
//
// Suppose that a write has three frames and a position, and that the connection is lost after the second frame. The
// client then names the previous position and a count of 2.

// cursorFormat parses a [subprotocol.Cursor]: a ticket, the two numbers of a position, and a count.
const cursorFormat = ticketFormat + ".%x-%x.%d\n"

// ownValueMark follows the position of a socket that has a presence value. It needs [protocol.Format7].
const ownValueMark = "p"

// revokedPosition precedes a value from which the owner may derive no departure. A type with departures replays no cursor of another epoch.
const revokedPosition = string(subprotocol.KindPosition) + "0-0"

// positionState says whether a session is sent positions.
type positionState uint8

const (
	positionUnsupported positionState = iota
	// positionUnsent lasts until the first position. The client has no cursor before that.
	positionUnsent
	positionSent
	// positionDue follows a write that has ended before the queue was empty.
	positionDue
)

// parseCursor returns nil for an empty text.
func parseCursor(text string) (*protocol.ReplayCursor, *httpwire.Error) {
	if text == "" {
		return nil, nil
	}
	c := new(protocol.ReplayCursor)
	if prefix, suffix, isMarked := strings.Cut(text, ownValueMark); isMarked {
		text, c.HasOwnValue = prefix+suffix, true
	}
	if _, err := fmt.Sscanf(text, cursorFormat, &c.Connection.Gateway, &c.Connection.ID, &c.Epoch, &c.Seq, &c.FrameCount); err != nil {
		return nil, httpwire.NewError(http.StatusBadRequest, "the parameter %s must be CONNECTION.POSITION.COUNT", subprotocol.CursorParameter)
	}
	return c, nil
}

func (s *socket) formatTicket() string {
	return fmt.Sprintf(ticketFormat, uint64(s.stream.worker.incarnation), uint64(s.id))
}

func (s *socket) hasPositions() bool {
	return s.session != nil && s.session.position != positionUnsupported
}

// requirePosition follows a write of frames without a position.
func (s *socket) requirePosition() {
	if s.session != nil && s.session.position == positionSent {
		s.session.position = positionDue
	}
}

// appendPosition requires that the socket's queue is empty.
func (s *socket) appendPosition() {
	if !s.hasPositions() || s.state != socketOpen || !s.isSubscribed() {
		return
	}
	st, w := s.stream, s.stream.worker
	s.session.isPositionMarked = s.session.isPositionMarked || w.view.Format >= protocol.Format7 && s.hasOwnValue()
	stamp := uint32(st.acks.outputSeq + uint64(st.epoch))
	if s.session.isPositionMarked {
		stamp++
	}
	switch {
	case s.session.position == positionSent && (len(w.writeBuffer) == 0 || stamp == s.session.positionStamp):
	case s.session.repetitionCount > 0: // The client lacks a reply, whose marker must stay behind its cursor to prevent a replay.
	case s.hasUnconfirmedPresence(): // Only this gateway knows which departures the client needs.
	default:
		s.session.position, s.session.positionStamp = positionSent, stamp
		var buffer [40]byte
		payload := strconv.AppendUint(append(buffer[:0], byte(subprotocol.KindPosition)), uint64(st.epoch), 16)
		payload = strconv.AppendUint(append(payload, '-'), st.acks.outputSeq, 16)
		if s.session.isPositionMarked {
			payload = append(payload, ownValueMark...)
		}
		w.writeBuffer = append(websocket.AppendHeader(w.writeBuffer, websocket.OpText, true, len(payload)), payload...)
	}
}

// hasUnconfirmedPresence reports whether the client may have a value, or await a departure, that the room's owner lacks.
func (s *socket) hasUnconfirmedPresence() bool {
	table, arrived := s.stream.presence, s.getArrival()
	return table.hasUnconfirmedPresence() || arrived.isReconciling() || arrived.getDelivered().hasUnknownSource(table)
}

// appendPresenceFrame appends a value. A client that counts the room's frames must be able to tell it from those.
func (s *socket) appendPresenceFrame(value *presenceEntry) {
	w, opcode := s.stream.worker, websocket.GetDataOpcode(value.Binary)
	if !s.hasPositions() {
		s.appendFragment(&frame{opcode: opcode, isData: true}, value.Payload, true)
		return
	}
	if value.revokesPosition && s.session.position != positionUnsent {
		s.session.position = positionUnsent
		w.writeBuffer = websocket.AppendFrame(w.writeBuffer, websocket.OpText, []byte(revokedPosition))
	}
	w.writeBuffer = append(websocket.AppendHeader(w.writeBuffer, opcode, true, 1+len(value.Payload)), byte(subprotocol.KindVolatile))
	s.appendFragmentBytes(value.Payload, true)
}

// mayResumeAfter reports whether the client has a cursor, and is expected to return with it after closeStatus.
func (s *socket) mayResumeAfter(closeStatus closure) bool {
	if s.session == nil || s.session.position < positionSent {
		return false
	}
	if closeStatus.cause == causeClient {
		return closeStatus.code == protocol.CloseNoStatus // A browser cannot abandon a connection without a Close frame.
	}
	switch closeStatus.code {
	case protocol.CloseAbnormal, protocol.CloseGatewayDraining, protocol.CloseTryAgainLater:
		return closeStatus != closeSlowReader && closeStatus != closePayloadLost // No replay has what those lack.
	default:
		return false
	}
}
