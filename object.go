package roomd

import (
	"fmt"
	"iter"
	"log/slog"
	"reflect"
	"time"

	"github.com/mabrook-studio/roomd/internal/engine"
)

// Object is a handle to the root of a room or to one of its children.
//
// Like [Socket] and [Storage], it is valid only during the turn that produced it,
// on that turn's goroutine. Afterwards every method that can fail returns
// [ErrStaleHandle]; the others return what they returned during the turn.
type Object engine.Object

// RoomID returns the ID in the room's URL, /rooms/TYPE/ID.
func (o Object) RoomID() string { return engine.Object(o).RoomID() }

// Name returns the name of a child within its parent, or "" for the root.
func (o Object) Name() string { return engine.Object(o).Name() }

// Path returns the names from the root to the object, joined by slashes, or "" for the root.
func (o Object) Path() string { return engine.Object(o).Path() }

// TypeName returns the name of the object's [Type].
func (o Object) TypeName() string { return engine.Object(o).TypeName() }

// Now returns the time at which the turn began. Use it instead of [time.Now], so
// that tests control the clock.
func (o Object) Now() time.Time { return engine.Object(o).Now() }

// Epoch returns the number of the room's current ownership, which its children
// share. It increases whenever the room changes hosts and is never reused, so other
// systems can use it as a fencing token.
func (o Object) Epoch() uint64 { return engine.Object(o).Epoch() }

// StoredFormat returns the version of stored data that every node of the cluster reads. It rises some
// time after an upgrade of roomd. Packages of roomd use it to postpone what an earlier release would misread.
func (o Object) StoredFormat() (int, error) { return engine.Object(o).StoredFormat() }

// Logger returns the host's logger with the attribute "room", and for a child, "object".
// Unlike the handle, it may be kept and used on any goroutine.
func (o Object) Logger() *slog.Logger { return engine.Object(o).Logger() }

// Storage returns the object's own key-value storage.
func (o Object) Storage() Storage { return Storage(engine.Object(o).Storage()) }

// MeasureRoomSize returns the bytes that the whole room stores: the keys and values
// of all objects, 2 bytes per key and about 2 more per level of nesting, and a small
// record for each object and socket tag. It may have to read the whole room.
func (o Object) MeasureRoomSize() (int64, error) { return engine.Object(o).MeasureRoomSize() }

// CheckRoomSpace returns an error that wraps [ErrLimitExceeded] unless the room can store size more
// bytes, and still have reservedFraction of its [Type.MaxStorageSize] free. A room that needs space in
// order to delete data, as for a tombstone, calls it before its other writes.
// Unlike [Object.MeasureRoomSize], it reads nothing unless the room is nearly full.
func (o Object) CheckRoomSpace(size int, reservedFraction float64) error {
	return engine.Object(o).CheckRoomSpace(size, reservedFraction)
}

// SetMemorySize declares that the object's instance holds about size bytes. Hosts
// use it to choose the rooms to hibernate or move. Small instances need not call it.
func (o Object) SetMemorySize(size int) error { return engine.Object(o).SetMemorySize(size) }

// GetChild returns the child with the given name, or [ErrNotFound]. It loads
// neither the child's instance nor its storage.
func (o Object) GetChild(name string) (Object, error) {
	child, err := engine.Object(o).GetChild(name)
	return Object(child), err
}

// EnsureChild returns the child with the given name, and creates it if it does not
// exist. typeName names one of the root's [Type.ChildTypes], and an existing child
// must have that type. name must pass [ValidateChildName].
func (o Object) EnsureChild(typeName, name string) (Object, error) {
	child, err := engine.Object(o).EnsureChild(typeName, name)
	return Object(child), err
}

// ListChildren iterates over the names of the object's children within names, in
// byte order, without loading the children. An error is the last element.
func (o Object) ListChildren(names Range) iter.Seq2[string, error] {
	return engine.Object(o).ListChildren(engine.Range(names))
}

// GetParent returns the object's parent, or [ErrNotFound] for the root.
func (o Object) GetParent() (Object, error) {
	parent, err := engine.Object(o).GetParent()
	return Object(parent), err
}

// Abort discards the instances of the object and its descendants, and makes their
// handles stale. Their storage, sockets, alarms and tasks remain, and so do the
// writes of the current turn.
func (o Object) Abort() error { return engine.Object(o).Abort() }

// Delete removes the object and its descendants, with their storage and alarms, and
// discards the stored inputs and the results of their tasks, which are not canceled. Deleting the root deletes the room.
//
// It first closes their sockets with code 1000 and runs all pending [Handler.OnClose] calls.
// If one of those needs an object that cannot be migrated or constructed, the turn fails without effect: see [Object.DiscardChild].
// If one fails, the caller runs again, and skips it.
// Within Migrate or [Type.New], it runs only the calls for the objects that it deletes.
// The cost grows with the number of sockets, whose closes count against [MaxTurnSize], but not with the
// amount of stored data. An object that is later created under the same name shares nothing with this one.
func (o Object) Delete() error { return engine.Object(o).Delete() }

// DiscardChild is like [Object.Delete] of the child with this name, except that it runs no function of that child or its
// descendants: their sockets get no [Handler.OnClose]. It thus removes a child whose [Type.Migrate] fails, or whose
// type is missing from [Type.ChildTypes]. It returns [ErrNotFound] if there is no such child.
func (o Object) DiscardChild(name string) error { return engine.Object(o).DiscardChild(name) }

// SetAlarm schedules [Handler.OnAlarm] for dueTime, rounded up to a millisecond, and
// replaces the object's previous alarm. A time in the past is due at once.
//
// The alarm is stored: it wakes a room that has no sockets, and survives a restart
// of the cluster. It is cleared in the turn that handles it, so each occurrence
// commits once.
func (o Object) SetAlarm(dueTime time.Time) error { return engine.Object(o).SetAlarm(dueTime) }

// SetCleanupAlarm is like [Object.SetAlarm], for an alarm that removes data which users have already deleted.
// The command erase first waits until OnAlarm has returned without setting another cleanup alarm.
func (o Object) SetCleanupAlarm(dueTime time.Time) error {
	return engine.Object(o).SetCleanupAlarm(dueTime)
}

// GetAlarm returns when the object's alarm is due, or the zero time if it has none.
func (o Object) GetAlarm() (time.Time, error) { return engine.Object(o).GetAlarm() }

// DeleteAlarm cancels the object's alarm, if it has one.
func (o Object) DeleteAlarm() error { return engine.Object(o).DeleteAlarm() }

// GetInstance returns the instance of object, which must have type T, and
// constructs it if necessary. Objects call each other through it, as ordinary
// method calls within the current turn. Do not keep the instance beyond the turn.
func GetInstance[T any](object Object) (instance T, err error) {
	value, err := engine.Object(object).GetInstance()
	if err != nil {
		return instance, err
	}
	instance, hasType := value.(T)
	if !hasType {
		return instance, fmt.Errorf("roomd: instance of object %q has type %T, not %v", object.Path(), value, reflect.TypeFor[T]())
	}
	return instance, nil
}

// ValidateChildName returns an error unless name can be an element of a URL path:
// 1 to [MaxChildNameSize] bytes of UTF-8, without a slash, and neither "." nor "..".
func ValidateChildName(name string) error {
	return engine.ValidateChildName(name)
}
