package apitest_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

type migrateFunc = func(roomd.Object, uint32) error

func deploySchema(host *apptest.Host, handler *recorder, schema uint32, migrateRoot, migrateChild migrateFunc) {
	roomType := handler.newType()
	roomType.Schema, roomType.Migrate, roomType.ChildTypes[0].Migrate = schema, migrateRoot, migrateChild
	host.Application = must(roomd.NewApplication(roomType))
	host.CrashRoom()
}

func TestFailedMigrationKeepsAlarmAndCloseEvent(t *testing.T) {
	host, handler := newHost()
	handler.onOpen = func(object roomd.Object, _ roomd.Socket, _ *roomd.Request) error { return object.SetAlarm(host.Now) }
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann"}))
	runAlarms := func() {
		for range 300 {
			if host.Now = host.Now.Add(time.Second); host.AlarmTime != 0 && host.AlarmTime <= host.Now.UnixMilli() {
				host.RunTurn(app.Event{Kind: app.EventAlarm})
			}
		}
	}
	deploySchema(host, handler, 1, func(roomd.Object, uint32) error { return errInjected }, nil)
	host.RunTurn(newCloseEvent(1))
	runAlarms()

	deploySchema(host, handler, 1, nil, nil)
	runAlarms()
	require.ElementsMatch(t, []string{"/ close ann 1000", "/ alarm 0"}, handler.takeEvents())
}

func TestRecoveredPanicOfAChildMigrationCommitsNothing(t *testing.T) {
	host, handler := newHost()
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		return ensurePath(root, "child").Storage().Put("old", []byte("value"))
	}))
	shouldPanic := true
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
		value := must(child.Storage().Get("old"))
		if must(0, child.Storage().Delete("old")); shouldPanic {
			panic(errInjected)
		}
		return child.Storage().Put("new", value)
	})
	_ = runRequest(host, handler, func(root roomd.Object) error {
		defer func() { _ = recover() }()
		return getError(root.GetChild("child"))
	})

	shouldPanic = false
	host.CrashRoom()
	var keys []string
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		keys = listKeys(must(root.GetChild("child")), roomd.Range{})
		return nil
	}))
	require.Equal(t, []string{"new"}, keys)
}

func TestCloseHandlerGetsAMigratedAttachment(t *testing.T) {
	host, handler := newHost()
	handler.onOpen = func(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
		return socket.SetAttachment([]byte("schema 0"))
	}
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	deploySchema(host, handler, 1, func(root roomd.Object, _ uint32) error {
		for _, socket := range must(collectValues(root.ListSockets(""))) {
			must(0, socket.SetAttachment([]byte("schema 1")))
		}
		return nil
	}, nil)
	var attachment []byte
	handler.onClose = func(_ roomd.Object, socket roomd.Socket) (err error) {
		attachment, err = socket.GetAttachment()
		return err
	}
	host.RunTurn(newCloseEvent(1))
	require.Equal(t, "schema 1", string(attachment))
}

// runTimers advances the clock by duration, and runs each timer when it is due.
func runTimers(t *testing.T, host *apptest.Host, duration time.Duration) (turnCount int) {
	for end := host.Now.Add(duration); host.Now.Before(end); host.Now = host.Now.Add(time.Second) {
		for ; host.AlarmTime != 0 && host.AlarmTime <= host.Now.UnixMilli(); turnCount++ {
			require.Less(t, turnCount, 10_000, "a timer stays due")
			host.RunTurn(app.Event{Kind: app.EventAlarm})
		}
	}
	return turnCount
}

func failMigration(roomd.Object, uint32) error { return errInjected }

// openChildSockets connects the sockets 1 and 2, with the tag "old", to the child "child".
func openChildSockets(host *apptest.Host, handler *recorder) {
	handler.onChildOpen = func(root roomd.Object, name string) error { return getError(root.EnsureChild("node", name)) }
	handler.onOpen = func(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error { return socket.SetTags("old") }
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann", Path: "child"}))
	host.RunTurn(newOpenEvent(2, protocol.Request{Subject: "bob", Path: "child"}))
}

func TestFailedMigrationOfAChildKeepsItsEventsAndDelaysNoOthers(t *testing.T) {
	for name, migrate := range map[string]migrateFunc{"error": failMigration, "panic": func(roomd.Object, uint32) error { panic(errInjected) }} {
		t.Run(name, func(t *testing.T) {
			host, handler := newHost()
			openChildSockets(host, handler)
			require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
				child := ensurePath(root, "child")
				return errors.Join(getError(child.StartTask("echo", nil)), child.SetAlarm(host.Now), root.SetAlarm(host.Now.Add(5*time.Second)))
			}))
			deploySchema(host, handler, 1, nil, migrate)
			host.RunTurn(newFrameEvent(1, "edit"))
			host.RunTurn(app.Event{Kind: app.EventStreamEnd, Gateway: 1, Stream: 1})
			runTimers(t, host, 6*time.Second)
			require.Equal(t, []string{"/ alarm 0"}, handler.takeEvents())
			runTimers(t, host, 10*time.Minute)

			deploySchema(host, handler, 1, nil, nil)
			runTimers(t, host, 2*time.Minute)
			taskEvent := fmt.Sprintf("/child task echo() = , %.23v", roomd.ErrTaskInterrupted)
			require.ElementsMatch(t, []string{"/child close ann 1011", "/child close bob 1006", "/child alarm 0", taskEvent}, handler.takeEvents())
			require.Zero(t, host.AlarmTime)
		})
	}
}

func TestFailedMigrationOfTheRootIsRetriedOncePerMinuteAndCanBeRolledBack(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	deploySchema(host, handler, 1, failMigration, nil)
	require.Zero(t, host.RunTurn(newCloseEvent(1)).RequiredSchema)
	host.CrashRoom()
	timedOut := newCloseEvent(2)
	timedOut.PrepareRepetition(host.RunSingleTurn(timedOut))
	timedOut.Failure = errInjected
	require.Zero(t, host.RunTurn(timedOut).RequiredSchema)
	require.Equal(t, 9, runTimers(t, host, 10*time.Minute))

	deploySchema(host, handler, 0, nil, nil)
	runTimers(t, host, time.Minute)
	require.Equal(t, []string{"/child close ann 1000", "/child close bob 1000"}, handler.takeEvents())
}

func TestOnlyCreationAndMigrationRequireASchema(t *testing.T) {
	host, handler := newHost()
	deploySchema(host, handler, 1, nil, nil)
	require.EqualValues(t, 1, host.RunTurn(newOpenEvent(1, protocol.Request{})).RequiredSchema)
	deploySchema(host, handler, 2, nil, nil)
	require.EqualValues(t, 2, host.RunTurn(newFrameEvent(1, "")).RequiredSchema)
	deploySchema(host, handler, 3, nil, nil)
	handler.onNew = func(roomd.Object) error { return errInjected }
	require.Zero(t, host.RunTurn(newCloseEvent(1)).RequiredSchema)
}

func TestMigrateConvertsTheSocketsOfStoredCloseEvents(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	deploySchema(host, handler, 1, nil, failMigration)
	host.RunTurn(newCloseEvent(1))
	host.RunTurn(newCloseEvent(2))
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) (err error) {
		for _, socket := range must(collectValues(child.ListSockets("old"))) {
			err = errors.Join(err, must(child.GetSocket(socket.ID())).SetAttachment([]byte("migrated")), socket.SetTags("new"), socket.Send(roomd.Text("reload")))
		}
		return err
	})
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		require.Empty(t, listSubjects(must(root.GetChild("child")), "new"))
		return nil
	}))
	host.CrashRoom()
	var seen []string
	handler.onClose = func(_ roomd.Object, socket roomd.Socket) error {
		seen = append(seen, fmt.Sprintf("%s %s", must(socket.GetAttachment()), must(socket.GetTags())))
		return nil
	}
	runTimers(t, host, 2*time.Minute)
	require.Equal(t, []string{"migrated [new]", "migrated [new]"}, seen)
}

func TestRecoveredPanicOfANestedConstructorOrCloseHandlerCommitsNothing(t *testing.T) {
	writeAndPanic := func(object roomd.Object) error { panic(errors.Join(putValue(object), errInjected)) }
	for name, call := range map[string]func(*recorder, roomd.Object) error{
		"New": func(handler *recorder, child roomd.Object) error {
			handler.onNew = writeAndPanic
			return getError(roomd.GetInstance[*recorder](child))
		},
		"OnClose": func(handler *recorder, child roomd.Object) error {
			handler.onClose = func(object roomd.Object, _ roomd.Socket) error { return writeAndPanic(getRoot(object)) }
			return child.Delete()
		},
	} {
		host, handler := newHost()
		openChildSockets(host, handler)
		host.CrashRoom()
		expectedKeys := host.Store.Keys.Keys()
		var recovered any
		_ = runRequest(host, handler, func(root roomd.Object) error {
			defer func() { recovered = recover() }()
			_ = call(handler, must(root.GetChild("child")))
			return nil
		})
		if name == "New" {
			require.NotNil(t, recovered)
			require.Equal(t, expectedKeys, host.Store.Keys.Keys())
		} else { // The request runs again, without that OnClose.
			require.Subset(t, expectedKeys, host.Store.Keys.Keys())
			require.Less(t, host.Store.Keys.Len(), len(expectedKeys))
			require.ErrorIs(t, runRequest(host, handler, func(root roomd.Object) error { return getError(root.GetChild("child")) }), roomd.ErrNotFound)
		}
	}
}

func TestMigrateListsEachSocketOnceIfSomeCloseDuringTheIteration(t *testing.T) {
	for _, closesBeforeConversion := range []bool{false, true} {
		host, handler := newHost()
		openChildSockets(host, handler)
		convertSockets := func(root roomd.Object, _ uint32) error {
			for socket, err := range root.ListSockets("") {
				attachment := must(must(socket, err).GetAttachment())
				if closesBeforeConversion {
					must(root.GetChild("child"))
				}
				must(0, socket.SetAttachment(append(attachment, "converted"...)))
				must(root.GetChild("child"))
			}
			return nil
		}
		closeSockets := func(child roomd.Object, _ uint32) (err error) {
			for _, socket := range must(collectValues(child.ListSockets(""))) {
				err = errors.Join(err, socket.Close(roomd.CloseTryAgainLater, "reload"))
			}
			return err
		}
		deploySchema(host, handler, 1, convertSockets, closeSockets)
		var attachments []string
		handler.onClose = func(_ roomd.Object, socket roomd.Socket) error {
			attachments = append(attachments, string(must(socket.GetAttachment())))
			return nil
		}
		require.NoError(t, runRequest(host, handler, func(roomd.Object) error { return nil }))
		runTimers(t, host, time.Second)
		require.Equal(t, []string{"converted", "converted"}, attachments)
	}
}
