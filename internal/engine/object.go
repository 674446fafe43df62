package engine

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"
)

// Object is the counterpart of roomd.Object, which documents it.
type Object struct {
	state *objectState
	stamp turnStamp
}

func (o Object) checkHandle() error {
	if o.state == nil || o.state.room.activeTurn.Load() != o.stamp.number {
		return ErrStaleHandle
	}
	if o.state.isUnloaded {
		return ErrStaleHandle
	}
	return nil
}

func (o Object) RoomID() string { return o.state.room.config.ID.Name() }

func (o Object) Name() string { return o.state.record.name }

func (o Object) Path() string { return o.state.path }

func (o Object) TypeName() string { return o.state.definition.Name }

func (o Object) Now() time.Time { return time.Unix(0, o.stamp.unixNano) }

func (o Object) Epoch() uint64 {
	return uint64(o.state.room.config.Epoch)
}

func (o Object) StoredFormat() (int, error) {
	if err := o.checkHandle(); err != nil {
		return 0, err
	}
	return int(o.state.room.turn.format), nil
}

func (o Object) Logger() *slog.Logger {
	if o.Path() == "" {
		return o.state.room.newLogger()
	}
	return o.state.room.newLogger().With("object", o.Path())
}

func (o Object) Storage() Storage { return Storage{o} }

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

func (o Object) Abort() error {
	if err := o.checkHandle(); err != nil {
		return err
	}
	o.state.unloadSubtree()
	return nil
}

func (o Object) Delete() error {
	if err := o.checkHandle(); err != nil {
		return err
	}
	object, r := o.state, o.state.room
	if err := object.closeSubtreeSockets(deletedStatus); err != nil {
		return err
	}
	// A close handler may have aborted or deleted the object, and reused its name.
	if _, exists := r.cache.Get(object.prefix + objectRecordInfix); exists {
		object.deleteSubtree()
	}
	return nil
}

var deletedStatus = CloseStatus{Code: CloseNormal, Reason: "object deleted"}

// closeSubtreeSockets closes the sockets of the object and its descendants, and runs the close handlers.
func (o *objectState) closeSubtreeSockets(status CloseStatus) error {
	o.room.requeueCloseHandlers(o.prefix)
	o.closeSocketsBeforeDelete(status)
	return o.room.callOrFailTurn(o.runCloseHandlersBeforeDelete, func(cause error) error {
		return fmt.Errorf("roomd: close the sockets of object %q: %w", o.path, cause)
	})
}

func (o Object) DiscardChild(name string) error {
	if err := o.checkHandle(); err != nil {
		return err
	}
	prefix, found := o.state.findChildPrefix(name)
	if !found {
		return ErrNotFound
	}
	// The child is not loaded, because that is what may fail.
	r := o.state.room
	child := &objectState{room: r, prefix: prefix, parent: o.state, path: strings.TrimPrefix(o.Path()+"/"+name, "/")}
	r.readRecord(prefix+objectRecordInfix, &child.record)
	r.requeueCloseHandlers(prefix)
	child.closeSocketsBeforeDelete(deletedStatus)
	r.turn.pendingCloses = slices.DeleteFunc(r.turn.pendingCloses, func(closed *closeRecord) bool { return closed.isInSubtree(prefix) })
	child.deleteSubtree()
	return nil
}

// deleteSubtree removes the keys and the instances of the object and its descendants, whose sockets are closed.
func (o *objectState) deleteSubtree() {
	o.deleteKeys()
	o.room.clearTaskInputs(o.prefix)
}

// deleteKeys is deleteSubtree without its effect on tasks.
func (o *objectState) deleteKeys() {
	r := o.room
	if loaded := r.objects[o.prefix]; loaded != nil {
		loaded.unloadSubtree()
	}
	if o.parent != nil {
		r.deleteKey(o.parent.getChildNameKey(o.record.name))
	}
	o.saveDocumentRecords()
	r.deleteKeyRange(o.prefix, getPrefixEnd(o.prefix))
	r.deleteOrphanedAlarms(timerPrefix)
	o.recordDeletion()
}

// closeSocketsBeforeDelete closes the sockets of the subtree. Each tag has an index entry in the socket's object and in
// each ancestor, so a large turn deletes the indexes within the subtree as ranges. A small one deletes
// single keys, because each of those lets OnClose put more on full storage.
func (o *objectState) closeSocketsBeforeDelete(status CloseStatus) {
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
		socket.closeWithStatus(status)
	}
	r.deleteIndexEntries(ancestorKeys)
}

// GetInstance returns [Handler.GetInstance] of the object's handler, which it constructs if necessary.
func (o Object) GetInstance() (any, error) {
	if err := o.checkHandle(); err != nil {
		return nil, err
	}
	if err := o.state.ensureHandler(); err != nil {
		return nil, err
	}
	return o.state.handler.GetInstance(), nil
}

// GetRefusalCode returns the close code with which the room's type refuses a socket.
func (o Object) GetRefusalCode() int { return o.state.room.definition.refusalCode }
