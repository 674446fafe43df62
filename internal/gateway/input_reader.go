package gateway

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/budget"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// Backpressure. The limits are checked before each read, and a read is small, so
// they are exceeded by at most one read however many sockets have input. A socket
// that may not read is paused and joins its room's queue, which is served in order.
//
// A message that outgrows minReadSize takes a reservation from the reassembly budget, so
// a stalled upload never delays small frames. A message that outgrows Config.MaxFrameSize
// does the same again with the budget of large messages.
const (
	minReadSize = 1 << 10
	maxReadSize = budget.MinGrantSize
	// frameRateBurst is how far a socket may run ahead of Config.MaxFrameRate.
	frameRateBurst = time.Second
)

// GetReadLimit implements env.ReadLimiter.
func (s *socket) GetReadLimit() int {
	st, now := s.stream, s.stream.worker.loop.Now()
	hasTurn := s.isResumed || !st.isContended
	hasBudget := hasTurn && st.getFreeInputBytes() > 0 || s.inputBytes == 0 && st.admitsIdleSockets()
	if !s.isResumed {
		s.hasUnreadInput = false
		if s.inputBytes == 0 && s.decoder.IsBetweenFrames() {
			s.hasMetBackpressure = false
		}
	}
	s.isResumed = false
	s.trackArrivals()
	switch {
	case s.isDraining():
		s.forgetArrivals()
	case s.state != socketOpen:
		return maxReadSize
	case s.reservation == nil && !hasBudget:
		st.isContended = true
		s.recordUnreadInput(now)
	case s.backlog.canPostponeRead(now):
		s.recordUnreadInput(now)
	case !s.tryAdmitRead(s.lastActive):
		s.forgetArrivals()
	case s.backlog != nil:
		s.backlog.beginLargeRead()
		return st.input.getReadSize(min(st.input.frames.GetFreeBytes(), st.input.getUnreservedBytes(), st.worker.config.SocketInputLimit-s.inputBytes), st.sockets.Len())
	default:
		return max(st.input.getReadSize(min(maxReadSize, st.input.getUnreservedBytes()), st.sockets.Len()), s.reservation.GetGrantedSize()-s.decoder.Buffered())
	}
	s.isPaused = true
	s.hasMetBackpressure = true
	s.conn.SetReadPaused(true)
	st.pausedSockets = append(st.pausedSockets, s)
	st.startTicking()
	return 0
}

// getFreeInputBytes lets a room with no uncommitted input read even if busy rooms
// have used up the worker's budget.
func (st *stream) getFreeInputBytes() int {
	if len(st.events) == 0 {
		return max(st.input.frames.GetFreeBytes(), minReadSize)
	}
	return st.input.frames.GetFreeBytes()
}

// admitsIdleSockets reports whether sockets without uncommitted input may exceed the gateway's share of the
// room's limit, which other sockets' backlogs can hold for long. They never overtake an idle socket at the head of the queue.
func (st *stream) admitsIdleSockets() bool {
	return st.input.hasBytesBeyondShare() && (len(st.pausedSockets) == 0 || st.pausedSockets[0].inputBytes > 0)
}

// tryAdmitRead checks the socket's own limits, and reserves memory for a large
// message. A plain socket is not read while its open is pending, because a frame would prevent a repetition.
func (s *socket) tryAdmitRead(now env.Instant) bool {
	st := s.stream
	switch {
	case s.session == nil && s.isOpenPending() || s.rateDebtUntil > now.Add(frameRateBurst):
		return false
	case s.isDirty && (s.unicastBytes > st.worker.config.SocketOutputLimit || st.output.GetFreeBytes() < 0):
		return false // pings would queue more output before the flush finds the slow readers
	case s.reservation != nil:
		return s.tryContinueMessage()
	case s.inputBytes >= st.worker.config.SocketInputLimit || s.download.isPausingInput():
		return false
	case s.backlog != nil:
		return st.input.getUnreservedBytes() > 0 && st.input.reassembly.CheckFreeBytes(st.worker.loop.Now()) // it can end in a partial message
	}
	return s.decoder.Buffered() < minReadSize || s.tryReserve(s.getFirstReservation())
}

func (s *socket) getFirstReservation() int {
	return min(s.decoder.GetSizeBound(), s.stream.worker.config.MaxFrameSize)
}

func (s *socket) tryContinueMessage() bool {
	if s.decoder.Buffered() > s.reservation.Size {
		return s.tryReserve(s.decoder.GetSizeBound())
	}
	now := s.stream.worker.loop.Now()
	canContinue := s.reservation.TryContinue(s.decoder.Buffered(), now)
	if !canContinue {
		s.reservation.StartTime = now // The client is not responsible for this wait.
	}
	return canContinue
}

// tryReserve replaces the socket's reservation with one for a message of size bytes.
func (s *socket) tryReserve(size int) bool {
	next := s.stream.getReassemblyBudget(size).TryReserve(size, s.decoder.Buffered(), s.stream.worker.loop.Now())
	if next != nil {
		s.setReservation(next)
	}
	return next != nil
}

func (s *socket) releaseReservation() {
	s.reservation.ReleaseBytes()
	s.reservation = nil
}

func (st *stream) getReassemblyBudget(messageSize int) *budget.Budget {
	if messageSize > st.worker.config.MaxFrameSize {
		return &st.input.largeMessages
	}
	return &st.input.reassembly
}

// getMessageTimeout returns the time in which a message must end, or outgrow receivedSize.
func (w *worker) getMessageTimeout(receivedSize int) time.Duration {
	return w.config.PeerTimeout * time.Duration(1+receivedSize/protocol.MaxFrameSize)
}

// resumeSockets resumes as many paused sockets as the free input budget can take.
func (st *stream) resumeSockets(now env.Instant) {
	if st.hasDeferredInput && !st.hasBackpressure() {
		st.acceptDeferredInput(now)
	}
	st.isContended = false
	if len(st.pausedSockets) == 0 {
		return
	}
	// As events, small frames take about twice their size on the wire.
	freeBytes, expectedBytes := st.getFreeInputBytes(), 2*st.input.getReadSize(maxReadSize, st.sockets.Len())
	admitsIdleSockets := st.admitsIdleSockets()
	st.pausedSockets = slices.DeleteFunc(st.pausedSockets, func(s *socket) bool {
		if s.isDisconnected() {
			s.isPaused = false
			return true
		}
		if s.isDraining() {
			return false
		}
		if s.state == socketOpen {
			st.isContended = freeBytes <= 0
			hasBudget := !st.isContended || s.inputBytes == 0 && admitsIdleSockets
			if !hasBudget || s.backlog.canPostponeRead(now) || !s.tryAdmitRead(now) {
				return false
			}
			freeBytes -= max(expectedBytes, s.reservation.GetGrantedSize())
		}
		s.isPaused, s.isResumed, s.lastActive = false, true, now
		s.reservation.RestartStallTimeout(now)
		s.conn.SetReadPaused(false)
		return true
	})
	if len(st.pausedSockets) == 0 {
		st.pausedSockets = nil
	}
}

// OnData implements env.ConnHandler.
func (s *socket) OnData(data []byte) {
	if s.state != socketOpen {
		s.scanDiscardedInput(data)
		return
	}
	s.lastActive, s.isPinged = s.stream.worker.loop.Now(), false
	accepted := s.decideAcceptance(s.lastActive)
	if s.inputBytes == 0 { // The input behind the socket's first frame has an acceptance of its own.
		data = s.decodeInput(data, accepted, func(s *socket) bool { return s.inputBytes == 0 })
		if s.inputBytes > 0 && !accepted.isDeferred {
			s.hasUnreadInput = false
			accepted = s.decideAcceptance(s.lastActive)
		}
	}
	s.isUnreadInputDeferred = accepted.isDeferred // for the rest of a partial message
	if s.backlog == nil {
		data = s.decodeInput(data, accepted, (*socket).needsFrame)
	}
	if len(data) > 0 && s.state == socketOpen {
		s.appendBacklog(data, accepted)
	}
}

// decodeInput handles the messages of data while needsMore holds, and returns the rest.
func (s *socket) decodeInput(data []byte, accepted acceptance, needsMore func(*socket) bool) []byte {
	w := s.stream.worker
	for len(data) > 0 && s.state == socketOpen && s.backlog.getInflation() == nil && needsMore(s) {
		message, rest, err := s.decoder.Decode(data)
		data = rest
		if err != nil {
			s.rejectInput(err)
		} else if message.Opcode != websocket.OpNone {
			s.rateDebtUntil = max(s.rateDebtUntil, s.lastActive).Add(time.Second / time.Duration(w.config.MaxFrameRate))
			w.counters.receivedFrameCount++
			s.handleMessage(message, accepted)
		}
	}
	s.reservation.RecordProgress(s.decoder.Buffered(), s.lastActive)
	return data
}

func (s *socket) rejectInput(err *websocket.Error) {
	code := err.Code
	if code == protocol.CloseFrameTooLarge { // a client that reconnects would send the message again
		code = cmp.Or(s.stream.worker.getTypeSettings(s.stream.room).RefusalCode, code)
	}
	s.beginClose(closure{code, causeProtocolError, err.Reason})
}

func (s *socket) handleMessage(message websocket.Message, accepted acceptance) {
	if message.IsCompressed {
		s.handleCompressedMessage(message, accepted)
		return
	}
	switch message.Opcode {
	case websocket.OpText, websocket.OpBinary:
		s.releaseReservation()
		message.Payload = s.token.redactMessage(message)
		if isBinary := message.Opcode == websocket.OpBinary; s.session != nil {
			s.handleEnvelope(message.Payload, message.Tail, isBinary, accepted)
		} else if isBinary && !s.tryRefreshProvider(message.Payload, accepted) || !isBinary && !s.tryAutoResponse(message.Payload) {
			s.appendFrameEvent(protocol.Event{Payload: message.Payload, Tail: message.Tail, Binary: isBinary}, accepted)
		}
	case websocket.OpPing:
		s.handlePing(message.Payload)
	case websocket.OpPong:
		s.handleEpochEcho(message.Payload)
		s.answerArrivalQuery(message.Payload, accepted)
	case websocket.OpClose:
		code, reason := websocket.DecodeClose(message.Payload)
		s.beginClose(closure{code, causeClient, reason})
	}
}

func (s *socket) tryAutoResponse(payload []byte) bool {
	for _, pair := range s.stream.autoResponses {
		if pair.Request == string(payload) {
			s.frameCount++
			s.queueFrame(websocket.OpText, []byte(pair.Response))
			return true
		}
	}
	return false
}

func (s *socket) appendFrameEvent(event protocol.Event, accepted acceptance) {
	s.viewer.recordMessage(s.lastActive)
	event.Kind, event.Socket = protocol.EventFrame, s.id
	retained := retainedEvent{Event: event, socket: s, acceptance: accepted, isFirstFrame: s.inputBytes == 0, followsHandoff: s.hasEndedTransit}
	if retained.isFirstFrame && accepted.isDeferred {
		retained.oldestTime = cmp.Or(accepted.time, s.lastActive)
	}
	if !event.IsVolatile {
		s.frameCount++
		retained.frameNumber = s.frameCount
	}
	if event.HasToken() || !s.tryRelayFrame(&event) && !s.isResentVolatile(&event) {
		retained.Payload = bytes.Clone(event.Payload)
		s.unsentFrameCount++
		s.stream.appendWaitingEvent(retained)
	}
}
