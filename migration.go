package roomd

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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
const migrationRetryDelay = time.Minute

var errMigrationInterrupted = errors.New("an earlier attempt at this turn timed out or ended its process after it began a migration of this type")

// migrationError is the failure of a turn in which the object at path could not be migrated.
type migrationError struct {
	path   string
	isRoot bool
	// closingPrefix is the prefix of the object whose close events the turn must postpone to avoid the failure, or empty.
	closingPrefix string
	cause         error
}

func (e *migrationError) Error() string {
	return fmt.Sprintf("roomd: migrate object %q: %v", e.path, e.cause)
}

func (e *migrationError) Unwrap() error { return e.cause }

// migrateSchema fails the turn unless the object has the current schema afterwards.
func (o *objectState) migrateSchema() error {
	if o.record.schema == o.room.definition.Schema {
		return nil
	}
	t, isRoot := &o.room.turn, o.parent == nil
	if isRoot { // Every handler needs the root, so its failure is not due to the close event that loads it.
		outerPrefix := t.closingPrefix
		defer func() { t.closingPrefix = outerPrefix }()
		t.closingPrefix = ""
	}
	return o.room.callOrFailTurn(o.runMigration, func(cause error) error {
		failure := &migrationError{path: o.path, isRoot: isRoot, closingPrefix: t.closingPrefix, cause: cause}
		if nested, isNested := errors.AsType[*migrationError](t.failure); isNested {
			failure.closingPrefix = nested.closingPrefix // It differs if Migrate called Delete.
		}
		return failure
	})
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
		if slices.Contains(r.turn.failedMigrations, o.definition.Name) {
			return errMigrationInterrupted
		}
		if r.config.OnChildMigration != nil {
			r.config.OnChildMigration(o.definition.Name)
		}
	}
	handle := o.newHandle()
	earlierInstanceCount := len(r.turn.migrationInstances)
	if err := o.definition.Migrate(handle, storedSchema); err != nil {
		return err
	}
	// The New function of any object may have read this one's partly converted storage.
	for _, object := range r.turn.migrationInstances[earlierInstanceCount:] {
		object.handler = nil
		r.discards.discardInstance(object)
	}
	r.turn.migrationInstances = r.turn.migrationInstances[:earlierInstanceCount]
	return cmp.Or(handle.checkHandle(), r.turn.checkSize())
}

// migrationSizeError is the failure of a turn that exceeds MaxTurnSize only with the effects of its migrations.
// Its handler may succeed once a smaller turn has committed those.
type migrationSizeError struct{ error }

func (e migrationSizeError) Unwrap() error { return e.error }

// attributeSizeFailure returns err, the turn's result, as a migrationSizeError if it is one.
func (t *turn) attributeSizeFailure(err error) error {
	if err != nil && t.size > MaxTurnSize && t.size-t.migrationSize <= MaxTurnSize {
		return migrationSizeError{err}
	}
	return err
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

// isBlockedByMigration reports whether a migration, and not the handler, may have made
// an event for the object at prefix fail with cause.
func (r *room) isBlockedByMigration(event *app.Event, cause error, prefix string) bool {
	if event.Failure == nil {
		_, isMigration := errors.AsType[*migrationError](cause)
		_, isMigrationSize := errors.AsType[migrationSizeError](cause)
		return isMigration || isMigrationSize
	}
	// The turn timed out or ended its process before any child's migration, so possibly in that of the root.
	var record objectRecord
	return r.readRecord(prefix+objectRecordInfix, &record) && record.schema != r.definition.Schema
}

func (t *turn) getMigrationRetryTime() int64 {
	return t.getUnixMilli() + migrationRetryDelay.Milliseconds()
}
