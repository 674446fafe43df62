package roomd

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

// storageFullRetryDelay postpones the timers of a room after one of them could not store its writes.
const storageFullRetryDelay = 5 * time.Second

var errStorageFull = &CloseError{Code: CloseTryAgainLater, Reason: "storage full: only reads and deletes are accepted"}

// checkSpace fails a turn whose commit the store would refuse, together with all later commits of the room.
func (r *room) checkSpace(event *app.Event) error {
	if event.IsStorageFull && app.NeedsSpace(r.cache.AppendWrites(nil)) {
		return errStorageFull
	}
	return nil
}

// handleFullStorage follows a turn that failed with errStorageFull. A client can repeat its
// event, so it is refused. The runtime's own events stay stored until a later timer.
func (r *room) handleFullStorage(event *app.Event, effects *app.Effects) error {
	switch event.Kind {
	case app.EventAlarm:
		postponeTimers(event, effects, storageFullRetryDelay)
		return nil
	case app.EventTaskResult:
		return nil // timerTaskCheck reports the task as interrupted
	default:
		return r.runTransaction(event, effects, func() error {
			r.consumeEvent(event, errStorageFull)
			r.deferCloseHandlers()
			return nil
		})
	}
}
