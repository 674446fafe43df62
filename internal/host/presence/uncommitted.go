package presence

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// Uncommitted follows the turns that changed a [Table] until they commit. A hibernated room needs none.
type Uncommitted struct {
	entries   []*entry                    // those that the turns of the pending commit set
	isOpening map[protocol.SocketKey]bool // the sockets whose OutputAccept has not committed
}

// Change is a value that a turn of the pending commit set.
type Change struct {
	Value *protocol.PresenceValue
	// IsCleared says that the socket has closed since, and IsWithheld that SelectSendable omitted the value.
	IsCleared, IsWithheld bool
}

// SetValue stores the value of a turn in table, unless a newer one is known.
func (u *Uncommitted) SetValue(table *Table, value protocol.PresenceValue) (isStored bool) {
	e := table.storeValue(value)
	if e != nil && !e.isPending {
		e.isPending = true
		u.entries = append(u.entries, e)
	}
	return e != nil
}

// RecordOpen withholds the values of socket until its OutputAccept commits.
func (u *Uncommitted) RecordOpen(socket protocol.SocketKey) {
	if u.isOpening == nil {
		u.isOpening = make(map[protocol.SocketKey]bool)
	}
	u.isOpening[socket] = true
}

// RecordCommit takes the outputs of an acknowledged commit.
func (u *Uncommitted) RecordCommit(outputs []protocol.Output) {
	for index := range outputs {
		if outputs[index].Kind == protocol.OutputAccept {
			delete(u.isOpening, outputs[index].Socket)
		}
	}
}

// ForgetOpens is for a room whose sockets have all closed, and whose outputs are therefore discarded.
func (u *Uncommitted) ForgetOpens() { u.isOpening = nil }

// SelectSendable removes from values those that table no longer has, and those that are withheld.
func (u *Uncommitted) SelectSendable(table *Table, values []protocol.PresenceValue) (sendable []protocol.PresenceValue, hasWithheld bool) {
	sendable = slices.DeleteFunc(values, func(value protocol.PresenceValue) bool {
		e := table.entries[value.GetSocket()]
		if e == nil || e.GetRank() != value.GetRank() {
			return true
		}
		e.isWithheld = u.isOpening[value.Source]
		hasWithheld = hasWithheld || e.isWithheld
		return e.isWithheld
	})
	return sendable, hasWithheld
}

// TakeChanges calls visit once for each socket whose value was set since the last call.
func (u *Uncommitted) TakeChanges(table *Table, visit func(Change)) {
	for _, e := range u.entries {
		visit(Change{Value: &e.PresenceValue, IsCleared: table.entries[e.GetSocket()] != e, IsWithheld: e.isWithheld})
		e.isPending, e.isWithheld = false, false
	}
	u.entries = slicesx.Truncate(u.entries)
}
