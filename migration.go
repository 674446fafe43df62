package roomd

import (
	"errors"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

// An object is migrated within the first turn that loads it, so a failed migration rolls that turn
// back. It must then cost nothing but time, because the next deploy can correct it or roll it back:
//
//   - The room's schema rises only in a turn that commits an object under the new one.
//   - A client is told of the failure and can repeat its event. Nobody can repeat a close, an alarm or
//     the result of a task, so those stay stored, and are tried again after migrationRetryDelay.
const migrationRetryDelay = time.Minute

// migrationError is the failure of a turn in which object could not be migrated.
type migrationError struct {
	object *objectState
	cause  error
}

func (e *migrationError) Error() string {
	return fmt.Sprintf("roomd: migrate object %q: %v", e.object.path, e.cause)
}

func (e *migrationError) Unwrap() error { return e.cause }

// migrateSchema fails the turn unless the object has the current schema afterwards.
func (o *objectState) migrateSchema() error {
	if o.record.schema == o.room.definition.Schema {
		return nil
	}
	return o.room.callOrFailTurn(o.runMigration, func(cause error) error { return &migrationError{o, cause} })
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
	r.assignSchema(&o.record)
	o.saveRecord()
	if o.definition.Migrate == nil {
		return nil
	}
	r.turn.migrationDepth++
	defer func() { r.turn.migrationDepth-- }()
	handle := o.newHandle()
	if err := o.definition.Migrate(handle, storedSchema); err != nil {
		return err
	}
	return handle.checkHandle()
}

// assignSchema gives record the current schema, which a host needs once the turn has committed.
func (r *room) assignSchema(record *objectRecord) {
	record.schema = r.definition.Schema
	r.turn.requiredSchema = r.definition.Schema
}

// isRootMigrationFailure reports whether cause would fail any other turn of the room too.
func isRootMigrationFailure(cause error) bool {
	failure, isMigration := errors.AsType[*migrationError](cause)
	return isMigration && failure.object.prefix == rootPrefix
}

// isBlockedByMigration reports whether a migration, and not the handler, may have made
// an event for the object at prefix fail with cause.
func (r *room) isBlockedByMigration(event *app.Event, cause error, prefix string) bool {
	if event.Failure == nil {
		_, isMigration := errors.AsType[*migrationError](cause)
		return isMigration
	}
	// The turn timed out or ended its process, and left no record of how far it got.
	var record objectRecord
	return r.readRecord(prefix+objectRecordInfix, &record) && record.schema != r.definition.Schema
}

func (t *turn) getMigrationRetryTime() int64 {
	return t.getUnixMilli() + migrationRetryDelay.Milliseconds()
}
