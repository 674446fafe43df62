package apitest_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
)

var (
	modelPaths   = []string{"", "a", "a/a", "a/b", "a/a/a", "b", "b/a", "c"}
	modelPadding = make([]byte, 1<<20)
)

const (
	// migrationClose is the modelCall.function of an OnClose that runs in the turn of a migration, after Migrate has returned.
	migrationClose = "OnClose after Migrate"
	// bulkSubject marks the sockets with a large attachment. They are numerous, so they cause no random operations.
	bulkSubject = "bulk"
)

// modelCall is a function of the application, for the object at a path such as "/" or "/a/b/".
type modelCall struct{ function, path string }

// modelApp is an application whose functions call random operations on random objects. They
// return, replace, ignore or recover failures at random, and cause one only as part of a migration.
type modelApp struct {
	t      *testing.T
	random *rand.Rand
	host   *apptest.Host
	// hasSlowHandlers makes restarts costly, which causes inline migrations.
	hasSlowHandlers bool
	schema          uint32
	faults          map[modelCall]func() error
	// usesPadding lets functions fill much of a turn, and isPassive disables the random operations.
	usesPadding, isPassive bool
	// targetPaths has the objects of the random operations.
	targetPaths []string
	// isTypeMissing omits the type of the children named "b" from ChildTypes.
	isTypeMissing bool
	// closingPath has the object whose Migrate closes its bulk sockets and writes 10 MiB, or is empty.
	closingPath string

	callStack       []modelCall
	isMigrationTurn bool
	// failureCount is the number of the current turn's faults, and paddingSize what its functions have added.
	failureCount, paddingSize int
	// missingTypeCount counts the errors for the missing type that functions got in the current turn.
	missingTypeCount int
	// hasClosedBulkSocket says that a function of the current turn called Close on a bulk socket.
	hasClosedBulkSocket bool
}

func (a *modelApp) beginTurn(isMigrationTurn bool) {
	a.isMigrationTurn, a.hasClosedBulkSocket = isMigrationTurn, false
	a.failureCount, a.paddingSize, a.missingTypeCount = 0, 0, 0
}

func (a *modelApp) newType() *roomd.Type {
	tasks := map[string]roomd.TaskFunc{"task": func(context.Context, roomd.Task) ([]byte, error) { return nil, nil }}
	child := &roomd.Type{Name: "node", New: a.newInstance, Migrate: a.migrateObject, Tasks: tasks}
	childTypes := []*roomd.Type{child}
	if !a.isTypeMissing {
		childTypes = append(childTypes, &roomd.Type{Name: "optional", New: a.newInstance, Migrate: a.migrateObject, Tasks: tasks})
	}
	return &roomd.Type{Name: "root", Schema: a.schema, New: a.newInstance, Migrate: a.migrateObject, Tasks: tasks, ChildTypes: childTypes}
}

func formatModelPath(path string) string { return strings.TrimSuffix("/"+path, "/") + "/" }

func (a *modelApp) drawFaults() {
	a.faults = map[modelCall]func() error{}
	for range a.random.IntN(5) {
		call := modelCall{chooseElement(a.random, "Migrate", "New", "OnClose", migrationClose), formatModelPath(chooseElement(a.random, modelPaths...))}
		a.faults[call] = chooseElement(a.random,
			func() error { return errInjected },
			func() error { return roomd.ErrNotFound },
			func() error { return roomd.Refuse(4000, "") },
			func() error { return &roomd.CloseError{Code: 4000} },
			func() error { panic(errInjected) },
		)
	}
}

func (a *modelApp) isMigrating() bool {
	return slices.ContainsFunc(a.callStack, func(call modelCall) bool { return call.function == "Migrate" })
}

func (a *modelApp) recordError(err error) {
	if strings.Contains(err.Error(), missingTypeText) {
		a.missingTypeCount++
	}
}

func (a *modelApp) closeSocket(socket roomd.Socket) error {
	a.hasClosedBulkSocket = a.hasClosedBulkSocket || socket.Subject() == bulkSubject
	return socket.Close(roomd.CloseNormal, "")
}

func getRoot(object roomd.Object) roomd.Object {
	for object.Path() != "" {
		object = must(object.GetParent())
	}
	return object
}

// emitFact ignores the error of a turn that is too large, because that turn must not commit.
func emitFact(root roomd.Object, fact string, object roomd.Object, argument any) {
	_ = root.Broadcast(roomd.Text(fmt.Sprint(fact, " ", formatModelPath(object.Path()), " ", argument)))
}

func (a *modelApp) addPadding(object roomd.Object, mebibytes int) (err error) {
	if !a.usesPadding {
		return nil
	}
	a.paddingSize += mebibytes * len(modelPadding)
	for index := 0; index < mebibytes && err == nil; index++ {
		if index%2 == 0 {
			err = object.Broadcast(roomd.Frame{Data: modelPadding, Binary: true})
		} else {
			err = object.Storage().Put(fmt.Sprint("padding", index), modelPadding)
		}
	}
	return err
}

// runFunction runs body among random operations, and then the function's fault.
func (a *modelApp) runFunction(function string, object roomd.Object, body func() error) error {
	call, root := modelCall{function, formatModelPath(object.Path())}, getRoot(object)
	if a.isMigrationTurn {
		assert.Contains(a.t, []string{"Migrate", "New", "OnClose", migrationClose}, function)
	} else if function == "Migrate" {
		assert.True(a.t, slices.ContainsFunc(a.host.Needs, func(need app.MigrationNeed) bool { return need.Kind == app.NeedInline }))
	} else if a.hasSlowHandlers {
		a.host.Elapsed += 10 * time.Millisecond
	}
	a.callStack = append(a.callStack, call)
	defer func() {
		if function == "Migrate" && a.isMigrationTurn && a.paddingSize >= roomd.MaxTurnSize {
			a.failureCount++
		}
		a.callStack = a.callStack[:len(a.callStack)-1]
	}()
	if err := cmp.Or(a.runOperations(root), body(), a.runOperations(root)); err != nil {
		return err
	}
	if fault := a.faults[call]; fault != nil && a.isMigrationTurn {
		a.failureCount++
		return fault()
	}
	return nil
}

func (a *modelApp) runOperations(root roomd.Object) error {
	if a.isPassive || a.random.IntN(3) != 0 {
		return nil
	}
	if a.random.IntN(2) == 0 {
		defer func() { _ = recover() }()
	}
	err := a.runOperation(root)
	if err == nil || err == roomd.ErrNotFound || err == roomd.ErrStaleHandle { //nolint:errorlint // A failed Migrate can wrap them.
		return nil
	}
	a.recordError(err)
	if a.random.IntN(8) == 0 {
		panic(err)
	}
	return chooseElement[error](a.random, nil, nil, nil, nil, err, err, errInjected, &roomd.CloseError{Code: 4000})
}

func findObject(root roomd.Object, path string) (object roomd.Object, err error) {
	object = root
	for name := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '/' }) {
		if object, err = object.GetChild(name); err != nil {
			break
		}
	}
	return object, err
}

func (a *modelApp) runOperation(root roomd.Object) error {
	object, err := findObject(root, chooseElement(a.random, a.targetPaths...))
	if err != nil {
		return err
	}
	// Migrate and New fail if their own object is deleted or aborted, and New cannot use its own instance.
	path := formatModelPath(object.Path())
	canRemove := func(path string) bool {
		return !slices.ContainsFunc(a.callStack, func(call modelCall) bool {
			return (call.function == "Migrate" || call.function == "New") && strings.HasPrefix(call.path, path)
		})
	}
	isRemovable := canRemove(path)
	if name := chooseElement(a.random, "a", "b"); a.random.IntN(25) == 0 && canRemove(path+name+"/") {
		if err = object.DiscardChild(name); err == nil {
			emitFact(root, "discard", object, name)
		}
		return err
	}
	switch choice := a.random.IntN(12); {
	case choice < 3 && path == "/":
		if isRemovable && choice == 0 {
			emitFact(root, "delete-room", root, "") // The handle is stale afterwards.
			err = root.Delete()
		}
	case choice < 2 && isRemovable:
		if err = object.Delete(); err == nil {
			emitFact(root, "delete", object, "")
		}
	case choice < 3 && isRemovable:
		err = object.Abort()
	case choice < 5 && !slices.Contains(a.callStack, modelCall{"New", path}):
		_, err = roomd.GetInstance[*modelInstance](object)
	case choice < 8:
		emitFact(root, "expect", object, "alarm"+path)
		err = object.SetAlarm(object.Now().Add(time.Second))
	case choice < 9:
		id, _ := object.StartTask("task", nil)
		emitFact(root, "expect", object, fmt.Sprint("task", id))
	default:
		sockets, _ := collectValues(object.ListSockets(""))
		if len(sockets) > 0 && choice < 11 {
			sockets = []roomd.Socket{chooseElement(a.random, sockets...)}
		}
		for _, socket := range sockets {
			err = cmp.Or(err, a.closeSocket(socket))
		}
	}
	return err
}

// formatVersion returns what an object stores, and attaches to its sockets, under schema.
func formatVersion(object roomd.Object, schema uint32) string {
	return fmt.Sprint(formatModelPath(object.Path()), schema)
}

func getVersion(object roomd.Object) string { return string(must(object.Storage().Get("version"))) }

func setSocketVersion(socket roomd.Socket, version string) error {
	return errors.Join(socket.SetAttachment([]byte(version)), socket.SetTags(version))
}

func setBulkAttachment(socket roomd.Socket, version string) error {
	return socket.SetAttachment(append([]byte(version), modelPadding[:roomd.MaxAttachmentSize-len(version)]...))
}

func getSocketVersion(socket roomd.Socket) string {
	version, _, _ := bytes.Cut(must(socket.GetAttachment()), []byte{0})
	return string(version)
}

func (a *modelApp) assertSocketVersion(object roomd.Object, socket roomd.Socket) {
	version := formatVersion(object, a.schema)
	assert.Equal(a.t, []string{version, version}, append(must(socket.GetTags()), getSocketVersion(socket)))
}

func (a *modelApp) migrateObject(object roomd.Object, fromSchema uint32) error {
	assert.Equal(a.t, formatVersion(object, fromSchema), getVersion(object))
	root, version := getRoot(object), formatVersion(object, a.schema)
	emitFact(root, "begin-migration", object, fromSchema)
	isClosing := formatModelPath(object.Path()) == a.closingPath
	err := a.runFunction("Migrate", object, func() error {
		for socket, err := range object.ListSockets(chooseElement(a.random, "", formatVersion(object, fromSchema))) {
			if getSocketVersion(must(socket, err)) != formatVersion(object, fromSchema) {
				continue
			}
			if socket.Subject() != bulkSubject {
				_ = a.runOperations(root)
			}
			_ = setSocketVersion(socket, version)
			if isClosing && socket.Subject() == bulkSubject {
				_ = errors.Join(a.closeSocket(socket), setBulkAttachment(socket, version))
			}
		}
		mebibytes := chooseElement(a.random, 0, 0, 0, 0, 6, 6, 10, 17)
		if isClosing {
			mebibytes = 10
		}
		err := errors.Join(object.Storage().Put("version", []byte(version)), a.addPadding(object, mebibytes))
		if isClosing && a.isMigrationTurn && errors.Is(err, roomd.ErrLimitExceeded) {
			a.failureCount++ // It has also rewritten stored closes.
		}
		return err
	})
	if err == nil {
		emitFact(root, "end-migration", object, "")
	}
	return err
}

type modelInstance struct {
	roomd.BaseHandler
	app             *modelApp
	isFromMigration bool
}

func (a *modelApp) newInstance(object roomd.Object) (roomd.Handler, error) {
	if getVersion(object) == "" {
		emitFact(getRoot(object), "create", object, "")
		_ = object.Storage().Put("version", []byte(formatVersion(object, a.schema)))
	}
	if !slices.Contains(a.callStack, modelCall{"Migrate", formatModelPath(object.Path())}) {
		assert.Equal(a.t, formatVersion(object, a.schema), getVersion(object), "New")
	}
	return &modelInstance{app: a, isFromMigration: a.isMigrating()}, a.runFunction("New", object, func() error { return nil })
}

// handleEvent emits fact for event. The model ignores an empty fact.
func (i *modelInstance) handleEvent(function string, object roomd.Object, fact, event string) error {
	a, root := i.app, getRoot(object)
	assert.Equal(a.t, formatVersion(object, a.schema), getVersion(object), function)
	assert.True(a.t, a.isMigrating() || !i.isFromMigration, "%s uses an instance from within Migrate", function)
	emitFact(root, fact, object, event)
	return a.runFunction(function, object, func() error {
		if function == "OnClose" { // Several calls could exceed the turn size without any migration.
			return nil
		}
		mebibytes := chooseElement(a.random, 0, 0, 0, 0, 0, 10)
		if function == migrationClose {
			mebibytes = chooseElement(a.random, 0, 0, 0, 6, 10, 17)
		}
		err := a.addPadding(root, mebibytes)
		if errors.Is(err, roomd.ErrStaleHandle) {
			return nil
		}
		if err != nil && function == migrationClose {
			a.failureCount++
		}
		return err
	})
}

func (i *modelInstance) OnChildOpen(object roomd.Object, name string, _ *roomd.Request) error {
	if name != "b" {
		return getError(object.EnsureChild("node", name))
	}
	if i.app.isTypeMissing {
		return nil
	}
	return getError(object.EnsureChild("optional", name))
}

func (i *modelInstance) OnOpen(object roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	version := formatVersion(object, i.app.schema)
	must(0, setSocketVersion(socket, version))
	if socket.Subject() == bulkSubject {
		emitFact(getRoot(object), "expect", object, "close"+socket.ID())
		return setBulkAttachment(socket, version)
	}
	return i.handleEvent("OnOpen", object, "expect", "close"+socket.ID())
}

func (i *modelInstance) OnFrame(object roomd.Object, socket roomd.Socket, _ roomd.Frame) error {
	i.app.assertSocketVersion(object, socket)
	return i.handleEvent("OnFrame", object, "", "")
}

func (i *modelInstance) OnClose(object roomd.Object, socket roomd.Socket, status roomd.CloseStatus) error {
	a := i.app
	a.assertSocketVersion(object, socket)
	if socket.Subject() == bulkSubject {
		emitFact(getRoot(object), "handle", object, "close"+socket.ID())
		return nil
	}
	function := "OnClose"
	if a.isMigrationTurn && !a.isMigrating() {
		function = migrationClose
	}
	return i.handleEvent(function, object, "handle", "close"+socket.ID())
}

func (i *modelInstance) OnAlarm(object roomd.Object, alarm roomd.Alarm) error {
	assert.Zero(i.app.t, alarm.RetryCount)
	return i.handleEvent("OnAlarm", object, "handle", "alarm"+formatModelPath(object.Path()))
}

func (i *modelInstance) OnTaskResult(object roomd.Object, result roomd.TaskResult) error {
	return i.handleEvent("OnTaskResult", object, "handle", fmt.Sprint("task", result.ID))
}

func (i *modelInstance) OnRequest(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
	if a := i.app; a.closingPath != "" && a.random.IntN(2) == 0 {
		if _, err := findObject(root, a.closingPath); err != nil {
			a.recordError(err)
		}
		return roomd.Response{}, a.addPadding(root, 10)
	}
	return roomd.Response{}, i.handleEvent("OnRequest", root, "", "")
}
