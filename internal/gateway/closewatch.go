package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	// unreadInputTimeout bounds how long a room's Close frame waits for a client that answers no ping.
	unreadInputTimeout = time.Second
	// unreadInputPing distinguishes the awaited pong from earlier ones.
	unreadInputPing = "close"
)

// closeWatch scans the input that a socket discards after its room has closed it, until the Close frame is written.
// If the client closes with the room's code after a discarded message, that frame would look like the echo, so its code becomes 1013.
//
// For example, a client sends 2 MB and a Close frame, and the room closes the socket at the first message. Backpressure
// has left the Close frame in the kernel. The gateway then sends a ping, and reads until the pong or that frame.
//
// No gateway can detect a Close frame that is in transit while it writes its own: see journal/room-close-looks-like-a-confirmation.md.
type closeWatch struct {
	scanner           websocket.FrameScanner
	code              protocol.CloseCode
	hasDiscardedInput bool
	pongTimer         env.Timer // nil unless the Close frame waits for the pong
}

// queueRoomClose is queueClose for a socket in socketOpen that its room has closed.
func (s *socket) queueRoomClose(closeStatus closure) {
	watch := &closeWatch{
		scanner: s.decoder.NewFrameScanner(), code: closeStatus.code,
		hasDiscardedInput: s.hasUncommittedInput() || s.decoder.Buffered() > 0 || !s.decoder.IsBetweenFrames(),
	}
	// A ping can hide the Close frame from a client whose pong waits behind an upload. A session needs
	// none, because only its acknowledgments confirm messages, and without backpressure no input is left unread.
	if s.session == nil && s.hasMetBackpressure {
		s.queueFrame(websocket.OpPing, []byte(unreadInputPing))
		watch.pongTimer = s.stream.worker.loop.AfterFunc(unreadInputTimeout, func() { s.endPongWait(watch) })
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

// scanDiscardedInput takes the input of a socket that has left socketOpen.
func (s *socket) scanDiscardedInput(data []byte) {
	closeFrame := s.lastUnicast
	if closeFrame == nil || closeFrame.closeWatch == nil {
		return
	}
	watch := closeFrame.closeWatch
	watch.scanner.ScanData(data, func(opcode websocket.Opcode, payload []byte) {
		switch {
		case opcode == websocket.OpClose:
			if code, _ := websocket.DecodeClose(payload); code == watch.code && watch.hasDiscardedInput {
				s.replacePayload(closeFrame, websocket.EncodeClose(closeInputUnconfirmed.code, closeInputUnconfirmed.reason))
			}
			s.endPongWait(watch)
		case opcode == websocket.OpPong && string(payload) == unreadInputPing:
			s.endPongWait(watch)
		case !opcode.IsControl():
			watch.hasDiscardedInput = true
		}
	})
}

func (s *socket) replacePayload(u *unicast, payload []byte) {
	s.addUnicastBytes(len(payload) - len(u.payload))
	u.payload = payload
}

func (s *socket) endPongWait(watch *closeWatch) {
	if watch.isAwaitingPong() {
		watch.stopTimer()
		s.markDirty()
	}
}

// isAwaitingPong accepts a nil receiver.
func (w *closeWatch) isAwaitingPong() bool { return w != nil && w.pongTimer != nil }

// stopTimer accepts a nil receiver.
func (w *closeWatch) stopTimer() {
	if w.isAwaitingPong() {
		w.pongTimer.Stop()
		w.pongTimer = nil
	}
}
