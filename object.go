package roomd

import (
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"time"
)

// Object is a handle to the root of a room or to one of its children.
//
// Like [Socket] and [Storage], it is valid only during the turn that produced it,
// on that turn's goroutine. Afterwards every method that can fail returns
// [ErrStaleHandle]; the others return what they returned during the turn.
type Object struct {
	state *objectState
	stamp turnStamp
}

func (o Object) checkHandle() error {
	if o.state == nil || o.state.room.activeTurn.Load() != o.stamp.number || o.state.isUnloaded {
		return ErrStaleHandle
	}
	return nil
}

// RoomID returns the ID in the room's URL, /rooms/TYPE/ID.
func (o Object) RoomID() string { return o.state.room.config.ID.Name() }

// Name returns the name of a child within its parent, or "" for the root.
func (o Object) Name() string { return o.state.record.name }

// Path returns the names from the root to the object, joined by slashes, or "" for the root.
func (o Object) Path() string { return o.state.path }

// TypeName returns the name of the object's [Type].
func (o Object) TypeName() string { return o.state.definition.Name }

// Now returns the time at which the turn began. Use it instead of [time.Now], so
// that tests control the clock.
func (o Object) Now() time.Time { return time.Unix(0, o.stamp.unixNano) }

// Epoch returns the number of the room's current ownership, which its children
// share. It increases whenever the room changes hosts and is never reused, so other
// systems can use it as a fencing token.
func (o Object) Epoch() uint64 {
	return uint64(o.state.room.config.Epoch)
}

// StoredFormat returns the version of stored data that every node of the cluster reads. It rises some
// time after an upgrade of roomd. Packages of roomd use it to postpone what an earlier release would misread.
func (o Object) StoredFormat() (int, error) {
	if err := o.checkHandle(); err != nil {
		return 0, err
	}
	return int(o.state.room.turn.format), nil
}

// Logger returns the host's logger with the attribute "room", and for a child, "object".
// Unlike the handle, it may be kept and used on any goroutine.
func (o Object) Logger() *slog.Logger {
	if o.Path() == "" {
		return o.state.room.newLogger()
	}
	return o.state.room.newLogger().With("object", o.Path())
}

// Storage returns the object's own key-value storage.
func (o Object) Storage() Storage { return Storage{o} }

// SetMemorySize declares that the object's instance holds about size bytes. Hosts
// use it to choose the rooms to hibernate or move. Small instances need not call it.
func (o Object) SetMemorySize(size int) error {
	if err := o.checkHandle(); err != nil {
		return err
	}
	if size < 0 {
		return fmt.Errorf("roomd: memory size %d is negative", size)
	}
	o.state.room.instanceSize += size - o.state.instanceSize
	o.state.instanceSize = size
	return nil
}

// Abort discards the instances of the object and its descendants, and makes their
// handles stale. Their storage, sockets, alarms and tasks remain, and so do the
// writes of the current turn.
func (o Object) Abort() error {
	if err := o.checkHandle(); err != nil {
		return err
	}
	o.state.unloadSubtree()
	return nil
}

// Delete removes the object and its descendants, with their storage and alarms, and
// discards the stored inputs and the results of their tasks, which are not canceled. Deleting the root deletes the room.
//
// It first closes their sockets with code 1000 and runs the pending
// [Handler.OnClose] calls, except those that need a child that cannot be migrated.
// Within Migrate or [Type.New], it runs only the calls for the objects that it deletes.
// The cost grows with the number of sockets, whose closes count against [MaxTurnSize], but not with the
// amount of stored data. An object that is later created under the same name shares nothing with this one.
func (o Object) Delete() error {
	if err := o.checkHandle(); err != nil {
		return err
	}
	object, r := o.state, o.state.room
	r.requeueCloseHandlers(object.prefix)
	object.closeSocketsBeforeDelete()
	if err := r.callOrFailTurn(object.runCloseHandlersBeforeDelete, func(cause error) error {
		return fmt.Errorf("roomd: close the sockets of object %q: %w", object.path, cause)
	}); err != nil {
		return err
	}
	// A close handler may have aborted or deleted the object, and reused its name.
	if _, exists := r.cache.Get(object.prefix + objectRecordInfix); !exists {
		return nil
	}
	if loaded := r.objects[object.prefix]; loaded != nil {
		loaded.unloadSubtree()
	}
	if object.parent != nil {
		r.deleteKey(object.parent.getChildNameKey(object.record.name))
	}
	r.deleteKeyRange(object.prefix, getPrefixEnd(object.prefix))
	r.deleteOrphanedAlarms(timerPrefix)
	r.clearTaskInputs(object.prefix)
	object.recordDeletion()
	return nil
}

// closeSocketsBeforeDelete closes the sockets of the subtree. Each tag has an index entry in the socket's object and in
// each ancestor, so a large turn deletes the indexes within the subtree as ranges. A small one deletes
// single keys, because each of those lets OnClose put more on full storage.
func (o *objectState) closeSocketsBeforeDelete() {
	const minLargeTurnSize = MaxTurnSize / 16
	r := o.room
	isIndexDeleted := map[string]bool{} // by object prefix
	var ancestorKeys []string
	for _, socket := range slices.Collect(o.scanSockets("")) {
		if r.turn.size >= minLargeTurnSize && len(socket.record.tags) > 0 {
			for prefix := socket.record.objectPrefix; strings.HasPrefix(prefix, o.prefix) && !isIndexDeleted[prefix]; {
				r.deleteKeyRange(prefix+tagInfix, getPrefixEnd(prefix+tagInfix))
				isIndexDeleted[prefix] = true
				var record objectRecord
				r.readRecord(prefix+objectRecordInfix, &record)
				prefix = record.parentPrefix
			}
			socket.isUnindexedByDelete = true
			ancestorKeys = append(ancestorKeys, slices.DeleteFunc(socket.listIndexKeys(), func(key string) bool { return strings.HasPrefix(key, o.prefix) })...)
		}
		socket.closeWithStatus(CloseStatus{Code: CloseNormal, Reason: "object deleted"})
	}
	r.deleteIndexEntries(ancestorKeys)
}

// GetInstance returns the instance of object, which must have type T, and
// constructs it if necessary. Objects call each other through it, as ordinary
// method calls within the current turn. Do not keep the instance beyond the turn.
func GetInstance[T any](object Object) (instance T, err error) {
	if err := object.checkHandle(); err != nil {
		return instance, err
	}
	if err := object.state.ensureHandler(); err != nil {
		return instance, err
	}
	instance, hasType := object.state.handler.(T)
	if !hasType {
		return instance, fmt.Errorf("roomd: instance of object %q has type %T, not %v",
			object.Path(), object.state.handler, reflect.TypeFor[T]())
	}
	return instance, nil
}
