package engine

import (
	"sync"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// retainedChildren maps a retainedChildKey to its *objectState. It is empty unless safeguard.ChildOwnership is removed.
var retainedChildren sync.Map

type retainedChildKey struct {
	definition *rootType // differs between the hosts of one process
	room       protocol.RoomID
	prefix     string
}

// getRetainedChild simulates a host that does not drop a child with its root. It returns the first
// instance of child on this host, which runs the current turn on the cache and epoch of its own ownership.
func getRetainedChild(child *objectState) *objectState {
	current := child.room
	value, _ := retainedChildren.LoadOrStore(retainedChildKey{current.definition, current.config.ID, child.prefix}, child)
	retained := value.(*objectState)
	if retained.room.config.Epoch == current.config.Epoch {
		return child
	}
	retained.isUnloaded = false
	retained.room.config.Load = current.config.Load
	retained.room.turn = turn{turnStamp: current.turn.turnStamp, event: current.turn.event}
	retained.room.activeTurn.Store(current.turn.number)
	return retained
}
