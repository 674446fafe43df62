package roomd

import "github.com/mabrook-studio/roomd/internal/engine"

// CopyTo creates a copy of the object and its descendants at address, with their storage and alarms, and without
// their sockets, sessions, tasks and messages. A root is copied to another room of its type, "TYPE/ID", and a child to
// "TYPE/ID/PATH" in any room of that type, whose parent must exist. CopyTo never overwrites: see [ErrTargetExists].
//
// The call is a part of the turn. The copy is the state at one commit between that turn and the call of
// [CopyResultHandler.OnCopyResult], and the object keeps running meanwhile. No handler sees a part of a copy.
// Later messages from this room to the target's room run after the copy.
//
// The call counts as a pending message, and can return the errors of [Object.SendMessage].
func (o Object) CopyTo(address string) error { return engine.Object(o).CopyTo(address) }

// RestoreFrom replaces the object's storage, alarm and descendants by a copy of those at address. That is the root of
// another room of this type, or for a child, a child of its type in any such room. It is otherwise like [Object.CopyTo].
//
// The object keeps running until the copy has arrived, and what it writes until then is replaced too. The sockets of the
// object and its descendants then close with [CloseTryAgainLater], so that their clients reconnect and get the new state.
// The object's own tasks and messages continue. If the restore fails, nothing has changed.
func (o Object) RestoreFrom(address string) error { return engine.Object(o).RestoreFrom(address) }

// CopyResult is the outcome of a call of [Object.CopyTo] or [Object.RestoreFrom].
type CopyResult struct {
	// Address is the argument of the call.
	Address string
	// IsRestore says that the call was RestoreFrom.
	IsRestore bool
	// Err is nil if the target has the whole copy. After any error but [ErrCopyUnconfirmed], the target is unchanged.
	// It can wrap [ErrTargetExists], [ErrLimitExceeded], or [ErrNotFound] for the source or the target's parent.
	Err error
}

// CopyResultHandler is a [Handler] that learns the outcome of its copies.
// For any other handler, and for an object that was deleted, the host logs a copy that has failed.
type CopyResultHandler interface {
	// OnCopyResult runs once for each call that has committed, in a turn of its own. After an error the result is discarded.
	OnCopyResult(object Object, result CopyResult) error
}

var (
	// ErrTargetExists is wrapped by the [CopyResult.Err] of a CopyTo whose address has a child,
	// or a room with any key, child, alarm, socket, task or pending message.
	ErrTargetExists = engine.ErrTargetExists
	// ErrCopyUnconfirmed is wrapped by the [CopyResult.Err] of a copy that has either been made whole, or not at all.
	// It has the causes of [ErrMessageUnconfirmed].
	ErrCopyUnconfirmed = engine.ErrCopyUnconfirmed
)
