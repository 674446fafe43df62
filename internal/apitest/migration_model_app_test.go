package apitest_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd"
)

var (
	modelPaths   = []string{"", "a", "a/a", "a/b", "a/a/a", "b", "b/a", "c"}
	modelPadding = make([]byte, 1<<20)
)

const (
	// migrationCloseCode marks a close that a migration caused. Its reason is a key of modelApp.closingCalls.
	migrationCloseCode = 4001
	// migrationClose is the modelCall.function of an OnClose for such a socket, in the turn that closed it.
	migrationClose = "OnClose after Migrate"
	// socketClose is the function of a modelCall whose path is the ID of the socket of a running OnClose.
	socketClose = "close of socket"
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
	schema uint32
	faults map[modelCall]func() error
	// usesPadding lets functions fill much of a turn, and isPassive disables the random operations.
	usesPadding, isPassive bool
	// targetPaths has the objects of the random operations.
	targetPaths []string
	// isTypeMissing omits the type of the children named "b" from ChildTypes.
	isTypeMissing bool
	// closingPath has the object whose Migrate closes its bulk sockets and writes 10 MiB, or is empty.
	closingPath string

	callStack []modelCall
	// failedCalls has the calls that were running at each of the current turn's failureCount faults.
	failedCalls               []modelCall
	failureCount, paddingSize int
	// directlyFailedCalls has the calls that were running at a fault or a missing type, but not those that got only a rejection.
	directlyFailedCalls []modelCall
	// missingTypeCount counts the errors for the missing type that functions got in the current turn.
	missingTypeCount int
	// hasMissingType says that the running function got such an error, and hasOtherError that it got any other.
	hasMissingType, hasOtherError bool
	// hasOverflowed says that a function of the current turn saw it exceed MaxTurnSize together with its migrations.
	hasOverflowed bool
	// hasClosedBulkSocket says that a function of the current turn called Close on a bulk socket.
	hasClosedBulkSocket bool
	// closingCalls has the calls that were running when a migration of the current turn closed a socket.
	closingCalls map[string][]modelCall
	closeCount   int
	// loadingCalls has, by path, the calls that last caused an object's migration in the current turn.
	// They are not running when that migration is repeated in order to commit ahead of the event.
	loadingCalls map[string][]modelCall
}

func (a *modelApp) beginTurn() {
	a.failedCalls, a.failureCount, a.paddingSize, a.missingTypeCount = nil, 0, 0, 0
	a.directlyFailedCalls = nil
	a.hasOverflowed, a.hasClosedBulkSocket = false, false
	a.closingCalls = map[string][]modelCall{}
	a.loadingCalls = map[string][]modelCall{}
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

func (a *modelApp) isCausedByMigration() bool {
	return a.isMigrating() || slices.ContainsFunc(a.callStack, func(call modelCall) bool { return call.function == migrationClose })
}

// listCausingCalls returns the running calls, those that closed the sockets whose OnClose is running, and those that need a repeated migration.
func (a *modelApp) listCausingCalls() (calls []modelCall) {
	if len(a.callStack) > 0 && a.callStack[0].function == "Migrate" {
		calls = slices.Clone(a.loadingCalls[a.callStack[0].path])
	}
	for _, call := range a.callStack {
		if calls = append(calls, call); call.function == "Close" {
			calls = append(calls, a.closingCalls[call.path]...)
		}
	}
	return calls
}

func (a *modelApp) recordFailure() {
	a.failedCalls = append(a.failedCalls, a.listCausingCalls()...)
	a.directlyFailedCalls = append(a.directlyFailedCalls, a.listCausingCalls()...)
	a.failureCount++
}

// recordError notes the failures that the runtime causes without an injected fault.
func (a *modelApp) recordError(err error) {
	a.hasOverflowed = a.hasOverflowed || strings.Contains(err.Error(), overflowText)
	if strings.Contains(err.Error(), interruptedText) || a.isRejectionOfFailedMigration(err) {
		a.failedCalls = append(a.failedCalls, a.listCausingCalls()...)
	}
	if strings.Contains(err.Error(), missingTypeText) {
		a.directlyFailedCalls = append(a.directlyFailedCalls, a.listCausingCalls()...)
		a.hasMissingType = true
		a.missingTypeCount++
	} else {
		a.hasOtherError = true
	}
}

// isRejectionOfFailedMigration reports whether err rejects the migration of an object whose own migration failed in the current turn.
func (a *modelApp) isRejectionOfFailedMigration(err error) bool {
	return slices.ContainsFunc(a.failedCalls, func(call modelCall) bool {
		return call.function == "Migrate" && strings.Contains(err.Error(), fmt.Sprintf("%q: %s", strings.Trim(call.path, "/"), rejectedText))
	})
}

// isCloseBlocked reports whether the close of socketID, for the object at path, needed a migration that failed in the current turn.
func (a *modelApp) isCloseBlocked(path, socketID string) bool {
	return a.isTypeMissing && strings.Contains(path, "/b/") || slices.ContainsFunc(a.failedCalls, func(call modelCall) bool {
		return call.function == "Migrate" && strings.HasPrefix(path, call.path) || call == modelCall{"New", path} || call == modelCall{socketClose, socketID}
	})
}

// isObjectBlocked reports whether the current turn had eight failures, or one that the object at path or one of its closes needed.
// Unlike isCloseBlocked, it does not trust the runtime's rejections.
func (a *modelApp) isObjectBlocked(path string) bool {
	const maxBlockedObjects = 8
	isTypeMissing := func(path string) bool { return a.isTypeMissing && strings.Contains(path, "/b/") }
	failureCount := a.failureCount + a.missingTypeCount
	for _, modelPath := range modelPaths {
		if isTypeMissing(formatModelPath(modelPath)) {
			failureCount++
		}
	}
	return failureCount >= maxBlockedObjects || isTypeMissing(path) || slices.ContainsFunc(a.directlyFailedCalls, func(call modelCall) bool {
		switch call.function {
		case "Migrate":
			return strings.HasPrefix(path, call.path)
		case "New", "OnClose", migrationClose:
			return call.path == path
		default:
			return false // The handler that called Delete is not needed for the closes of its own object.
		}
	})
}

func (a *modelApp) closeSocket(socket roomd.Socket) error {
	a.hasClosedBulkSocket = a.hasClosedBulkSocket || socket.Subject() == bulkSubject
	if !a.isCausedByMigration() {
		return socket.Close(roomd.CloseNormal, "")
	}
	a.closeCount++
	reason := strconv.Itoa(a.closeCount)
	a.closingCalls[reason] = a.listCausingCalls()
	return socket.Close(migrationCloseCode, reason)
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
func (a *modelApp) runFunction(function string, object roomd.Object, body func() error) (err error) {
	call, root, initialPaddingSize := modelCall{function, formatModelPath(object.Path())}, getRoot(object), a.paddingSize
	a.callStack = append(a.callStack, call)
	outerHasMissingType, outerHasOtherError := a.hasMissingType, a.hasOtherError
	a.hasMissingType, a.hasOtherError = false, false
	err = errInjected // unless the function returns
	defer func() {
		// A missing type blocks nothing if the function ignores it and succeeds.
		if a.hasMissingType && (err != nil || a.hasOtherError) {
			a.failedCalls = append(a.failedCalls, a.listCausingCalls()...)
		}
		a.hasMissingType, a.hasOtherError = outerHasMissingType, outerHasOtherError
		if function == "Migrate" && a.paddingSize-initialPaddingSize >= roomd.MaxTurnSize {
			a.recordFailure()
		}
		a.callStack = a.callStack[:len(a.callStack)-1]
	}()
	if err := cmp.Or(a.runOperations(root), body(), a.runOperations(root)); err != nil {
		return err
	}
	if fault := a.faults[call]; fault != nil && a.isCausedByMigration() {
		a.recordFailure()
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
	isRemovable := !slices.ContainsFunc(a.callStack, func(call modelCall) bool {
		return (call.function == "Migrate" || call.function == "New") && strings.HasPrefix(call.path, path)
	})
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
	if len(a.callStack) > 0 && !a.isMigrating() {
		a.loadingCalls[formatModelPath(object.Path())] = a.listCausingCalls()
	}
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
		if isClosing && errors.Is(err, roomd.ErrLimitExceeded) {
			a.recordFailure() // It has also rewritten stored closes.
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
			a.recordFailure()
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
	a.callStack = append(a.callStack, modelCall{socketClose, socket.ID()})
	defer func() { a.callStack = a.callStack[:len(a.callStack)-1] }()
	if status.Code != migrationCloseCode || a.closingCalls[status.Reason] == nil {
		return i.handleEvent("OnClose", object, "handle", "close"+socket.ID())
	}
	a.callStack = append(a.callStack, modelCall{"Close", status.Reason}) // for listCausingCalls
	defer func() { a.callStack = a.callStack[:len(a.callStack)-1] }()
	return i.handleEvent(migrationClose, object, "handle", "close"+socket.ID())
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
