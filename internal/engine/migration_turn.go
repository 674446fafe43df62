package engine

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

// Each migration runs in a turn of its own. For an event, an object is in one of three states:
//
//	current  Its record has the build's schema. Handlers can use it.
//	stale    A handler that needs it is rolled back. The event's next turn migrates it, and then the event runs again.
//	failed   That turn was rolled back. The event is refused if it has a client, and otherwise stays stored.
//
// Invariant: a transaction runs either one migration, with the functions that it causes, or the handlers of an event.
// So whatever fails, times out or exceeds MaxTurnSize is itself at fault, and no event is consumed for a migration.
//
// For example, a request deletes a parent whose stale children a and b have a socket each:
//
//  1. Delete needs a for its OnClose. The turn is rolled back, and its [app.MigrationPlan] has a.
//  2. The migration of a commits.
//  3. The request runs again, and is rolled back for b.
//  4. The migration of b times out. The host repeats the turn with [app.Event.Failure], which marks b as failed.
//  5. The request runs again, needs b, and gets status 500. Both sockets stay open.
const (
	// migrationRetryDelay is how long events without a client wait after a failed migration.
	migrationRetryDelay = time.Minute
	// loadsPerExtraMigration is how many loads of objects a rolled back turn wastes for each extra migration of planMigration.
	loadsPerExtraMigration = 16
	// maxFailuresForExtraMigrations is the number of an event's failed migrations from which it gets no extra ones.
	maxFailuresForExtraMigrations = 4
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
	err := r.runTransaction(event, effects, func() error {
		if event.Failure != nil {
			return fmt.Errorf("roomd: migrate object %q: %w", r.readObjectPath(prefix), event.Failure)
		}
		r.turn.pendingMigrations = plan.Pending
		return r.migrateObject(prefix)
	})
	err = r.applyMigrationFailures(event, err)
	switch blocked := findBlockedError(err); {
	case r.loadError != nil:
		return
	case err == nil:
		plan.Pending = plan.Pending[:len(plan.Pending)-1]
	case errors.Is(err, errStorageFull):
		r.consumeFailedEvent(event, effects, err)
		return
	case blocked != nil && blocked.reason == blockedByStaleObject:
		plan.Pending = append(slices.Clip(plan.Pending), blocked.prefix)
	default:
		r.logFailure(err, effects)
		plan.Pending = nil // The event's next turn finds those that it still needs.
		plan.Failures = maps.Collect(maps.All(plan.Failures))
		plan.Failures[prefix] = app.MigrationFailure{Cause: fmt.Sprint(err), RetryTime: r.turn.getMigrationRetryTime()}
	}
	repeatWithPlan(effects, plan)
}

// migrateObject stores the close events that the migration causes, so that each gets a turn of its own.
// If their tags and attachments do not fit in this turn, their handlers run as a part of the migration.
func (r *room) migrateObject(prefix string) error {
	if _, err := r.loadObject(prefix); err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if r.turn.size+r.measureQueuedCloses() > MaxTurnSize {
		return r.runCloseHandlers()
	}
	r.deferCloseHandlers()
	return nil
}

func (r *room) readObjectPath(prefix string) string {
	var record objectRecord
	if prefix == rootPrefix || !r.readRecord(prefix+objectRecordInfix, &record) {
		return ""
	}
	return strings.TrimPrefix(r.readObjectPath(record.parentPrefix)+"/"+record.name, "/")
}

// planMigration follows a turn that was rolled back for blocked. It reports whether the event runs again, with a new plan.
func (r *room) planMigration(event *app.Event, effects *app.Effects, blocked *blockedError) bool {
	plan := getMigrationPlan(event)
	switch {
	case blocked.reason == blockedByStaleObject:
		plan.RestartCount++
		plan.Pending = append(r.findExtraMigrations(event, effects, &plan, blocked.loadCount), blocked.prefix)
	case blocked.reason == blockedByMissingType && mustRecordMissingType(event):
		plan.HasMissingType = true
	default:
		return false
	}
	repeatWithPlan(effects, plan)
	return true
}

// findExtraMigrations returns a stack of stale objects to migrate before the event runs again, and advances plan.SearchKey.
//
// Handlers that need n stale objects would otherwise run n times, and load n²/2 objects. So each restart also pays for a part of
// one pass over the room's objects, in proportion to the loadCount that it wasted. The cost of all restarts is thus linear in the
// room's objects, whatever the order of their use. An event that needs only a few objects migrates no others.
func (r *room) findExtraMigrations(event *app.Event, effects *app.Effects, plan *app.MigrationPlan, loadCount int) (prefixes []string) {
	visitCount := min(loadCount, 1<<min(plan.RestartCount, 30)) / loadsPerExtraMigration
	if visitCount == 0 || len(plan.Failures) >= maxFailuresForExtraMigrations {
		return nil
	}
	// If this fails, the event migrates only what it needs.
	_ = r.runTransaction(event, effects, func() error {
		for range visitCount {
			prefix, record, found := r.findNextObject(max(plan.SearchKey, rootPrefix+descendantInfix))
			if !found {
				break
			}
			plan.SearchKey = prefix + descendantInfix
			_, hasFailed := r.findMigrationFailure(event, prefix)
			if hasFailed || r.definition.childTypes[record.typeName] == nil {
				plan.SearchKey = getPrefixEnd(plan.SearchKey) // Its descendants cannot be loaded either.
			} else if record.schema != r.definition.Schema {
				prefixes = append(prefixes, prefix)
			}
		}
		return nil
	})
	slices.Reverse(prefixes) // A parent is migrated before its children.
	return prefixes
}

// findNextObject returns the first object from startKey, which is the start or the end of the range of an object's descendants.
// It relies on the layout: those are the last keys of an object, and its record is the first.
func (r *room) findNextObject(startKey string) (prefix string, record objectRecord, found bool) {
	for key, value := range r.cache.Ascend(startKey, getPrefixEnd(rootPrefix)) {
		r.decodeRecord(value, &record)
		return strings.Clone(strings.TrimSuffix(key, objectRecordInfix)), record, true
	}
	return "", record, false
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
	failure = r.migrationFailures[prefix]
	// A RetryTime beyond the delay is from a clock that was ahead.
	return failure, failure.RetryTime > r.turn.getUnixMilli() && failure.RetryTime <= r.turn.getMigrationRetryTime()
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

// mustRecordMissingType reports whether a timeout of the event's handler would consume an event that nobody can repeat.
func mustRecordMissingType(event *app.Event) bool {
	return !hasWaitingClient(event) && !getMigrationPlan(event).HasMissingType
}

// isBlockedByMigration reports whether an object that cannot be loaded, and not the handler, may have made event fail with cause.
func isBlockedByMigration(event *app.Event, cause error) bool {
	// A handler may have timed out or ended its process because of the error that it got for a missing type.
	return findBlockedError(cause) != nil || event.Failure != nil && getMigrationPlan(event).HasMissingType
}

func (t *turn) getMigrationRetryTime() int64 {
	return t.getUnixMilli() + migrationRetryDelay.Milliseconds()
}
