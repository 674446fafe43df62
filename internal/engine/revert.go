package engine

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

// An [app.EventRevert] lowers the schema of every object of a room, children before their parent, over as many turns as it needs.
//
// Invariant: when its last turn has committed, no record has a schema above the event's.
//
// The plan has the last object that the search has passed. It is not stored: a new owner starts again, and only reads
// the records of the objects that were reverted.

// A turn of a revert begins no further object beyond any of these limits.
const (
	maxRevertedObjectCount = 1024
	maxRevertTurnSize      = MaxTurnSize / 16
	maxRevertTurnDuration  = 25 * time.Millisecond
)

var errInstanceInRevert = errors.New("roomd: RevertStep cannot use an instance, whose code needs the build's Schema")

// revertScope is the part of a turn that applies while objects are loaded as they are stored, without a migration.
type revertScope struct {
	isActive bool
	// schema is that of the objects that the running step creates.
	schema uint32
	// staleObjects were loaded within the scope, so no handler may use them.
	staleObjects []*objectState
}

// beginRevertStep returns the function that ends the step. MaxStorageSize does not apply, because the room has no other way back.
func (r *room) beginRevertStep(schema uint32) (endStep func()) {
	outerScope := r.turn.revert
	r.turn.revert = revertScope{isActive: true, schema: schema}
	r.turn.exemptWriteDepth++
	return func() {
		for _, object := range r.turn.revert.staleObjects {
			if !object.isUnloaded {
				object.unloadSubtree()
			}
		}
		r.turn.exemptWriteDepth--
		r.turn.revert = outerScope
	}
}

// runRevertTurn repeats event until it has finished, or a turn has failed.
func (r *room) runRevertTurn(event *app.Event, effects *app.Effects) {
	plan, isFinished := getMigrationPlan(event), false
	r.discardDecodedState()
	err := r.runTransaction(event, effects, func() (err error) {
		if event.Failure != nil {
			return event.Failure
		}
		if r.record.isInstallingCopy {
			return errStorageFull
		}
		r.discardCopyInPlace() // Its children have no root, and its next attempt is on a host with the lower schema.
		r.turn.revert.isActive = true
		isFinished, err = r.revertNextObjects(event.Schema, &plan.RevertedPath)
		r.deferCloseHandlers()
		return err
	})
	r.discardDecodedState()
	switch {
	case r.loadError != nil:
	case err != nil:
		r.logFailure(fmt.Errorf("roomd: revert the room to schema %d: %w", event.Schema, err), effects)
	default:
		effects.HasConversionStep = true
		if !isFinished {
			repeatWithPlan(effects, plan)
		}
	}
}

// revertNextObjects runs one step for each of the objects that follow revertedPath, which it advances.
func (r *room) revertNextObjects(schema uint32, revertedPath *string) (isFinished bool, err error) {
	startTime, objectCount := r.config.ReadClock(), 0
	r.visitSubtree(rootPrefix, "", strings.Split(*revertedPath, "/")[1:], func(prefix, path string) bool {
		var isReverted bool
		if isReverted, err = r.revertObject(prefix, schema); err != nil || !isReverted {
			return false
		}
		*revertedPath, isFinished = path, prefix == rootPrefix
		objectCount++
		return objectCount < maxRevertedObjectCount && r.turn.size < maxRevertTurnSize &&
			r.config.ReadClock().Sub(startTime) < maxRevertTurnDuration
	})
	return isFinished, err
}

// revertObject runs at most one step.
func (r *room) revertObject(prefix string, schema uint32) (isReverted bool, err error) {
	var record objectRecord
	if !r.readRecord(prefix+objectRecordInfix, &record) || record.schema <= schema {
		return true, nil
	}
	object, err := r.loadObject(prefix)
	if err != nil {
		return false, err
	}
	// An ancestor whose migration was interrupted returns to the schema from which that began, and expects its descendants to.
	targetSchema := schema
	for ancestor := object.parent; ancestor != nil; ancestor = ancestor.parent {
		if conversion := &ancestor.record.conversion; conversion.isUnfinished() {
			targetSchema = min(targetSchema, conversion.lowerSchema)
		}
	}
	err = r.callOrFailTurn(func() error { return object.runStep(record.planStep(targetSchema)) }, func(cause error) error {
		return fmt.Errorf("object %q: %w", object.path, cause)
	})
	return object.record.schema <= schema, err
}

// visitSubtree visits the descendants of the object at prefix in order of name, each after its own, and then that object.
// It omits the descendant with the names afterNames and all before it, and reports whether visit has always returned true.
// A path has a slash before each name.
func (r *room) visitSubtree(prefix, path string, afterNames []string, visit func(prefix, path string) bool) bool {
	namePrefix, firstName := prefix+childNameInfix, ""
	if len(afterNames) == 1 {
		firstName = afterNames[0] + "\x00"
	} else if len(afterNames) > 1 {
		firstName = afterNames[0]
	}
	for {
		// visit may change the keys, so each child has its own scan.
		key, encodedID := r.findFirstEntry(namePrefix+firstName, getPrefixEnd(namePrefix))
		if key == "" {
			return visit(prefix, path)
		}
		name := key[len(namePrefix):]
		var remainingNames []string
		if len(afterNames) > 1 && name == afterNames[0] {
			remainingNames = afterNames[1:]
		}
		if !r.visitSubtree(prefix+descendantInfix+encodedID, path+"/"+name, remainingNames, visit) {
			return false
		}
		firstName = name + "\x00"
	}
}

// findFirstEntry returns an empty key if [start, end) has none.
func (r *room) findFirstEntry(start, end string) (key, value string) {
	for key, value := range r.cache.Ascend(start, end) {
		return key, value
	}
	return "", ""
}
