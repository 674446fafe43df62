package engine

import (
	"cmp"
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// errNotOwner fails a speculative turn that needs what only the room's owner may do.
var errNotOwner = errors.New("roomd: the turn needs a load or has effects, and the host does not own the room yet")

func (r *room) ExportCache() app.CacheSnapshot { return r.cache.Export() }
func (r *room) ImportCache(chunk []byte) error { return r.cache.ImportChunk(chunk) }

func (r *room) ImportWrites(writes []protocol.Write) {
	r.cache.ImportWrites(writes)
	if app.InvalidatesInstances(writes) {
		r.discardDecodedState()
		r.meter = storageMeter{}
	}
}

func (r *room) ListInstances() []string {
	var first, others []string
	if r.restarts.hasInherited { // The target of a move still has to construct what it has discarded.
		first = slices.Clone(r.restarts.prefixes)
	}
	for prefix, object := range r.objects {
		switch {
		case object.handler == nil:
		case prefix == rootPrefix || object.timerCount > 0:
			first = append(first, prefix)
		default:
			others = append(others, prefix)
		}
	}
	slices.Sort(first) // a child's prefix extends that of its parent
	slices.Sort(others)
	return append(slices.Compact(first), others...)
}

func (r *room) constructInstance(prefix string) error {
	return r.callObject(prefix, func(Handler, Object) error { return nil })
}

// constructSpeculatively keeps the instance only if it is a function of the cached keys alone.
// A failure is not logged, because the owner's own construction repeats it.
func (r *room) constructSpeculatively(event *app.Event) {
	r.turn.isSpeculative = true
	_ = r.runTransaction(event, &app.Effects{}, func() error {
		err := r.constructInstance(event.Object)
		if r.turn.size > 0 {
			return cmp.Or(err, errNotOwner)
		}
		return err
	})
}
