package engine

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// storageFullRetryDelay postpones the timers of a room after one of them could not store its writes.
const storageFullRetryDelay = 5 * time.Second

var errStorageFull = &CloseError{Code: CloseTryAgainLater, Reason: "storage full: only reads and deletes are accepted"}

// migrationPut is a key and a value that a migration, writeAsMigration or the OnClose before a resume has put on full storage.
type migrationPut struct{ key, value string }

// checkSpace fails a turn whose commit the store would refuse, together with all later commits of the room.
//
// An object cannot be read, or a key of it deleted, before it is migrated. A store therefore accepts the writes
// of migrations from a budget, which only events with a waiting client use. The others can be postponed.
// A session cannot resume before its previous socket's OnClose has committed, so those writes use the budget too.
func (r *room) checkSpace(event *app.Event) error {
	if !event.IsStorageFull {
		return nil
	}
	writes := r.cache.AppendWrites(nil)
	if !app.NeedsSpace(writes) {
		return nil
	}
	handlerWrites := slices.DeleteFunc(writes, func(write protocol.Write) bool {
		return write.Kind == protocol.WritePut && r.turn.migrationPuts[migrationPut{string(write.Key), string(write.Value)}]
	})
	if !event.AcceptsMigrations || !hasWaitingClient(event) || app.NeedsSpace(handlerWrites) {
		return errStorageFull
	}
	r.cache.Delete(app.MigrationMarkerKey)
	return nil
}

// recordPut remembers the puts that checkSpace exempts.
func (t *turn) recordPut(key, value string) {
	if t.migrationPuts != nil && (t.migrationDepth > 0 || t.exemptWriteDepth > 0 || t.isClosingPreviousSocket) {
		t.migrationPuts[migrationPut{key, value}] = true
	}
}

// refuseOrPostponeEvent ends an event that cannot run for now. A client can repeat its event,
// so it gets refusal. The runtime's own events stay stored, and an alarm runs again after delay.
func (r *room) refuseOrPostponeEvent(event *app.Event, effects *app.Effects, refusal *CloseError, delay time.Duration) error {
	switch event.Kind {
	case app.EventAlarm:
		postponeTimers(event, effects, delay)
		return nil
	case app.EventTaskResult:
		r.postponeTaskResult(event)
		return nil
	case app.EventTaskOutput:
		event.TaskResult.(*emittedOutput).recordOutcome(refusal)
		return nil
	case app.EventMessage:
		return nil // Without a result, the host repeats it.
	default:
		return r.runTransaction(event, effects, func() error {
			r.consumeEvent(event, refusal)
			r.deferCloseHandlers()
			return nil
		})
	}
}
