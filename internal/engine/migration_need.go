package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// This file finds the stale objects that a transaction needs. migration_turn.go then migrates each in a turn of its own.
//
// Invariant: a transaction that needs a stale object is rolled back, whatever its handlers do, except as mayCommitDryRun says.
//
// The call that needs the object normally returns an error. That finds one object per restart, so a handler that visits
// n children would run n times, and so would the New of its object. Once restarts are costly, the call therefore makes
// a dry run instead: it migrates the object within the transaction, and the handler continues to the next one.
// For example, a request that visits 10,000 children gets an error in 16 runs, finds all others in one, and commits in the next.
const (
	// maxSchemaRaiseSize is the size of a turn up to which it raises the schema of objects that have no Migrate.
	maxSchemaRaiseSize = MaxTurnSize / 16
	// Restarts are costly after maxCheapRestarts, or if one takes maxCheapRestartDuration to reach a stale object.
	maxCheapRestarts        = 16
	maxCheapRestartDuration = 10 * time.Millisecond
	// maxDryRunDuration keeps migrations that are slow only together from exceeding the turn timeout.
	maxDryRunDuration = time.Second
)

// migrationNeeds is the part of a turn that records the objects that it cannot use yet.
type migrationNeeds struct {
	// prefixes has the stale objects, in the order of their use, and firstPath is the path of the first.
	prefixes  []string
	firstPath string
	// startTime is when the transaction began, if its event has a plan.
	startTime env.Instant
	// dryRunStartTime is valid if hasDryRun is set.
	dryRunStartTime env.Instant
	hasDryRun       bool
	// hasReportedUnloadable says that the host has an [app.NeedUnloadable] for this transaction.
	hasReportedUnloadable bool
}

// checkMigratable fails the turn if the object o, which is not loaded yet, is stale and cannot be migrated within it.
func (o *objectState) checkMigratable() error {
	r, t := o.room, &o.room.turn
	switch {
	case o.record.schema == r.definition.Schema:
	case o.definition.Migrate == nil && o.record.schema < r.definition.Schema && t.size < maxSchemaRaiseSize:
	case t.migrationDepth > 0:
		// Another Migrate uses the object, so this migration is a part of that one.
	case slices.ContainsFunc(t.getPendingMigrations(), func(prefix string) bool { return strings.HasPrefix(o.prefix, prefix) }):
		// The object is the one that this turn migrates, or cannot be migrated before one that waits.
	default:
		return o.recordNeed()
	}
	return nil
}

// recordNeed returns nil if the stale object gets a dry run. Its errors are no blockedError, because application
// code may keep one, and return it from a turn that needs no migration.
func (o *objectState) recordNeed() error {
	r, needs := o.room, &o.room.turn.needs
	failure, hasFailed := r.findMigrationFailure(r.turn.event, o.prefix)
	if len(needs.prefixes) == 0 {
		needs.firstPath = o.path
	}
	if !hasFailed || len(needs.prefixes) == 0 {
		needs.prefixes = append(needs.prefixes, o.prefix)
	}
	switch {
	case hasFailed:
		r.reportUnloadable()
		return r.failTurn(errors.New(failure.Cause))
	case r.admitDryRun():
		r.reportNeed(app.MigrationNeed{Kind: app.NeedInDryRun, Object: o.prefix})
		return nil
	default:
		r.reportNeed(app.MigrationNeed{Kind: app.NeedStale, Object: o.prefix})
		return r.failTurn(fmt.Errorf("roomd: object %q must be migrated first, so this turn is rolled back and runs again", o.path))
	}
}

// findRoutedStaleChild returns an unloaded state for the child at prefix if it is stale and on the path of the turn's open, or nil.
//
// OnChildOpen usually calls EnsureChild and ignores the handle. Without an error it completes, so the rollback can keep
// the instances. Otherwise the first open of each stale child would repeat the New of its ancestors.
func (o *objectState) findRoutedStaleChild(prefix string) *objectState {
	r, needs := o.room, &o.room.turn.needs
	if !isInput(r.turn.event, protocol.EventOpen) || needs.hasDryRun || !slices.Equal(needs.prefixes, []string{prefix}) ||
		!strings.HasPrefix(r.turn.event.Input.Request.Path+"/", needs.firstPath+"/") {
		return nil
	}
	child := &objectState{room: r, prefix: prefix, path: needs.firstPath, parent: o, isUnloaded: true}
	r.readRecord(prefix+objectRecordInfix, &child.record)
	child.definition = r.definition.childTypes[child.record.typeName]
	return child
}

// admitDryRun reports whether the next stale object gets a dry run. The first one starts their time limit.
func (r *room) admitDryRun() bool {
	needs, plan := &r.turn.needs, r.turn.event.Migrations
	if plan == nil || len(plan.Pending) > 0 {
		return false
	}
	now := r.config.ReadClock()
	if needs.hasDryRun {
		return now.Sub(needs.dryRunStartTime) < maxDryRunDuration
	}
	restartDuration := now.Sub(needs.startTime)
	isRestartCostly := plan.RestartCount >= maxCheapRestarts || restartDuration >= maxCheapRestartDuration
	// A dry run repeats each migration, so it gains nothing if those take longer than a restart.
	needs.hasDryRun = plan.LacksSpace || isRestartCostly && restartDuration >= plan.LastMigrationDuration
	needs.dryRunStartTime = now
	return needs.hasDryRun
}

// resolveNeeds returns the result of a transaction that needed a stale object, and whose handlers ended with err.
func (r *room) resolveNeeds(err error) error {
	t := &r.turn
	if !t.needs.hasDryRun || !t.event.Migrations.LacksSpace || !t.event.IsStorageFull {
		return &blockedError{prefix: t.needs.prefixes[0], laterPrefixes: t.needs.prefixes[1:], path: t.needs.firstPath, reason: blockedByStaleObject}
	}
	if err == nil && r.mayCommitDryRun() {
		return nil
	}
	return errStorageFull
}

// mayCommitDryRun applies if full storage has refused a migration's own turn. Deleting must still free space,
// so the transaction commits if its handlers have deleted whatever the migrations wrote.
func (r *room) mayCommitDryRun() bool { return !app.NeedsSpace(r.cache.AppendWrites(nil)) }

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
