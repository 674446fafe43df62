package engine

import (
	"errors"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// If New fails for the object that an event is for, no handler has run. A client learns of that, and can repeat its event.
//
// Invariant: a stored event is never discarded because of such a failure. It is postponed, as for a failed migration.
//
// For example, a socket closes during a deploy whose New panics. Its OnClose runs within a minute of the rollback.

// constructionError is the failure of the New function of an event's object.
type constructionError struct{ error }

func (e constructionError) Unwrap() error { return e.error }

func isConstructionError(err error) bool {
	_, found := errors.AsType[constructionError](err)
	return found
}

// mustKeepEvent reports whether event has failed with cause through no fault of its handler.
func mustKeepEvent(event *app.Event, cause error) bool {
	return isBlockedByMigration(event, cause) || isConstructionError(cause)
}

// getConstructionKey returns the key of the object's New in [app.MigrationPlan.Failures]. No object has it as its prefix.
func getConstructionKey(prefix string) string { return "\x00" + prefix }

// constructForEvent gives the object an instance, before one of its handlers is called.
func (o *objectState) constructForEvent() error {
	r, t := o.room, &o.room.turn
	isStoredEvent := !hasWaitingClient(t.event) && !t.event.Kind.IsConstruction() && t.constructionDepth == 0
	if isStoredEvent {
		// Stored events share one interruption per migrationRetryDelay, or each would stall the room for a timeout.
		if failure, found := r.findMigrationFailure(t.event, getConstructionKey(o.prefix)); found {
			return r.failTurn(constructionError{errors.New(failure.Cause)})
		}
		r.reportNeed(app.MigrationNeed{Kind: app.NeedConstruction, Object: o.prefix})
	}
	if err := callAndRecover(o.ensureHandler); err != nil {
		t.failure = constructionError{t.joinFailure(err)}
		return t.failure
	}
	if isStoredEvent {
		r.reportNeed(app.MigrationNeed{Kind: app.NeedHandler})
	}
	return nil
}

// planAfterInterruptedConstruction follows a turn that timed out or ended its process. It reports whether
// that was within constructForEvent. The event then runs again, and gets the failure without a call of New.
func (r *room) planAfterInterruptedConstruction(event *app.Event, effects *app.Effects) bool {
	needs := slicesx.Filter(app.ListMigrationNeeds(event.Failure), func(need app.MigrationNeed) bool { return !need.Kind.IsForMigration() })
	if len(needs) == 0 || needs[len(needs)-1].Kind != app.NeedConstruction {
		return false
	}
	prefix, plan := needs[len(needs)-1].Object, getMigrationPlan(event)
	cause := r.runTransaction(event, effects, func() error {
		return fmt.Errorf("roomd: construct object %q: %w", r.readObjectPath(prefix), event.Failure)
	})
	if r.loadError == nil {
		r.recordMigrationFailure(event, &plan, getConstructionKey(prefix), cause, effects)
		repeatWithPlan(effects, plan)
	}
	return true
}
