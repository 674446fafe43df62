package engine

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
)

// objectState is a loaded object.
type objectState struct {
	room       *room
	definition *Type
	prefix     string
	path       string
	depth      int
	record     objectRecord
	parent     *objectState
	children   map[string]*objectState // the loaded ones, by name

	// handler is nil until an event or a call needs the instance.
	handler        Handler
	instanceSize   int
	isConstructing bool
	// isConverting says that a step of the object's migration or revert is running.
	isConverting bool
	// timerCount counts the instance's pending timers.
	timerCount int
	// failedTask is the result that OnTaskResult is handling, if it has an error and its task has not been started again.
	failedTask *TaskResult
	// isUsed says that a turn obtained a handle since the last eviction.
	isUsed     bool
	isUnloaded bool
}

func (o *objectState) newHandle() Object {
	o.isUsed = true
	o.room.turn.hasCreatedHandle = true
	return Object{o, o.room.turn.turnStamp}
}

func (o *objectState) saveRecord() { o.room.writeRecord(o.prefix+objectRecordInfix, &o.record) }

// failTurn makes err fail the turn even if the handler ignores it, because
// application code stopped midway and its partial writes must not commit.
func (r *room) failTurn(err error) error {
	r.turn.failure = cmp.Or(r.turn.failure, err)
	return err
}

var errPanicked = errors.New("the function panicked")

// callOrFailTurn fails the turn with the result of wrapError unless call returns nil. That includes
// a panic, which the handler that caused the call could otherwise recover.
func (r *room) callOrFailTurn(call func() error, wrapError func(cause error) error) (err error) {
	err = errPanicked // until call returns
	defer func() {
		if err != nil {
			err = r.failTurn(wrapError(err))
		}
	}()
	return call()
}

// activateRoot is like activateObject, and creates the root if the room has none.
func (r *room) activateRoot() (*objectState, error) {
	if _, exists := r.cache.Get(rootPrefix + objectRecordInfix); !exists {
		r.discardCopyInPlace()
		r.createObject(rootPrefix, objectRecord{id: r.allocateID()})
	}
	return r.activateObject(rootPrefix)
}

func (r *room) createObject(prefix string, record objectRecord) {
	r.assignSchema(&record)
	record.creationEpoch = r.config.Epoch
	r.writeRecord(prefix+objectRecordInfix, &record)
}

// activateObject loads an existing object and constructs its instance.
func (r *room) activateObject(prefix string) (*objectState, error) {
	object, err := r.loadObject(prefix)
	if err != nil {
		return nil, err
	}
	return object, object.ensureHandler()
}

// callObject delivers an event to the object at prefix. It discards the event if
// the object has been deleted, which the migration of an ancestor may do just now.
func (r *room) callObject(prefix string, call func(Handler, Object) error) error {
	object, err := r.loadObject(prefix)
	if err == nil && (object.handler == nil || r.turn.revert.isActive) {
		err = object.constructForEvent()
	}
	if err == nil {
		return call(object.handler, object.newHandle())
	}
	if errors.Is(err, ErrNotFound) {
		return r.turn.failure
	}
	return err
}

// loadObject loads an existing object and its ancestors, with the current schema. It returns no object to a turn
// that has failed, because a handler could then read what an interrupted Migrate has partly converted.
func (r *room) loadObject(prefix string) (*objectState, error) {
	if r.turn.failure != nil {
		return nil, r.turn.failure
	}
	if r.record.isInstallingCopy { // Its step has failed: see continueInstallation.
		return nil, r.failTurn(errStorageFull)
	}
	if object := r.objects[prefix]; object != nil {
		return object, nil
	}
	object := &objectState{room: r, definition: r.definition.Type, prefix: prefix}
	if !r.readRecord(prefix+objectRecordInfix, &object.record) {
		return nil, ErrNotFound
	}
	if prefix != rootPrefix {
		parent := r.objects[object.record.parentPrefix]
		if parent == nil {
			// The parent's migration may load or delete this object, so start again after it.
			if _, err := r.loadObject(object.record.parentPrefix); err != nil {
				return nil, err
			}
			return r.loadObject(prefix)
		}
		object.parent, object.depth = parent, parent.depth+1
		object.path = strings.TrimPrefix(parent.path+"/"+object.record.name, "/")
		if object.definition = r.definition.childTypes[object.record.typeName]; object.definition == nil {
			return nil, object.newMissingTypeError()
		}
	}
	if err := object.checkMigratable(); err != nil {
		return nil, err
	}
	if object.parent != nil {
		object.parent.attachChild(object)
	}
	r.objects[prefix] = object
	if err := object.migrateSchema(object.chooseSchema()); err != nil {
		return nil, err
	}
	return object, nil
}

func (o *objectState) attachChild(child *objectState) {
	if o.children == nil {
		o.children = map[string]*objectState{}
	}
	o.children[child.record.name] = child
}

func (o *objectState) ensureHandler() error {
	if o.room.turn.revert.isActive {
		return errInstanceInRevert
	}
	if o.handler != nil {
		return nil
	}
	if o.isConstructing {
		return fmt.Errorf("roomd: instance of object %q is needed by its own New function", o.path)
	}
	if !o.isConverting { // The instance's code needs the build's schema, which chooseSchema may not have chosen.
		if err := o.migrateSchema(o.room.definition.Schema); err != nil {
			return err
		}
	}
	return o.room.callAndTrackMissingType(func() error {
		return o.room.callOrFailTurn(o.constructHandler, func(cause error) error {
			return fmt.Errorf("roomd: construct object %q: %w", o.path, cause)
		})
	})
}

// callConstructor also ends the construction after a panic, which a handler can recover.
func (o *objectState) callConstructor(handle Object) (Handler, error) {
	o.isConstructing = true
	o.room.turn.constructionDepth++
	defer func() {
		o.room.turn.constructionDepth--
		o.isConstructing = false
	}()
	return o.definition.New(handle)
}

func (o *objectState) constructHandler() error {
	handle := o.newHandle()
	if onConstruction := o.room.config.OnConstruction; onConstruction != nil && o.room.turn.constructionDepth == 0 {
		onConstruction(true)
		defer onConstruction(false)
	}
	handler, err := o.callConstructor(handle)
	if err == nil && handler != nil {
		if instance, isDiscarder := handler.GetInstance().(Discarder); isDiscarder {
			o.room.discards.addInstance(o, instance)
		}
	}
	if err == nil && handler == nil {
		err = fmt.Errorf("the New function of type %q returned a nil Handler", o.definition.Name)
	}
	if err = cmp.Or(err, handle.checkHandle()); err != nil {
		return err
	}
	o.handler = handler
	if t := &o.room.turn; t.migrationDepth > 0 {
		t.migrationInstances = append(t.migrationInstances, o)
	}
	return nil
}

func (o *objectState) unloadSubtree() {
	for _, child := range o.children {
		child.unloadSubtree()
	}
	o.isUnloaded = true
	o.clearInstanceTimers()
	o.room.discards.discardInstance(o)
	o.room.instanceSize -= o.instanceSize
	delete(o.room.objects, o.prefix)
	if o.parent != nil {
		delete(o.parent.children, o.record.name)
	}
}

// evictIdleChildren unloads the descendants whose whole subtree is unused and has no timer.
func (o *objectState) evictIdleChildren() {
	for _, child := range o.children {
		if child.evictIdleChildren(); !child.isUsed && child.timerCount == 0 && len(child.children) == 0 {
			child.unloadSubtree()
			o.room.cache.Evict(child.prefix, getPrefixEnd(child.prefix))
		}
		child.isUsed = false
	}
}
