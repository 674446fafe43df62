package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	// unreadInputTimeout bounds how long a room's Close frame waits for unread input.
	unreadInputTimeout = time.Second
	// inputCheckInterval is the period of the checks for input. A delay of the gateway counts as one check.
	inputCheckInterval = 50 * time.Millisecond
	// The input has ended after this many checks without any. After backpressure, the rest needs a round trip to arrive.
	maxSilentCheckCount                  = 2
	maxSilentCheckCountAfterBackpressure = 8
)

// closeWatch scans the input that a socket discards after its room has closed it, until the Close frame is written.
// If the client closes with the room's code after a discarded message, that frame would look like the echo, so its code becomes 1013.
//
// For example, a client sends 2 MB and a Close frame, and the room closes the socket at the first message. Backpressure
// has left the Close frame in the kernel. The gateway then reads until that frame, or until the client is silent.
// It sends no ping, because a client whose pong waits behind an upload may never read the Close frame.
//
// No gateway can detect a Close frame that is in transit while it writes its own: see journal/bugs/room-close-looks-like-a-confirmation.md.
type closeWatch struct {
	scanner            websocket.FrameScanner
	code               protocol.CloseCode
	hasDiscardedInput  bool
	hasMetBackpressure bool
	silentCheckCount   int
	inputTimer         env.Timer // nil unless the Close frame waits for unread input
}

// queueRoomClose is queueClose for a socket in socketOpen that its room has closed.
func (s *socket) queueRoomClose(closeStatus closure) {
	watch := &closeWatch{
		scanner: s.decoder.NewFrameScanner(), code: closeStatus.code, hasMetBackpressure: s.hasMetBackpressure,
		hasDiscardedInput: s.hasUncommittedInput() || s.decoder.Buffered() > 0 || !s.decoder.IsBetweenFrames(),
	}
	// Only its acknowledgments confirm a session's messages. Reads are limited, so input can be unread without backpressure.
	if s.session == nil && (watch.hasMetBackpressure || watch.hasDiscardedInput) {
		s.scheduleInputCheck(watch, s.stream.worker.loop.Now().Add(unreadInputTimeout))
	}
	backlog := s.backlog
	s.queueClose(closeStatus)
	s.lastUnicast.closeWatch = watch
	if backlog != nil {
		for _, chunk := range backlog.chunks {
			s.scanDiscardedInput(chunk.data)
		}
	}
}

// scheduleInputCheck ends the wait at deadline, or when the input has ended.
func (s *socket) scheduleInputCheck(watch *closeWatch, deadline env.Instant) {
	loop := s.stream.worker.loop
	watch.inputTimer = loop.AfterFunc(min(inputCheckInterval, deadline.Sub(loop.Now())), func() {
		watch.silentCheckCount++
		if loop.Now() >= deadline || watch.hasInputEnded() {
			s.endInputWait(watch)
		} else {
			s.scheduleInputCheck(watch, deadline)
		}
	})
}

func (w *closeWatch) hasInputEnded() bool {
	if w.hasMetBackpressure {
		return w.silentCheckCount >= maxSilentCheckCountAfterBackpressure && w.scanner.IsBetweenFrames()
	}
	return w.silentCheckCount >= maxSilentCheckCount
}

// getCloseWatch returns nil unless a room's Close frame is queued.
func (s *socket) getCloseWatch() *closeWatch {
	if s.lastUnicast == nil {
		return nil
	}
	return s.lastUnicast.closeWatch
}

// scanDiscardedInput takes the input of a socket that has left socketOpen.
func (s *socket) scanDiscardedInput(data []byte) {
	watch := s.getCloseWatch()
	if watch == nil {
		return
	}
	watch.silentCheckCount = 0
	watch.scanner.ScanData(data, func(opcode websocket.Opcode, payload []byte) {
		switch {
		case opcode == websocket.OpClose:
			if code, _ := websocket.DecodeClose(payload); code == watch.code && watch.hasDiscardedInput {
				s.replacePayload(s.lastUnicast, closeInputUnconfirmed.encodePayload())
			}
			s.endInputWait(watch)
		case !opcode.IsControl():
			watch.hasDiscardedInput = true
		}
	})
}

func (s *socket) replacePayload(u *unicast, payload []byte) {
	s.addUnicastBytes(len(payload) - len(u.payload))
	u.payload = payload
}

func (s *socket) endInputWait(watch *closeWatch) {
	if watch.isAwaitingInput() {
		watch.stopTimer()
		s.markDirty()
	}
}

// isAwaitingInput accepts a nil receiver.
func (w *closeWatch) isAwaitingInput() bool { return w != nil && w.inputTimer != nil }

// stopTimer accepts a nil receiver.
func (w *closeWatch) stopTimer() {
	if w.isAwaitingInput() {
		w.inputTimer.Stop()
		w.inputTimer = nil
	}
}
