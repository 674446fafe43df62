package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
)

// This file finds the stale objects that a transaction needs. migration_turn.go then migrates each in a turn of its own.
//
// The call that needs a stale object normally returns an error, and the event restarts. That repeats the handler's work and
// the New of its objects, so a room has one budget for all restarts. Beyond it, the call migrates the object inline,
// within the handler's transaction. That commits if all of it succeeds, and otherwise each migration gets its own turn.
//
// Invariant: beyond the budget, an event restarts only if its transaction fails, would time out or needs space,
// or if it needs an object whose migration has failed before.
//
// For example, 100 frames each need another child, and New takes 300 ms. The first frame restarts, which exhausts
// the budget. Each of the others commits together with its child's migration.
const (
	// maxSchemaRaiseSize is the size of a turn up to which it raises the schema of objects that have no Migrate.
	maxSchemaRaiseSize = MaxTurnSize / 16
	// restartBudget is the limit of room.restartCost. A restart costs minRestartCost, and the duration of the next run.
	restartBudget  = 10 * time.Millisecond
	minRestartCost = restartBudget / 16
)

// migrationNeeds is the part of a turn that records the objects that it cannot use yet.
type migrationNeeds struct {
	// prefixes has the stale objects, in the order of their use, and firstPath is the path of the first.
	prefixes  []string
	firstPath string
	// startTime is when the transaction began if isTurnTimed, and otherwise when it had its first need.
	startTime env.Instant
	// hasInlineMigration says that prefixes begins with an object that was migrated inline.
	hasInlineMigration bool
	// inlineStartTime is when the latest inline migration began, and inlineDuration is the sum of those that have ended.
	inlineStartTime env.Instant
	inlineDuration  time.Duration
	// maxStepDuration is the longest time between the beginnings of two consecutive inline migrations.
	maxStepDuration time.Duration
	// hasReportedUnloadable says that the host has an [app.NeedUnloadable] for this transaction.
	hasReportedUnloadable bool
}

// checkMigratable fails the turn if the object o, which is not loaded yet, is stale and cannot be migrated within it.
func (o *objectState) checkMigratable() error {
	r, t := o.room, &o.room.turn
	switch {
	case o.record.hasSchema(r.definition.Schema), t.revert.isActive:
	case o.needsOnlySchemaRaise() && t.size < maxSchemaRaiseSize:
	case t.migrationDepth > 0:
		// Another Migrate uses the object, so this migration is a part of that one.
	case slices.ContainsFunc(t.getPendingMigrations(), func(prefix string) bool { return strings.HasPrefix(o.prefix, prefix) }):
		// The object is the one that this turn migrates, or cannot be migrated before one that waits.
	default:
		return o.recordNeed()
	}
	return nil
}

func (o *objectState) needsOnlySchemaRaise() bool {
	return !o.definition.hasMigration() && !o.record.conversion.isUnfinished() && o.record.schema < o.room.definition.Schema
}

// recordNeed returns nil if the stale object is migrated inline. Its errors are no blockedError, because application
// code may keep one, and return it from a turn that needs no migration.
func (o *objectState) recordNeed() error {
	r, needs := o.room, &o.room.turn.needs
	failure, hasFailed := r.findMigrationFailure(r.turn.event, o.prefix)
	if len(needs.prefixes) == 0 {
		needs.firstPath = o.path
		if !r.isTurnTimed(r.turn.event) {
			needs.startTime = r.config.ReadClock()
		}
	}
	if !hasFailed || len(needs.prefixes) == 0 {
		needs.prefixes = append(needs.prefixes, o.prefix)
	}
	switch {
	case hasFailed:
		r.reportUnloadable()
		return r.failTurn(errors.New(failure.Cause))
	case r.admitInlineMigration(o.prefix):
		r.reportNeed(app.MigrationNeed{Kind: app.NeedInline, Object: o.prefix})
		return nil
	default:
		r.reportNeed(app.MigrationNeed{Kind: app.NeedStale, Object: o.prefix})
		return r.failTurn(fmt.Errorf("roomd: object %q must be migrated first, so this turn is rolled back and runs again", o.path))
	}
}

// admitInlineMigration reports whether the stale object at prefix is migrated within the running transaction.
func (r *room) admitInlineMigration(prefix string) bool {
	needs, plan := &r.turn.needs, getMigrationPlan(r.turn.event)
	if r.turn.isSpeculative || len(plan.Pending) > 0 {
		return false
	}
	now := r.config.ReadClock()
	stepDuration := now.Sub(needs.inlineStartTime)
	needs.inlineStartTime = now
	switch {
	case plan.LacksSpace: // No other transaction can commit.
		needs.hasInlineMigration = true
	case r.findLatestFailure(r.turn.event, prefix).RetryTime != 0: // It may have failed only together with a handler.
		return false
	case needs.hasInlineMigration:
		// A rollback repeats all of the turn's work, so only a timeout is worse.
		needs.maxStepDuration = max(needs.maxStepDuration, stepDuration)
		timeout := r.turn.event.TurnTimeout
		return timeout == 0 || now.Sub(needs.startTime)+needs.maxStepDuration < timeout
	case r.turn.event.Migrations == nil:
		needs.hasInlineMigration = r.restartCost >= restartBudget
	default:
		// Migrations that take longer than a restart gain little, and would run twice if the turn were rolled back.
		runDuration := now.Sub(needs.startTime)
		needs.hasInlineMigration = r.restartCost+runDuration >= restartBudget && runDuration >= plan.LastMigrationDuration
	}
	return needs.hasInlineMigration
}

// recordInlineDuration follows the migration of o.
func (o *objectState) recordInlineDuration() {
	if needs := &o.room.turn.needs; needs.hasInlineMigration && needs.prefixes[len(needs.prefixes)-1] == o.prefix {
		needs.inlineDuration += o.room.config.ReadClock().Sub(needs.inlineStartTime)
	}
}

// resolveNeeds returns the result of a transaction that needed a stale object, and whose handlers ended with err.
// On full storage, it commits only if its handlers have deleted whatever the migrations wrote.
func (r *room) resolveNeeds(err error) error {
	needs, event := &r.turn.needs, r.turn.event
	switch {
	case !needs.hasInlineMigration:
	case err == nil && (!event.IsStorageFull || !app.NeedsSpace(r.cache.AppendWrites(nil))):
		return nil
	case event.IsStorageFull && getMigrationPlan(event).LacksSpace:
		return errStorageFull
	}
	return &blockedError{
		prefix: needs.prefixes[0], laterPrefixes: needs.prefixes[1:], path: needs.firstPath, reason: blockedByStaleObject,
		runDuration: r.config.ReadClock().Sub(needs.startTime), inlineDuration: needs.inlineDuration,
	}
}

// reportNeed lets the host know a need before application code can hang or exit because of it.
// An interruption of a migration's turn is always that migration's failure.
func (r *room) reportNeed(need app.MigrationNeed) {
	if r.config.OnMigrationNeed != nil && len(r.turn.getPendingMigrations()) == 0 {
		r.config.OnMigrationNeed(need)
	}
}

// reportUnloadable keeps the turn's event if its handler is interrupted. A client can repeat its event itself.
func (r *room) reportUnloadable() {
	if needs := &r.turn.needs; !needs.hasReportedUnloadable && !hasWaitingClient(r.turn.event) {
		needs.hasReportedUnloadable = true
		r.reportNeed(app.MigrationNeed{Kind: app.NeedUnloadable})
	}
}

// getPendingMigrations returns [app.MigrationPlan.Pending], which is empty except in the turn of a migration.
func (t *turn) getPendingMigrations() []string { return getMigrationPlan(t.event).Pending }
