package engine

import (
	"errors"

	"github.com/mabrook-studio/roomd/internal/app"
)

// refuseDeferredFrame follows a turn that was rolled back because of cause. It reports whether
// cause is an [app.DeferredFrameError] whose socket it has closed. event is then still unhandled.
func (r *room) refuseDeferredFrame(event *app.Event, effects *app.Effects, cause error) bool {
	failure, isDeferred := errors.AsType[*app.DeferredFrameError](cause)
	if !isDeferred || findBlockedError(cause) != nil {
		return false
	}
	status, found := findCloseStatus(cause)
	if !found {
		status = handlerFailedStatus
	}
	closeSocket := func(handleCloses func() error) error {
		return r.runTransaction(event, effects, func() error {
			address, err := parseSocketID(failure.SocketID)
			socket := r.findSocketByOrigin(address)
			if err != nil || socket == nil {
				return ErrNotFound
			}
			r.deleteKey(socket.record.objectPrefix + dataInfix + failure.Key)
			socket.closeWithStatus(status)
			return handleCloses()
		})
	}
	err := closeSocket(r.runCloseHandlers)
	if findBlockedError(err) != nil {
		err = closeSocket(func() error { r.deferCloseHandlers(); return nil })
	}
	if err == nil {
		r.reportFailure(cause, effects)
	}
	return err == nil
}
