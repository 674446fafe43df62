package engine

import (
	"errors"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// This file migrates one object within a transaction. migration_turn.go decides which transaction that is.

// blockedError is the failure of a turn whose handlers need an object that they cannot use yet. No handler is at
// fault, so a close, an alarm or a task's result stays stored, and the error is never disclosed to a client.
type blockedError struct {
	prefix, path string
	reason       blockReason
	// detail is the failure of the migration, or the name of the missing type.
	detail string
	// laterPrefixes has the other stale objects that the turn has needed, in order.
	laterPrefixes []string
	// runDuration is how long that turn took, of which inlineDuration was in migrations.
	runDuration, inlineDuration time.Duration
}

type blockReason uint8

const (
	// blockedByStaleObject ends once the object's migration has had its turn.
	blockedByStaleObject blockReason = iota
	// blockedByFailedMigration and blockedByMissingType can end with the next deploy.
	blockedByFailedMigration
	blockedByMissingType
)

func (e *blockedError) Error() string {
	switch e.reason {
	case blockedByStaleObject:
		return fmt.Sprintf("roomd: object %q must be migrated first", e.path)
	case blockedByMissingType:
		return fmt.Sprintf("roomd: load object %q: its stored type %q is not in ChildTypes", e.path, e.detail)
	default:
		return e.detail
	}
}

// findBlockedError returns the blockedError that err wraps, or nil.
func findBlockedError(err error) *blockedError {
	blocked, _ := errors.AsType[*blockedError](err)
	return blocked
}

// chooseSchema returns the schema with which the object is loaded. That is the build's, except below an object that
// finishes an earlier build's migration. Its steps write to descendants as that build did, so those get the step's ToSchema.
//
// For example, a root's migration from 1 to 2 moves entries into children, and a build with schema 3 finishes it.
// The children that it creates have schema 2, and are migrated to 3 when they are next used.
func (o *objectState) chooseSchema() uint32 {
	buildSchema := o.room.definition.Schema
	if o.parent == nil || o.room.turn.revert.isActive {
		return buildSchema
	}
	parentSchema := o.parent.record.schema
	if o.record.schema < parentSchema && o.definition.Migrate != nil { // It can convert only to the build's schema.
		return buildSchema
	}
	return min(max(o.record.schema, parentSchema), buildSchema)
}

// migrateSchema fails the turn unless the object has schema afterwards, or this is the turn of one of its steps.
func (o *objectState) migrateSchema(schema uint32) error {
	if o.record.hasSchema(schema) {
		return nil
	}
	if scope := &o.room.turn.revert; scope.isActive {
		scope.staleObjects = append(scope.staleObjects, o)
		return nil
	}
	defer o.recordInlineDuration()
	return o.room.callOrFailTurn(func() error { return o.runMigration(schema) }, func(cause error) error {
		return fmt.Errorf("roomd: migrate object %q: %w", o.path, cause)
	})
}

// runMigration runs one step in the object's own turn, and all steps within another migration, which cannot pause.
func (o *objectState) runMigration(schema uint32) error {
	t := &o.room.turn
	if o.record.schema > schema {
		return fmt.Errorf("stored schema %d is above the type's Schema %d", o.record.schema, schema)
	}
	for {
		if err := o.runStep(o.record.planStep(schema)); err != nil || o.record.hasSchema(schema) {
			return err
		}
		switch pending := t.getPendingMigrations(); {
		case t.migrationDepth > 0 || t.format < protocol.Format6:
		case len(pending) == 0:
			return errStepsNeedTurns
		case pending[len(pending)-1] == o.prefix:
			return nil
		}
	}
}

// assignSchema gives a new record the schema of its parent, or the build's. A host needs the latter once the turn has committed.
func (r *room) assignSchema(record *objectRecord) {
	if r.turn.revert.isActive {
		record.schema = r.turn.revert.schema
		return
	}
	record.schema = r.definition.Schema
	if parent := r.objects[record.parentPrefix]; parent != nil {
		record.schema = parent.record.schema
	}
	r.turn.requiredSchema = r.definition.Schema
}

// newMissingTypeError returns the error for the child o, whose type this build lacks. It does not fail the turn, because a
// parent may skip such a child. If the handler then times out, its event must be kept, so the host learns of the child first.
func (o *objectState) newMissingTypeError() error {
	t := &o.room.turn
	t.missingType = &blockedError{prefix: o.prefix, path: o.path, reason: blockedByMissingType, detail: o.record.typeName}
	o.room.reportUnloadable()
	return t.missingType
}

// callAndTrackMissingType runs one function of the application. If that gets the error for a child of a missing
// type and then fails, the child counts as the cause, whatever the function returns or panics with.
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
		if err != nil && t.missingType != nil && findBlockedError(t.failure) == nil {
			t.failure = t.joinFailure(t.missingType)
		}
		t.missingType = outerMissingType
	}()
	return call()
}
