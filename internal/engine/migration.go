package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

// An object is migrated within the first turn that loads it, so a failed migration rolls that turn
// back. It must then cost nothing but time, because the next deploy can correct it or roll it back:
//
//   - The room's schema rises only in a turn that commits an object under the new one.
//   - A client is told of the failure and can repeat its event. Nobody can repeat a close, an alarm or
//     the result of a task, so those stay stored, and are tried again after migrationRetryDelay.
//   - A close handler that needs a child does not fail the event that closed its socket. See dispatchInTransaction.
//
// The handlers of a turn share one MaxTurnSize, and each Migrate has another, which includes the functions that it causes
// to run. So has the close handler of each socket that a Migrate closed. Whichever exceeds its own limit has failed.
// If only their sum does, see migrationSizeError.
const migrationRetryDelay = time.Minute

var errMigrationInterrupted = errors.New("an earlier attempt at this turn timed out or ended its process after it began a migration of this type")

// migration identifies the migration of the object at path within one transaction.
type migration struct {
	path     string
	prefix   string
	isRoot   bool
	typeName string
	// closeScope has the close events that the turn must omit to avoid the migration.
	closeScope closeScope
}

// migrationError is the failure of a turn in which an object could not be migrated.
type migrationError struct {
	migration
	cause error
	// isRejected says that the migration did not begin, so it has changed nothing.
	isRejected bool
	// origin, unless nil, is the migration that the events of closeScope needed. It differs if Migrate called Delete.
	origin *migration
}

func (e *migrationError) getOrigin() *migration { return cmp.Or(e.origin, &e.migration) }

func (e *migrationError) Error() string {
	return fmt.Sprintf("roomd: migrate object %q: %v", e.path, e.cause)
}

func (e *migrationError) Unwrap() error { return e.cause }

// migrateSchema fails the turn unless the object has the current schema afterwards.
func (o *objectState) migrateSchema() error {
	r, t := o.room, &o.room.turn
	if o.record.schema == r.definition.Schema {
		return nil
	}
	if o.parent == nil { // Every handler needs the root, so its failure is not due to the close event that loads it.
		outerScope := t.closeScope
		defer func() { t.closeScope = outerScope }()
		t.closeScope = closeScope{}
	}
	m := o.newMigration()
	if t.migrationDepth == 0 {
		t.migrations = append(t.migrations, m)
	}
	return r.runForMigration(m, false, o.runMigration)
}

func (o *objectState) newMigration() *migration {
	return &migration{path: o.path, prefix: o.prefix, isRoot: o.parent == nil, typeName: o.record.typeName, closeScope: o.room.turn.closeScope}
}

// runForMigration runs call with a size limit of its own, and makes its failure a failure of m. The call is either
// the migration itself or the close handler of a socket that it closed, which runs after Migrate has returned.
func (r *room) runForMigration(m *migration, isCloseHandler bool, call func() error) error {
	t := &r.turn
	if t.outermostMigration == nil {
		t.outermostMigration = m
		defer func() { t.outermostMigration = nil }()
	}
	initialSize, outerExemptSize := t.size, t.exemptSize
	t.exemptSize = initialSize
	earlierRejection := t.rejection
	if err := r.callOrFailTurn(call, func(cause error) error {
		if t.rejection != earlierRejection {
			t.applyRejection() // The call may have failed only because its Delete continued after the rejection.
		}
		return t.recordMigrationFailure(m, isCloseHandler, cause)
	}); err != nil {
		return err
	}
	if t.exemptSize = outerExemptSize; t.migrationDepth == 0 {
		t.exemptSize += t.size - initialSize
	}
	return r.failTurn(t.checkCommitSize())
}

// recordMigrationFailure replaces the turn's failure. No object is loaded after a failure, so an earlier one comes from
// a function that m caused to run: New, OnClose or another Migrate. It is therefore a failure of m too.
func (t *turn) recordMigrationFailure(m *migration, isCloseHandler bool, cause error) error {
	if isMigrationOverflow(t.failure) {
		return t.failure // A close handler has loaded another object, and neither is at fault.
	}
	failure := &migrationError{migration: *m, cause: t.joinFailure(cause)}
	if nested, isNested := errors.AsType[*migrationError](t.failure); isNested {
		failure.closeScope = nested.closeScope // It differs if Migrate called Delete.
		// Migrate has returned before a close handler runs, so a rejection in that handler leaves nothing partly converted.
		failure.isRejected = isCloseHandler && nested.isRejected
		if nested.closeScope != m.closeScope {
			failure.origin = nested.getOrigin()
		}
	}
	t.failure = failure
	return failure
}

// callAndTrackMissingType runs one function of the application. A child of a missing type does not fail the turn, because the
// function may ignore it. If the function then fails, that child counts as the cause, whatever the function returns or panics with.
// The handlers of opens, frames and requests do not need this, because a client can repeat its event.
func (r *room) callAndTrackMissingType(call func() error) (err error) {
	t := &r.turn
	outerMissingType := t.missingType
	t.missingType = nil
	wasWithinSizeLimit := t.checkSize() == nil
	err = errPanicked // until call returns
	defer func() {
		// The function may also have ignored an error that fails the turn.
		if err == nil && t.missingType != nil {
			if err = t.failure; err == nil && wasWithinSizeLimit {
				err = t.checkSize()
			}
		}
		if err != nil && t.missingType != nil && !isCausedByMigration(t.failure) {
			t.failure = t.joinFailure(t.missingType)
		}
		t.missingType = outerMissingType
	}()
	return call()
}

func (o *objectState) runMigration() error {
	r := o.room
	storedSchema := o.record.schema
	if storedSchema > r.definition.Schema {
		return fmt.Errorf("stored schema %d is above the type's Schema %d", storedSchema, r.definition.Schema)
	}
	if r.turn.isSpeculative {
		return errNotOwner
	}
	r.turn.migrationDepth++
	defer func() { r.turn.migrationDepth-- }()
	if r.turn.migrationPuts != nil {
		r.deleteKey(o.prefix + objectRecordInfix) // Full storage accepts the new record as the replacement of a deleted key.
	}
	r.assignSchema(&o.record)
	o.saveRecord()
	if o.definition.Migrate == nil {
		return nil
	}
	if o.parent != nil {
		if err := r.beginChildMigration(o.definition.Name); err != nil {
			return err
		}
	}
	handle := o.newHandle()
	earlierInstanceCount := len(r.turn.migrationInstances)
	if err := r.callAndTrackMissingType(func() error { return o.definition.Migrate(handle, storedSchema) }); err != nil {
		return err
	}
	// The New function of any object may have read this one's partly converted storage.
	for _, object := range r.turn.migrationInstances[earlierInstanceCount:] {
		object.handler = nil
		r.discards.discardInstance(object)
	}
	r.turn.migrationInstances = r.turn.migrationInstances[:earlierInstanceCount]
	return cmp.Or(r.turn.failure, handle.checkHandle(), r.turn.checkSize())
}

// beginChildMigration tells the host that a timeout or a crash of this turn may be due to the child type typeName.
// It fails instead if an earlier attempt at the event ended that way.
func (r *room) beginChildMigration(typeName string) error {
	if slices.Contains(r.turn.failedMigrations, typeName) {
		return errMigrationInterrupted
	}
	if r.config.OnChildMigration != nil {
		r.config.OnChildMigration(typeName)
	}
	return nil
}

// migrationSizeError is the failure of a turn whose handlers and migrations exceed MaxTurnSize only together.
// None of them is at fault, so the event runs again after a smaller turn has committed some of the migrations.
// If the closes that the turn postpones are what does not fit, the event waits as it does after a failed migration.
type migrationSizeError struct {
	// migrations is in the order in which the turn ran them.
	migrations []*migration
}

func (e *migrationSizeError) Error() string {
	return fmt.Sprintf("roomd: the turn exceeds MaxTurnSize together with its %d migrations and its postponed closes", len(e.migrations))
}

// checkCommitSize is like checkSize, and outside Migrate it also checks the sum of all effects.
func (t *turn) checkCommitSize() error {
	if err := t.checkSize(); err != nil || t.migrationDepth > 0 || t.size <= MaxTurnSize {
		return err
	}
	return &migrationSizeError{t.migrations}
}

// commitMigrations repeats the migrations of a transaction that was rolled back, without its event, and stores the
// close events that they cause. A single migration cannot be split any further. If it does not fit together with
// those stored events, their handlers run instead. If it does not fit with those either, the migrations that the
// handlers need commit first. If none of them can, it has failed.
func (r *room) commitMigrations(migrations []*migration, runTransaction transactionRunner) error {
	err := r.commitWithStoredCloses(migrations, runTransaction)
	if len(migrations) > 1 || !isMigrationOverflow(err) {
		return err
	}
	err = runTransaction(func() error {
		r.migrateObjects(migrations)
		return r.runCloseHandlers()
	})
	overflow, isOverflow := errors.AsType[*migrationSizeError](err)
	if !isOverflow {
		return err
	}
	// A descendant cannot be migrated before its ancestor.
	isInSubtree := func(m *migration) bool { return strings.HasPrefix(m.prefix, migrations[0].prefix) }
	if others := slices.DeleteFunc(slices.Clone(overflow.migrations), isInSubtree); len(others) > 0 {
		if err := r.commitAnyMigrations(others, runTransaction); !isCausedByMigration(err) {
			return err
		}
	}
	return &migrationError{migration: *migrations[0], cause: err}
}

// transactionRunner runs body as a transaction of the current event.
type transactionRunner func(body func() error) error

func (r *room) commitWithStoredCloses(migrations []*migration, runTransaction transactionRunner) error {
	return runTransaction(func() error {
		r.migrateObjects(migrations)
		r.deferCloseHandlers()
		r.turn.exemptSize = r.turn.size // No handler has run, so none can be at fault.
		return nil
	})
}

// commitAnyMigrations bisects migrations, which must not be empty, until one part commits with its stored close events.
// It returns a migration's failure only if none of them can commit alone.
func (r *room) commitAnyMigrations(migrations []*migration, runTransaction transactionRunner) error {
	err := r.commitWithStoredCloses(migrations, runTransaction)
	if !isCausedByMigration(err) {
		return err
	}
	if middle := len(migrations) / 2; middle > 0 {
		if err := r.commitAnyMigrations(migrations[:middle], runTransaction); !isCausedByMigration(err) {
			return err
		}
		return r.commitAnyMigrations(migrations[middle:], runTransaction)
	}
	// An ancestor that was migrated within another Migrate is not in migrations. It can commit before its descendant.
	if overflow, isOverflow := errors.AsType[*migrationSizeError](err); isOverflow && len(overflow.migrations) > 1 {
		return r.commitWithStoredCloses(overflow.migrations[:1], runTransaction)
	}
	return err
}

// migrateObjects shows each Migrate the state before the event, in which the event's sockets are still open. One can therefore
// fail here although it succeeded in the event's transaction. It then blocks the same close events as it would have blocked there.
func (r *room) migrateObjects(migrations []*migration) {
	for _, m := range migrations {
		r.turn.closeScope = m.closeScope
		// An earlier migration may have deleted the object. A failed one has failed the turn.
		_, _ = r.loadObject(m.prefix)
	}
}

// assignSchema gives record the current schema, which a host needs once the turn has committed.
func (r *room) assignSchema(record *objectRecord) {
	record.schema = r.definition.Schema
	r.turn.requiredSchema = r.definition.Schema
}

// isRootMigrationFailure reports whether cause would fail any other turn of the room too.
func isRootMigrationFailure(cause error) bool {
	failure, isMigration := errors.AsType[*migrationError](cause)
	return isMigration && failure.isRoot
}

func isCausedByMigration(failure error) bool {
	_, isMigration := errors.AsType[*migrationError](failure)
	return isMigration || isMigrationOverflow(failure)
}

func isMigrationOverflow(failure error) bool {
	_, isOverflow := errors.AsType[*migrationSizeError](failure)
	return isOverflow
}

// isBlockedByMigration reports whether a migration, and not the handler, may have made
// an event for the object at prefix fail with cause.
func (r *room) isBlockedByMigration(event *app.Event, cause error, prefix string) bool {
	if event.Failure == nil {
		return isCausedByMigration(cause)
	}
	if len(event.FailedMigrations) > 0 {
		return true // The handler may have timed out or ended its process because of the error that it got for a child.
	}
	// The turn timed out or ended its process before any child's migration, so possibly in that of the root.
	var record objectRecord
	return r.readRecord(prefix+objectRecordInfix, &record) && record.schema != r.definition.Schema
}

func (t *turn) getMigrationRetryTime() int64 {
	return t.getUnixMilli() + migrationRetryDelay.Milliseconds()
}
