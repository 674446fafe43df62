package engine

import (
	"math"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The turn of a copy's last part deletes what the copy replaces, and begins to move the staged keys to their final ones.
// If one turn cannot move them all, it sets [roomRecord.isInstallingCopy], and every event first runs the remaining steps.
//
// Invariant: while that flag is set, the room loads no object, and has all that it needs to finish without the source.
//
// For example, the host crashes after the second of five steps. A timer has the stores activate the room, and its
// event runs the other three. A client that opens the room earlier runs them instead, and then sees the whole copy.

// installationStepSize is the turn size from which a step moves no further key.
const installationStepSize = 1 << 20

var restoredStatus = CloseStatus{Code: CloseTryAgainLater, Reason: "object restored"}

// beginInstallation commits the room to the copy, unless it returns an error.
func (r *room) beginInstallation(message *protocol.RoomMessage, state *copyState, target *copyTarget) error {
	if target.parent != nil && r.meter.size+state.size > r.definition.maxStorageSize {
		remainingSize := r.measureStorage() - r.measureRange(state.prefix, getPrefixEnd(state.prefix), math.MaxInt64)
		if err := r.checkCopySize(remainingSize + state.size); err != nil {
			return err
		}
	}
	if message.Copy.IsRestore {
		if err := r.clearRestoredObject(message, target.anchor); err != nil {
			return err
		}
	} else if visited := (&objectState{room: r, prefix: rootPrefix}); target.parent == nil && !state.isInPlace {
		if r.readRecord(rootPrefix+objectRecordInfix, &visited.record) {
			visited.deleteSubtree()
		}
	}
	clear(r.migrationFailures) // Their prefixes may now be those of other objects.
	r.installNextKeys(state)
	return nil
}

// clearRestoredObject is like [Object.Delete], except that the object's own tasks continue.
func (r *room) clearRestoredObject(message *protocol.RoomMessage, object *objectState) error {
	if err := object.closeSubtreeSockets(restoredStatus); err != nil {
		return err
	}
	target, err := r.findCopyTarget(message) // A close handler may have deleted the object.
	if err == nil {
		target.anchor.deleteKeys()
		r.clearTaskInputs(object.prefix + descendantInfix)
	}
	return err
}

// installNextKeys is one step.
func (r *room) installNextKeys(state *copyState) {
	sizeLimit := r.turn.size + installationStepSize
	for key, value := range r.cache.Ascend(max(state.cursor, stagingPrefix), getPrefixEnd(stagingPrefix)) {
		if r.turn.size >= sizeLimit {
			if !r.record.isInstallingCopy {
				r.setCopyTimer(state, alwaysDue)
			}
			state.cursor, r.record.isInstallingCopy = key, true
			r.writeRecord(copyStateKey, state)
			return
		}
		r.putKey(key[len(stagingPrefix):], value)
	}
	r.record.isInstallingCopy = false
	r.deleteCopyState(state)
}

// continueInstallation runs a step instead of event, and reports whether it did. If the step fails, as
// on full storage, event runs, and is refused or postponed once it needs an object.
func (r *room) continueInstallation(event *app.Event, effects *app.Effects) bool {
	if !r.isInstallingCopy() {
		return false
	}
	err := r.runTransaction(event, effects, func() error {
		var state copyState
		r.readRecord(copyStateKey, &state)
		r.turn.exemptWriteDepth++ // Like a migration, it must finish before the room can be read.
		r.installNextKeys(&state)
		return nil
	})
	if err == nil {
		effects.Repeat, effects.HasConversionStep = true, true
	}
	return err == nil || r.loadError != nil
}

// isInstallingCopy runs outside a transaction. It is false if the room's record is unreadable, which the event's own turn reports.
func (r *room) isInstallingCopy() bool {
	if r.isLoaded {
		return r.record.isInstallingCopy
	}
	var record roomRecord
	var err error
	defer recoverPanic(&err)
	r.readRecord(roomKey, &record)
	return record.isInstallingCopy
}
