package engine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// A conversion takes one object from one schema to another, in one or more steps. It is a migration if the schema
// rises, and a revert if it falls. Between two steps, the object's record has the cursor, so any owner can continue.
//
// Invariant: no handler gets an object with a cursor, and such a record has the higher of the two schemas.
//
// For example, a migration from 1 to 2 has committed the cursor "m" when its rollout is aborted. The revert gets
// the End "m", because the keys from there on still have schema 1. If the rollout restarts before that revert
// has finished, the next event first finishes it, and then migrates the object from its beginning.

// Step is the counterpart of roomd.Step, which documents it.
type Step struct {
	FromSchema, ToSchema uint32
	Cursor, End          string
}

func (s Step) isRevert() bool { return s.ToSchema < s.FromSchema }

// StepFunc is the type of [Type.MigrateStep] and [Type.RevertStep].
type StepFunc func(object Object, step Step) (nextCursor string, err error)

// conversion is the part of an objectRecord that describes an unfinished conversion. It needs stored format 6.
type conversion struct {
	// cursor is empty unless a conversion is unfinished. end is the [Step.End] of a revert.
	cursor, end string
	lowerSchema uint32
	isRevert    bool
}

func (v *conversion) isUnfinished() bool { return v.cursor != "" }

func (v *conversion) VisitFields(c *wire.Codec) {
	wire.String(c, &v.cursor)
	wire.String(c, &v.end)
	wire.Uint(c, &v.lowerSchema)
	wire.Bool(c, &v.isRevert)
}

// hasSchema reports whether all of the object's data has schema.
func (r *objectRecord) hasSchema(schema uint32) bool {
	return r.schema == schema && !r.conversion.isUnfinished()
}

// planStep returns the next step towards targetSchema, which the record must not have yet.
func (r *objectRecord) planStep(targetSchema uint32) Step {
	switch v := &r.conversion; {
	case !v.isUnfinished():
		return Step{FromSchema: r.schema, ToSchema: targetSchema}
	case v.isRevert:
		return Step{FromSchema: r.schema, ToSchema: v.lowerSchema, Cursor: v.cursor, End: v.end}
	case r.schema > targetSchema:
		return Step{FromSchema: r.schema, ToSchema: v.lowerSchema, End: v.cursor}
	default:
		return Step{FromSchema: v.lowerSchema, ToSchema: r.schema, Cursor: v.cursor}
	}
}

func (t *Type) hasMigration() bool { return t.Migrate != nil || t.MigrateStep != nil }

// canRevert reports whether t, a root type, has a RevertStep in any of its types, and in each that has a migration.
func (t *Type) canRevert() bool {
	types := append([]*Type{t}, t.ChildTypes...)
	return slices.ContainsFunc(types, func(t *Type) bool { return t.RevertStep != nil }) &&
		!slices.ContainsFunc(types, func(t *Type) bool { return t.hasMigration() && t.RevertStep == nil })
}

// findStepFunc returns the function that runs step, and its name. It returns nil if only the object's record changes.
func (t *Type) findStepFunc(step Step) (run StepFunc, name string, err error) {
	isContinued := step.Cursor != "" || step.End != ""
	switch {
	case step.isRevert():
		run, name = t.RevertStep, "RevertStep"
		if run == nil && t.hasMigration() {
			return nil, name, fmt.Errorf("type %q has a migration, but no RevertStep", t.Name)
		}
	case t.Migrate != nil && !isContinued:
		return func(object Object, step Step) (string, error) { return "", t.Migrate(object, step.FromSchema) }, "Migrate", nil
	default:
		run, name = t.MigrateStep, "MigrateStep"
	}
	if run == nil && isContinued {
		return nil, name, fmt.Errorf("its conversion from schema %d to %d is unfinished, and type %q has no %s",
			step.FromSchema, step.ToSchema, t.Name, name)
	}
	return run, name, nil
}

// runStep runs step, and stores its progress in the object's record.
func (o *objectState) runStep(step Step) error {
	r := o.room
	run, name, err := o.definition.findStepFunc(step)
	if err != nil {
		return err
	}
	r.turn.migrationDepth++
	o.isConverting = true
	defer func() {
		r.turn.migrationDepth--
		o.isConverting = false
	}()
	if r.turn.migrationPuts != nil {
		r.deleteKey(o.prefix + objectRecordInfix) // Full storage accepts the new record as the replacement of a deleted key.
	}
	if step.isRevert() {
		defer r.beginRevertStep(step.ToSchema)()
	} else {
		r.turn.requiredSchema = r.definition.Schema
		o.unloadChildrenBelow(step.ToSchema)
	}
	o.record.schema, o.record.conversion = step.ToSchema, conversion{}
	o.saveRecord()
	if run == nil {
		return nil
	}
	nextCursor, err := o.callStepFunc(run, step)
	switch {
	case err != nil && r.turn.checkSize() != nil && name == "Migrate":
		return fmt.Errorf("%w; replace Type.Migrate with Type.MigrateStep, which converts an object over many turns", err)
	case err != nil && r.turn.checkSize() != nil:
		return fmt.Errorf("%w; a call of Type.%s must convert less, and an object that another migration uses has no turns of its own", err, name)
	case err != nil || nextCursor == "":
		return err
	case nextCursor == step.Cursor:
		return fmt.Errorf("%s returned its own cursor %.100q, so it would never finish", name, nextCursor)
	}
	o.record.schema = max(step.FromSchema, step.ToSchema)
	o.record.conversion = conversion{
		cursor: nextCursor, end: step.End, lowerSchema: min(step.FromSchema, step.ToSchema), isRevert: step.isRevert(),
	}
	o.saveRecord()
	return checkLimit("cursor size", len(nextCursor), MaxCursorSize)
}

// unloadChildrenBelow unloads the children that a step of an earlier migration has loaded with its ToSchema.
func (o *objectState) unloadChildrenBelow(schema uint32) {
	for _, child := range o.children {
		if child.record.schema < schema {
			child.unloadSubtree()
		}
	}
}

func (o *objectState) callStepFunc(run StepFunc, step Step) (nextCursor string, err error) {
	r, handle := o.room, o.newHandle()
	earlierInstanceCount := len(r.turn.migrationInstances)
	if nextCursor, err = run(handle, step); err != nil {
		return "", err
	}
	// The New function of any object may have read this one's partly converted storage.
	for _, object := range r.turn.migrationInstances[earlierInstanceCount:] {
		object.handler = nil
		object.clearInstanceTimers()
		r.discards.discardInstance(object)
	}
	r.turn.migrationInstances = r.turn.migrationInstances[:earlierInstanceCount]
	return nextCursor, cmp.Or(r.turn.failure, handle.checkHandle(), r.turn.checkSize())
}

var errStepsNeedTurns = errors.New("its steps need turns of their own, so this turn is rolled back and runs again")
