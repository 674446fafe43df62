package apitest_test

import (
	"errors"
	"fmt"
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
	h := newTimeoutHost(t, host)
	h.runEvent(newCloseEvent(1))
	for end := host.Now.Add(time.Hour); host.Now.Before(end); host.Now = time.UnixMilli(max(host.AlarmTime, host.Now.UnixMilli())) {
		require.NotZero(t, host.AlarmTime, "the events were consumed")
		h.runEvent(app.Event{Kind: app.EventAlarm})
	}

	isHanging = false
	var committedEvents []string
	for end := host.Now.Add(2 * time.Minute); host.AlarmTime != 0 && host.AlarmTime <= end.UnixMilli(); {
		host.Now = time.UnixMilli(max(host.AlarmTime, host.Now.UnixMilli()))
		for event, isRepeated := (app.Event{Kind: app.EventAlarm}), true; isRepeated; {
			handler.takeEvents()
			effects := host.RunSingleTurn(event)
			if event.PrepareRepetition(effects); !effects.Repeat {
				committedEvents = append(committedEvents, handler.takeEvents()...)
			}
			isRepeated = effects.Repeat
		}
	}
	taskEvent := fmt.Sprintf("/ task echo() = , %.23v", roomd.ErrTaskInterrupted)
	require.ElementsMatch(t, []string{"/ close ann 1000", "/ alarm 0", taskEvent}, committedEvents)
	require.Zero(t, host.AlarmTime)
}

func TestTimeoutOutsideAMigrationConsumesTheCloseEvent(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, succeedMigration)
	h := newTimeoutHost(t, host)
	handler.onClose = func(roomd.Object, roomd.Socket) error { return h.addDuration(time.Hour) }
	h.runEvent(newCloseEvent(1))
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

// requireBlockedDeletion requires that Delete of the root fails without effect, and that it succeeds after DiscardChild of each
// of names. Nothing but the room's own record may remain.
func requireBlockedDeletion(t *testing.T, host *apptest.Host, handler *recorder, names ...string) {
	var discardedNames []string
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		handler.takeEvents() // The earlier attempts were rolled back.
		for _, name := range discardedNames {
			require.NoError(t, root.DiscardChild(name))
		}
		return roomd.Response{}, root.Delete()
	}
	h, expectedKeys := newTimeoutHost(t, host), host.Store.Keys.Keys()
	outputs := h.runEvent(newRequestEvent()).Outputs
	require.Len(t, outputs, 1)
	require.EqualValues(t, 500, outputs[0].Status)
	require.Equal(t, expectedKeys, host.Store.Keys.Keys())

	discardedNames = names
	outputs = h.runEvent(newRequestEvent()).Outputs
	require.EqualValues(t, 200, outputs[len(outputs)-1].Status)
	require.Equal(t, []string{"a"}, host.Store.Keys.Keys())
	require.Zero(t, host.AlarmTime)
}

func newRequestEvent() app.Event {
	return app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventRequest, Socket: 1000, Request: &protocol.Request{}}}
}

func TestDiscardChildRemovesAChildThatCannotBeMigrated(t *testing.T) {
	for name, migrate := range map[string]migrateFunc{
		"error":   failMigration,
		"panic":   func(roomd.Object, uint32) error { panic(errInjected) },
		"timeout": func(roomd.Object, uint32) error { runtime.Goexit(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			host, handler := newHost()
			openChildSockets(host, handler)
			host.RunTurn(newOpenEvent(3, protocol.Request{Subject: "cat"}))
			deploySchema(host, handler, 1, nil, migrate)
			newTimeoutHost(t, host).runEvent(newCloseEvent(1))
			require.NotZero(t, host.AlarmTime)
			requireBlockedDeletion(t, host, handler, "child")
			require.Equal(t, []string{"/ close cat 1000"}, handler.takeEvents())
		})
	}
}

func TestDeleteFailsIfTheRootsCloseHandlerNeedsAChildThatCannotBeMigrated(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, failMigration)
	handler.onClose = loadChildIfItExists
	host.RunTurn(newCloseEvent(1))
	requireBlockedDeletion(t, host, handler, "child")
	require.Equal(t, []string{"/ close ann 1000"}, handler.takeEvents())
}

func loadChildIfItExists(object roomd.Object, _ roomd.Socket) error {
	if err := loadChild(object); !errors.Is(err, roomd.ErrNotFound) {
		return err
	}
	return nil
}

func TestDeleteEndsAtTheFirstOfManyFailedMigrations(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	names := []string{"child"}
	for index := range 100 {
		names = append(names, strconv.Itoa(index))
		host.RunTurn(newOpenEvent(protocol.SocketID(3+index), protocol.Request{Path: strconv.Itoa(index)}))
	}
	attemptCount := 0
	deploySchema(host, handler, 1, nil, func(roomd.Object, uint32) error {
		attemptCount++
		return errInjected
	})
	requireBlockedDeletion(t, host, handler, names...)
	require.Equal(t, 1, attemptCount)
}

func TestDeleteNeedsNoMigrationOfAnObjectWithoutSockets(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, failMigration)
	require.NoError(t, runRequest(host, handler, roomd.Object.Delete))
	require.Equal(t, []string{"a"}, host.Store.Keys.Keys())
}

func TestDiscardChildKeepsTheCloseHandlersOfHealthySiblings(t *testing.T) {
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
	require.Error(t, runRequest(host, handler, func(root roomd.Object) error { return ensurePath(root, "parent").Delete() }))
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		parent := ensurePath(root, "parent")
		require.ErrorIs(t, parent.DiscardChild("absent"), roomd.ErrNotFound)
		return errors.Join(parent.DiscardChild("faulty"), parent.Delete())
	}))
	require.Equal(t, []string{"/parent/healthy close dan 1000"}, handler.takeEvents())
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		require.Empty(t, listKeys(root, roomd.Range{}))
		require.Empty(t, listSubjects(root, "old")[2:])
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
