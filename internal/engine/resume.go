package engine

import (
	"errors"

	"github.com/mabrook-studio/roomd/internal/app"
)

// The application sees a session's previous socket close before its next one opens. Both events normally share
// a turn. If OnClose exceeds the turn's size, the close is consumed alone, as any other would be, and the open runs again.
// If it needs a migration or a New that fails, the open fails too, because postponing the close would reverse their order.

var resumedStatus = CloseStatus{Code: CloseTryAgainLater, Reason: "session resumed on another socket"}

var staleAttemptStatus = CloseStatus{Code: CloseTryAgainLater, Reason: "stale attempt: a later connection has had the session"}

// previousCloseError is the failure of the close handlers that precede a resuming open.
type previousCloseError struct{ error }

func (e previousCloseError) Unwrap() error { return e.error }

// closePreviousSocket closes the session's socket if it is open, and queues its close event even if that is stored.
func (r *room) closePreviousSocket(sessionKey string) {
	session, found := r.readSession(sessionKey)
	if !found {
		return
	}
	for key, closed := range r.scanStoredCloses(rootPrefix) {
		if closed.socket.sessionKey == sessionKey {
			r.deleteTimer(parseTimerKey(key))
			r.turn.pendingCloses = append(r.turn.pendingCloses, closed)
		}
	}
	if session.socketKey != "" {
		previous := r.findSocket(parseSocketKey(session.socketKey))
		// A client resumes because it has lost its connection. OnClose gets that code even if the loss has not been reported yet.
		previous.emitClose(resumedStatus.toOutput(previous.address.SocketKey))
		previous.removeRecord(CloseStatus{Code: CloseAbnormal, Reason: resumedStatus.Reason})
	}
}

// runPreviousCloseHandlers follows closePreviousSocket.
func (r *room) runPreviousCloseHandlers() error {
	if len(r.turn.pendingCloses) == 0 {
		return nil
	}
	r.turn.isClosingPreviousSocket = true
	defer func() { r.turn.isClosingPreviousSocket = false }()
	if err := r.runCloseHandlers(); err != nil {
		return previousCloseError{err}
	}
	return nil
}

// consumePreviousClose reports whether cause is a failure of the previous socket's OnClose, and that socket is now removed.
func (r *room) consumePreviousClose(event *app.Event, effects *app.Effects, cause error) bool {
	if _, isPreviousClose := errors.AsType[previousCloseError](cause); !isPreviousClose || findBlockedError(cause) != nil || isConstructionError(cause) {
		return false
	}
	r.reportFailure(cause, effects)
	return r.runTransaction(event, effects, func() error {
		r.closePreviousSocket(r.chooseSessionKey(event.Input.Request))
		return nil
	}) == nil
}

// deferPreviousClose follows an open that timed out, exceeded a limit or ended its process.
// OnClose may have caused that, so it gets a turn of its own.
func (r *room) deferPreviousClose(event *app.Event) {
	if request := event.Input.Request; request.Session != "" && !request.IsTransfer() && !r.isStaleAttempt(request) {
		r.closePreviousSocket(r.chooseSessionKey(request))
		r.deferCloseHandlers()
	}
}
