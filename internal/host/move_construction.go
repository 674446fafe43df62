package host

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

// construction rebuilds, on the target of a move, the instances that the room had on the
// source. Each takes a turn of its own, which is queued only while no other event waits.
type construction struct {
	kind        app.EventKind
	objects     []string      // those whose turn has not been queued
	computeTime time.Duration // of the batches so far
	done        func()
}

// startConstruction calls done when it has tried each of objects, or the room has been dropped.
func (r *room) startConstruction(kind app.EventKind, objects []string, done func()) {
	if a := r.activity; a != nil && a.instance != nil && r.isBetweenBatches() {
		existing := a.instance.ListInstances()
		slices.Sort(existing)
		objects = slices.DeleteFunc(objects, func(object string) bool {
			_, exists := slices.BinarySearch(existing, object)
			return exists
		})
	}
	if len(objects) == 0 || r.getRunState() == stateStopped {
		done()
		return
	}
	r.ensureActivity().construction = &construction{kind: kind, objects: objects, done: done}
	r.runTurns()
}

// continueConstruction must be called in stateIdle.
func (r *room) continueConstruction() {
	a := r.activity
	if a == nil || a.construction == nil {
		return
	}
	if c := a.construction; len(c.objects) > 0 {
		r.queueEvent(nil, app.Event{Kind: c.kind, Object: c.objects[0]})
		c.objects = c.objects[1:]
		r.runTurns()
		return
	}
	r.host.work.RecordMoveConstruction(a.construction.computeTime)
	a.endConstruction()
}

func (a *activity) endConstruction() {
	if c := a.construction; c != nil {
		a.construction = nil
		c.done()
	}
}
