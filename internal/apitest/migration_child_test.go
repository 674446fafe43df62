package apitest_test

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func loadChild(object roomd.Object) error { return getError(object.GetChild("child")) }

// findMigratedType returns what a host would know if the turn of event timed out, at its end or where it calls [runtime.Goexit]. It commits nothing.
func findMigratedType(t *testing.T, host *apptest.Host, event app.Event) (migratedType string) {
	room := host.Application.NewRoom(app.RoomConfig{
		ID: "root/test", Epoch: host.Epoch, Logger: slog.New(slog.DiscardHandler),
		Load:             func(keys protocol.KeyRange) (protocol.Page, error) { return host.Store.Load(keys), nil },
		OnChildMigration: func(typeName string) { migratedType = typeName },
	})
	defer room.Close()
	event.Time = host.Now
	result := make(chan error, 1)
	go func() {
		defer close(result)
		result <- room.RunTurn(&event, &app.Effects{})
	}()
	require.NoError(t, <-result)
	return migratedType
}

// runInterruptedTurn runs event as a host does after its first attempt has timed out.
func runInterruptedTurn(t *testing.T, host *apptest.Host, event app.Event) {
	event.RecordInterruption(errInjected, findMigratedType(t, host, event))
	host.RunTurn(event)
}

func succeedMigration(roomd.Object, uint32) error { return nil }

// newHostWithUnmigratedChild returns a room with the socket 1, whose root has schema 1 and whose child does not.
func newHostWithUnmigratedChild(t *testing.T, migrateChild migrateFunc) (*apptest.Host, *recorder) {
	host, handler := newHost()
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error { return getError(root.EnsureChild("node", "child")) }))
	deploySchema(host, handler, 1, nil, migrateChild)
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann"}))
	return host, handler
}

func TestTimeoutInAChildMigrationKeepsTheEventsOfItsParent(t *testing.T) {
	isHanging := true
	host, handler := newHostWithUnmigratedChild(t, func(roomd.Object, uint32) error {
		if isHanging {
			runtime.Goexit()
		}
		return nil
	})
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		return errors.Join(getError(root.StartTask("echo", nil)), root.SetAlarm(host.Now))
	}))
	handler.onAlarm = loadChild
	handler.onClose = func(object roomd.Object, _ roomd.Socket) error { return loadChild(object) }
	handler.onTaskResult = func(object roomd.Object, _ roomd.TaskResult) error { return loadChild(object) }
	host.CrashRoom()
	runInterruptedTurn(t, host, newCloseEvent(1))
	for end := host.Now.Add(time.Hour); host.Now.Before(end); host.Now = time.UnixMilli(max(host.AlarmTime, host.Now.UnixMilli())) {
		require.NotZero(t, host.AlarmTime, "the events were consumed")
		runInterruptedTurn(t, host, app.Event{Kind: app.EventAlarm})
	}
	handler.takeEvents()

	isHanging = false
	runTimers(t, host, 2*time.Minute)
	taskEvent := fmt.Sprintf("/ task echo() = , %.23v", roomd.ErrTaskInterrupted)
	require.ElementsMatch(t, []string{"/ close ann 1000", "/ alarm 0", taskEvent}, handler.takeEvents())
}

func TestTimeoutOutsideAMigrationConsumesTheCloseEvent(t *testing.T) {
	host, _ := newHostWithUnmigratedChild(t, succeedMigration)
	runInterruptedTurn(t, host, newCloseEvent(1))
	require.Zero(t, host.AlarmTime)
}

func TestFailureOfAFunctionThatMigrateCallsKeepsTheCloseEvent(t *testing.T) {
	for name, migrate := range map[string]migrateFunc{
		"New": func(root roomd.Object, _ uint32) error {
			return getError(roomd.GetInstance[*recorder](must(root.GetChild("child"))))
		},
		"OnClose": deleteChildAndConvert,
	} {
		t.Run(name, func(t *testing.T) {
			host, handler := newHost()
			openChildSockets(host, handler)
			host.RunTurn(newOpenEvent(3, protocol.Request{Subject: "eve"}))
			if name == "New" {
				handler.onNew = func(roomd.Object) error { panic(errInjected) }
			}
			handler.onClose = func(roomd.Object, roomd.Socket) error { panic(errInjected) }
			deploySchema(host, handler, 1, migrate, nil)
			require.Zero(t, host.RunTurn(newCloseEvent(3)).RequiredSchema)

			*handler = *newRecorder()
			deploySchema(host, handler, 0, nil, nil)
			runTimers(t, host, 2*time.Minute)
			require.Equal(t, []string{"/ close eve 1000"}, handler.takeEvents())
		})
	}
}

// requireDeletion deletes the root in a request, and requires that nothing but the room's own record remains.
func requireDeletion(t *testing.T, host *apptest.Host, handler *recorder, failedMigrations ...string) {
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, root.Delete()
	}
	event := newRequestEvent()
	event.FailedMigrations = failedMigrations
	outputs := host.RunTurn(event).Outputs
	require.EqualValues(t, 200, outputs[len(outputs)-1].Status)
	require.Equal(t, []string{"a"}, host.Store.Keys.Keys())
	require.Zero(t, host.AlarmTime)
}

func newRequestEvent() app.Event {
	return app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventRequest, Socket: 1000, Request: &protocol.Request{}}}
}

func TestDeleteSucceedsWhileAChildCannotBeMigrated(t *testing.T) {
	for name, test := range map[string]struct {
		migrate          migrateFunc
		failedMigrations []string
	}{
		"error":   {migrate: failMigration},
		"panic":   {migrate: func(roomd.Object, uint32) error { panic(errInjected) }},
		"timeout": {migrate: succeedMigration, failedMigrations: []string{"node"}},
	} {
		t.Run(name, func(t *testing.T) {
			host, handler := newHost()
			openChildSockets(host, handler)
			host.RunTurn(newOpenEvent(3, protocol.Request{Subject: "cat"}))
			deploySchema(host, handler, 1, nil, test.migrate)
			postponed := newCloseEvent(1)
			postponed.FailedMigrations = test.failedMigrations
			host.RunTurn(postponed)
			require.NotZero(t, host.AlarmTime)
			requireDeletion(t, host, handler, test.failedMigrations...)
			require.Equal(t, []string{"/ close cat 1000"}, handler.takeEvents())
		})
	}
}

func TestDeleteSucceedsIfTheRootsCloseHandlerNeedsAChildThatCannotBeMigrated(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, failMigration)
	handler.onClose = func(object roomd.Object, _ roomd.Socket) error { return loadChild(object) }
	host.RunTurn(newCloseEvent(1))
	requireDeletion(t, host, handler)
}

func TestDeleteMakesABoundedNumberOfAttemptsForManyChildren(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	for index := range 100 {
		host.RunTurn(newOpenEvent(protocol.SocketID(3+index), protocol.Request{Path: strconv.Itoa(index)}))
	}
	attemptCount := 0
	deploySchema(host, handler, 1, nil, func(roomd.Object, uint32) error {
		attemptCount++
		return errInjected
	})
	requireDeletion(t, host, handler)
	require.Equal(t, 8, attemptCount)
}

func TestDeleteRunsTheCloseHandlersOfHealthySiblingsAndUndoesAFailedMigration(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	host.RunTurn(newOpenEvent(3, protocol.Request{Subject: "cat", Path: "parent/faulty"}))
	host.RunTurn(newOpenEvent(4, protocol.Request{Subject: "dan", Path: "parent/healthy"}))
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
		if child.Name() != "faulty" {
			return nil
		}
		return errors.Join(putValue(must(must(child.GetParent()).GetParent())), errInjected)
	})
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, must(root.GetChild("parent")).Delete()
	}
	host.RunTurn(newRequestEvent())
	require.Equal(t, []string{"/parent/healthy close dan 1000"}, handler.takeEvents())
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		require.Empty(t, listKeys(root, roomd.Range{}))
		require.Equal(t, []string{"child"}, must(collectValues(root.ListChildren(roomd.Range{}))))
		return nil
	}))
}

func TestParentCanCloseTheSocketOfAChildThatCannotBeMigrated(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	deploySchema(host, handler, 1, nil, failMigration)
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) (err error) {
		for _, socket := range must(collectValues(root.ListSockets(""))) {
			err = errors.Join(err, socket.Close(4000, "revoked"))
		}
		return err
	}))
	deploySchema(host, handler, 1, nil, nil)
	runTimers(t, host, 2*time.Minute)
	require.Equal(t, []string{"/child close ann 4000", "/child close bob 4000"}, handler.takeEvents())
}

func TestInstanceFromWithinAChildsMigrateHandlesNoLaterEvent(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
		must(roomd.GetInstance[*recorder](must(child.GetParent())))
		return child.Storage().Put("converted", nil)
	})
	var cachedKeys []string
	handler.onNew = func(object roomd.Object) error {
		if object.Path() == "" {
			cachedKeys = listKeys(must(object.GetChild("child")), roomd.Range{})
		}
		return nil
	}
	require.Empty(t, host.RunTurn(newFrameEvent(1, "")).Failure)
	require.NoError(t, runRequest(host, handler, func(roomd.Object) error { return nil }))
	require.Equal(t, []string{"converted"}, cachedKeys)
}
