package engine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// Each migration runs in a turn of its own. For an event, an object is in one of three states:
//
//	current  Its record has the build's schema. Handlers can use it.
//	stale    A handler that needs it is rolled back. The event's next turn migrates it, and then the event runs again.
//	failed   That turn was rolled back. The event is refused if it has a client, and otherwise stays stored.
//
// Invariant: a transaction that has both a migration and the handlers of an event consumes that event only if it commits.
// So whatever fails an event, or exceeds MaxTurnSize, is itself at fault, and no event is consumed for a migration.
// migration_need.go says when a transaction has both.
//
// For example, a request deletes a parent whose stale children a and b have a socket each:
//
//  1. Delete needs a for its OnClose. The turn is rolled back, and its [app.MigrationPlan] has a.
//  2. The migration of a commits.
//  3. The request runs again, and is rolled back for b.
//  4. The migration of b times out. The host repeats the turn with [app.Event.Failure], which marks b as failed.
//  5. The request runs again, needs b, and gets status 500. Both sockets stay open.

// migrationRetryDelay is how long events without a client wait after a failed migration.
const migrationRetryDelay = time.Minute

// migrationOutcome is what the turn of a migration has done, if it commits.
type migrationOutcome uint8

const (
	committedMigrate migrationOutcome = iota
	// committedEarlierStep leaves the object stale and pending, so the next turn runs its next step.
	committedEarlierStep
	committedLastStep
)

// getMigrationPlan returns a copy of the event's plan, which shares its slice and map.
func getMigrationPlan(event *app.Event) app.MigrationPlan {
	if event.Migrations == nil {
		return app.MigrationPlan{}
	}
	return *event.Migrations
}

func repeatWithPlan(effects *app.Effects, plan app.MigrationPlan) {
	effects.Migrations, effects.Repeat = &plan, true
}

// runMigrationTurn migrates the last pending object of the event's plan. It consumes the event only on full storage.
func (r *room) runMigrationTurn(event *app.Event, effects *app.Effects) {
	plan := getMigrationPlan(event)
	prefix := plan.Pending[len(plan.Pending)-1]
	startTime := r.config.ReadClock()
	var outcome migrationOutcome
	err := r.runTransaction(event, effects, func() (err error) {
		if event.Failure != nil {
			return fmt.Errorf("roomd: migrate object %q: %w", r.readObjectPath(prefix), event.Failure)
		}
		outcome, err = r.migrateObject(prefix)
		return err
	})
	if event.Failure != nil {
		plan.TotalDuration += event.TurnTimeout
	} else {
		plan.LastMigrationDuration = r.config.ReadClock().Sub(startTime)
		plan.TotalDuration += plan.LastMigrationDuration
	}
	err = r.applyMigrationFailures(event, err)
	switch blocked := findBlockedError(err); {
	case r.loadError != nil:
		return
	case err == nil:
		plan.HasProgress = true
		if outcome != committedEarlierStep {
			plan.Pending = plan.Pending[:len(plan.Pending)-1]
		}
		if outcome == committedMigrate {
			limitEventDuration(&plan)
		} else {
			plan.TotalDuration, effects.HasConversionStep = 0, true // Gateways restart their deadlines too.
		}
	case errors.Is(err, errStorageFull) && !plan.LacksSpace:
		plan.Pending, plan.LacksSpace = nil, true
	case errors.Is(err, errStorageFull):
		r.consumeFailedEvent(event, effects, err)
		return
	case blocked != nil && blocked.reason == blockedByStaleObject:
		plan.Pending = append(slices.Clip(plan.Pending), blocked.prefix)
	default:
		plan.Pending = nil // The event's next turn finds those that it still needs.
		r.recordMigrationFailure(event, &plan, prefix, err, effects)
	}
	repeatWithPlan(effects, plan)
}

func (r *room) recordMigrationFailure(event *app.Event, plan *app.MigrationPlan, prefix string, cause error, effects *app.Effects) {
	r.logFailure(cause, effects)
	plan.Failures = maps.Collect(maps.All(plan.Failures))
	plan.Failures[prefix] = app.MigrationFailure{
		Cause: fmt.Sprint(cause), RetryTime: r.turn.getMigrationRetryTime(), IsInterruption: event.Failure != nil,
	}
}

// migrateObject stores the close events that the migration causes, so that each gets a turn of its own.
// If their tags and attachments do not fit in this turn, their handlers run as a part of the migration.
func (r *room) migrateObject(prefix string) (outcome migrationOutcome, err error) {
	object, err := r.loadObject(prefix)
	switch {
	case errors.Is(err, ErrNotFound):
	case err != nil:
		return outcome, err
	case !object.record.hasSchema(r.definition.Schema):
		object.unloadSubtree()
		r.deferCloseHandlers()
		return committedEarlierStep, nil
	case object.definition.MigrateStep != nil && r.turn.requiredSchema != 0:
		outcome = committedLastStep
	}
	if r.turn.size+r.measureQueuedCloses() > MaxTurnSize {
		return outcome, r.runCloseHandlers()
	}
	r.deferCloseHandlers()
	return outcome, nil
}

func (r *room) readObjectPath(prefix string) string {
	var record objectRecord
	if prefix == rootPrefix || !r.readRecord(prefix+objectRecordInfix, &record) {
		return ""
	}
	return strings.TrimPrefix(r.readObjectPath(record.parentPrefix)+"/"+record.name, "/")
}

// planMigrations follows a turn that was rolled back for the stale objects of blocked.
func (r *room) planMigrations(event *app.Event, effects *app.Effects, blocked *blockedError) {
	plan := getMigrationPlan(event)
	r.restartCost += minRestartCost
	plan.TotalDuration += blocked.runDuration
	plan.LastRunDuration = blocked.runDuration - blocked.inlineDuration
	plan.Pending = append([]string{blocked.prefix}, blocked.laterPrefixes...)
	slices.Reverse(plan.Pending)
	limitEventDuration(&plan)
	repeatWithPlan(effects, plan)
}

// planMigrationsAfterInterruption follows a turn that timed out or ended its process. It reports whether that turn
// needed stale objects. Its handlers may then be without fault, so the event runs again after the migrations.
//
// If the turn ended during or after an inline migration, that one counts as failed for this event, because a
// second timeout would stall the room for too long. It has a turn of its own in every later attempt.
func (r *room) planMigrationsAfterInterruption(event *app.Event, effects *app.Effects) bool {
	plan := getMigrationPlan(event)
	plan.Pending = nil
	needs := listNeededObjects(event)
	for _, need := range slices.Backward(needs) {
		if need.Kind != app.NeedUnloadable {
			plan.Pending = append(plan.Pending, need.Object)
		}
	}
	if len(plan.Pending) == 0 {
		return false
	}
	if last := needs[len(needs)-1]; last.Kind == app.NeedInline {
		cause := r.runTransaction(event, effects, func() error {
			return fmt.Errorf("roomd: during or after the inline migration of object %q: %w", r.readObjectPath(last.Object), event.Failure)
		})
		if r.loadError != nil {
			return true
		}
		plan.Pending = slices.DeleteFunc(plan.Pending, func(prefix string) bool { return prefix == last.Object })
		r.recordMigrationFailure(event, &plan, last.Object, cause, effects)
	}
	r.restartCost += restartBudget
	plan.TotalDuration += event.TurnTimeout
	repeatWithPlan(effects, plan)
	return true
}

// rememberMigrationFailures lets later events know the failures of plan. The plan is their
// source, because the instance in which a migration timed out or ended its process is gone.
func (r *room) rememberMigrationFailures(plan *app.MigrationPlan) {
	if r.migrationFailures == nil {
		r.migrationFailures = map[string]app.MigrationFailure{}
	}
	maps.Copy(r.migrationFailures, plan.Failures)
}

// findMigrationFailure reports whether the object at prefix is in the state failed for event. Each event of a client tries
// the migration itself. The others share one attempt per migrationRetryDelay, or each stored close would repeat it.
func (r *room) findMigrationFailure(event *app.Event, prefix string) (failure app.MigrationFailure, found bool) {
	if failure, found = getMigrationPlan(event).Failures[prefix]; found || hasWaitingClient(event) {
		return failure, found
	}
	failure = r.findLatestFailure(event, prefix)
	// A RetryTime beyond the delay is from a clock that was ahead.
	return failure, failure.RetryTime > r.turn.getUnixMilli() && failure.RetryTime <= r.turn.getMigrationRetryTime()
}

// findLatestFailure returns the zero value if no migration of the object at prefix has failed in this activation.
func (r *room) findLatestFailure(event *app.Event, prefix string) app.MigrationFailure {
	if failure, found := r.migrationFailures[prefix]; found {
		return failure
	}
	return event.InterruptedMigrations[prefix]
}

// applyMigrationFailures replaces err if its turn was rolled back for a stale object whose migration has already failed.
func (r *room) applyMigrationFailures(event *app.Event, err error) error {
	if blocked := findBlockedError(err); blocked != nil && blocked.reason == blockedByStaleObject {
		if failure, found := r.findMigrationFailure(event, blocked.prefix); found {
			return &blockedError{prefix: blocked.prefix, path: blocked.path, reason: blockedByFailedMigration, detail: failure.Cause}
		}
	}
	return err
}

// isBlockedByMigration reports whether an object that cannot be loaded, and not the handler, may have made event fail with cause.
func isBlockedByMigration(event *app.Event, cause error) bool {
	// A handler may have timed out or ended its process because of the error that it got for such an object.
	return findBlockedError(cause) != nil || len(listNeededObjects(event)) > 0
}

// listNeededObjects returns the needs for unusable objects of the turn whose interruption is event.Failure.
func listNeededObjects(event *app.Event) []app.MigrationNeed {
	return slicesx.Filter(app.ListMigrationNeeds(event.Failure), func(need app.MigrationNeed) bool { return need.Kind.IsForMigration() })
}

func (t *turn) getMigrationRetryTime() int64 {
	return t.getUnixMilli() + migrationRetryDelay.Milliseconds()
}
