package apitest_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
)

// deployWithoutChildTypes deploys a build that cannot load any stored child.
func (f *fixture) deployWithoutChildTypes(schema uint32, migrate migrateFunc) {
	roomType := f.newType()
	roomType.Schema, roomType.Migrate, roomType.ChildTypes = schema, migrate, nil
	f.Deploy(roomType)
}

// startRootEvents gives the root an alarm and a task, and returns their events followed by the close of ann.
func (f *fixture) startRootEvents() (expectedEvents []string) {
	f.runTurn(func(root roomd.Object) {
		ensurePath(root, "child")
		f.NoError(errors.Join(getError(root.StartTask("echo", nil)), root.SetAlarm(root.Now().Add(time.Second))))
	})
	return []string{"/ alarm 0", fmt.Sprintf("/ task echo() = , %.23v", roomd.ErrTaskInterrupted), "/ close ann 1000"}
}

// setRootHandlers makes the root's OnAlarm, OnClose and OnTaskResult call handle.
func (f *fixture) setRootHandlers(handle func(root roomd.Object) error) {
	f.onAlarm = handle
	f.onTaskResult = func(root roomd.Object, _ roomd.TaskResult) error { return handle(root) }
	f.onClose = func(object roomd.Object, _ roomd.Socket) error {
		if object.Path() != "" {
			return nil
		}
		return handle(object)
	}
}

func TestEventIsKeptIfItsHandlerReplacesTheErrorOfAMissingType(t *testing.T) {
	for name, replaceError := range map[string]func(error) error{
		"error":      func(error) error { return errInjected },
		"CloseError": func(error) error { return &roomd.CloseError{Code: 4000} },
		"panic":      func(err error) error { panic(err) },
	} {
		for _, function := range []string{"handler", "New"} {
			t.Run(name+"/"+function, func(t *testing.T) {
				f := newFixture(t)
				ann := f.connectAs("ann", "")
				expectedEvents := f.startRootEvents()
				useChild := func(root roomd.Object) error {
					if err := loadChild(root); err != nil {
						return replaceError(err)
					}
					return nil
				}
				if function == "New" {
					f.onNew = useChild
				} else {
					f.setRootHandlers(useChild)
				}
				f.deployWithoutChildTypes(0, nil)
				ann.Close(roomd.CloseNormal, "")
				f.AdvanceClock(10 * time.Minute)
				f.takeEvents()

				f.Deploy(f.newType())
				f.AdvanceClock(2 * time.Minute)
				f.ElementsMatch(expectedEvents, f.takeEvents())
			})
		}
	}
}

func TestMissingTypeThatAnotherFunctionIgnoredDoesNotKeepAFailedEvent(t *testing.T) {
	f := newFixture(t)
	ann := f.connectAs("ann", "")
	f.runTurn(func(root roomd.Object) { ensurePath(root, "child") })
	f.onNew = func(root roomd.Object) error { _ = loadChild(root); return nil }
	f.onClose = func(roomd.Object, roomd.Socket) error { return errInjected }
	f.deployWithoutChildTypes(1, func(root roomd.Object, _ uint32) error { return f.onNew(root) })
	ann.Close(roomd.CloseNormal, "")
	f.AdvanceClock(10 * time.Minute)
	f.requireEvents("/ close ann 1000")
}

func TestHandlerOfAFrameCanAnswerAMissingTypeWithACloseError(t *testing.T) {
	f := newFixture(t)
	ann := f.connectAs("ann", "")
	f.runTurn(func(root roomd.Object) { ensurePath(root, "child") })
	f.deployWithoutChildTypes(0, nil)
	f.runFrame(ann, func(root roomd.Object, _ roomd.Socket) error {
		f.Error(loadChild(root))
		return roomd.Refuse(4004, "")
	})
	f.Equal(4004, ann.CloseStatus().Code)
}

func TestMigrateCanCloseASocketWhoseCloseHandlerNeedsAMissingType(t *testing.T) {
	f := newFixture(t)
	f.connectAs("ann", "")
	f.runTurn(func(root roomd.Object) { ensurePath(root, "child") })
	f.onClose = func(root roomd.Object, _ roomd.Socket) error { return loadChild(root) }
	f.deployWithoutChildTypes(1, closeOpenSockets)
	require.True(t, f.connectAs("bob", "").IsOpen())
	f.takeEvents()

	roomType := f.newType()
	roomType.Schema = 1
	f.Deploy(roomType)
	f.AdvanceClock(2 * time.Minute)
	f.requireEvents("/ close ann 1013")
}

func TestEventIsKeptIfTheClosesThatItPostponesExceedTheTurnSize(t *testing.T) {
	f := newFixture(t)
	ann := f.connectAs("ann", "")
	expectedEvents := f.startRootEvents()
	f.onOpen = func(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
		return socket.SetAttachment(make([]byte, roomd.MaxAttachmentSize))
	}
	for range bulkSocketCount {
		f.connectAs(bulkSubject, "child")
		expectedEvents = append(expectedEvents, "/child close bulk 1013")
	}
	f.setRootHandlers(func(root roomd.Object) error { return closeOpenSockets(root, 0) })
	roomType := f.newType()
	roomType.Schema, roomType.ChildTypes[0].Migrate = 1, failMigration
	f.Deploy(roomType)
	ann.Close(roomd.CloseNormal, "")
	f.AdvanceClock(5 * time.Minute)
	f.takeEvents()

	roomType = f.newType()
	roomType.Schema = 1
	f.Deploy(roomType)
	f.AdvanceClock(2 * time.Minute)
	events := f.takeEvents()
	f.Subset(events, expectedEvents[:3])
	f.Equal(len(expectedEvents), len(events))
}

func TestEventIsKeptIfItsHandlerExceedsTheTurnSizeAfterAMissingType(t *testing.T) {
	f := newFixture(t)
	ann := f.connectAs("ann", "")
	expectedEvents := f.startRootEvents()
	f.setRootHandlers(func(root roomd.Object) error {
		if loadChild(root) != nil {
			_ = putValues(root, 2*roomd.MaxTurnSize)
		}
		return nil
	})
	f.deployWithoutChildTypes(0, nil)
	ann.Close(roomd.CloseNormal, "")
	f.AdvanceClock(5 * time.Minute)
	f.takeEvents()

	f.Deploy(f.newType())
	f.AdvanceClock(2 * time.Minute)
	f.ElementsMatch(expectedEvents, f.takeEvents())
}

func TestEventIsKeptIfItsHandlerTimesOutAfterTheErrorOfGetChild(t *testing.T) {
	for _, cause := range []string{"failed Migrate", "missing type"} {
		t.Run(cause, func(t *testing.T) {
			host, handler := newHostWithUnmigratedChild(t, failMigration)
			require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
				return errors.Join(getError(root.StartTask("echo", nil)), root.SetAlarm(host.Now))
			}))
			if cause == "missing type" {
				roomType := handler.newType()
				roomType.Schema, roomType.ChildTypes = 1, nil
				host.Application = must(roomd.NewApplication(roomType))
			}
			h := newTimeoutHost(t, host)
			(&fixture{recorder: handler}).setRootHandlers(func(root roomd.Object) error {
				for loadChild(root) != nil {
					_ = h.addDuration(time.Second)
				}
				return nil
			})
			h.runEvent(newCloseEvent(1))
			h.runTimers(10 * time.Minute)
			handler.takeEvents()

			deploySchema(host, handler, 1, nil, nil)
			runTimers(t, host, 2*time.Minute)
			taskEvent := fmt.Sprintf("/ task echo() = , %.23v", roomd.ErrTaskInterrupted)
			require.ElementsMatch(t, []string{"/ close ann 1000", "/ alarm 0", taskEvent}, handler.takeEvents())
		})
	}
}

func TestDepartureIsSentWhileItsObjectCannotBeMigrated(t *testing.T) {
	for _, path := range []string{"", "child"} {
		t.Run("/"+path, func(t *testing.T) {
			f := newFixture(t)
			deployType := func(schema uint32) {
				roomType := f.newType()
				roomType.Schema, roomType.Migrate = schema, failMigration
				objectType := roomType
				if path != "" {
					objectType = roomType.ChildTypes[0]
				}
				objectType.Departure = func(last roomd.Frame) (roomd.Frame, error) { return roomd.Text(string(last.Data) + " left"), nil }
				f.Deploy(roomType)
			}
			deployType(0)
			f.runTurn(func(root roomd.Object) { ensurePath(root, "child") })
			ann, bob := f.connectAs("ann", path), f.connectAs("bob", path)
			f.runFrame(ann, func(_ roomd.Object, socket roomd.Socket) error { return socket.SetPresence(roomd.Text("ann")) })
			deployType(1)
			ann.Close(roomd.CloseNormal, "")
			deployType(0)
			f.AdvanceClock(2 * time.Minute)
			f.Equal([]string{"ann left"}, bob.ReceiveText())
		})
	}
}

func TestEventIsKeptIfItsHandlerIgnoresAFailureOfTheTurnAfterAMissingType(t *testing.T) {
	f := newFixture(t)
	ann := f.connectAs("ann", "")
	expectedEvents := f.startRootEvents()
	f.onNew = func(object roomd.Object) error {
		if object.Path() == "fallback" {
			return errInjected
		}
		return nil
	}
	f.setRootHandlers(func(root roomd.Object) error {
		if loadChild(root) != nil {
			_, _ = roomd.GetInstance[*recorder](must(root.EnsureChild("leaf", "fallback")))
		}
		return nil
	})
	roomType := f.newType()
	roomType.ChildTypes = roomType.ChildTypes[1:]
	f.Deploy(roomType)
	ann.Close(roomd.CloseNormal, "")
	f.AdvanceClock(5 * time.Minute)
	f.takeEvents()

	f.Deploy(f.newType())
	f.AdvanceClock(2 * time.Minute)
	f.ElementsMatch(expectedEvents, f.takeEvents())
}

// The Migrate of "crowded" exceeds MaxTurnSize only because it converts open sockets.
func TestDiscardChildRemovesAChildWhoseMigrationExceedsTheTurnSize(t *testing.T) {
	f := newFixture(t)
	f.connectAs("cat", "")
	f.runTurn(func(root roomd.Object) {
		ensurePath(root, "crowded")
		ensurePath(root, "healthy")
	})
	for range roomd.MaxTurnSize / 2 / roomd.MaxAttachmentSize {
		f.connectAs("ann", "crowded")
	}
	f.connectAs("bob", "healthy")
	roomType := f.newType()
	roomType.Schema = 1
	roomType.ChildTypes[0].Migrate = func(child roomd.Object, _ uint32) error {
		err := putValues(child, roomd.MaxTurnSize*9/16)
		for _, socket := range must(collectValues(child.ListSockets(""))) {
			err = cmp.Or(err, socket.SetAttachment(make([]byte, roomd.MaxAttachmentSize)))
		}
		return err
	}
	f.Deploy(roomType)
	f.ErrorIs(f.tryTurn(func(root roomd.Object) error { return getError(root.GetChild("crowded")) }), roomd.ErrLimitExceeded)

	f.ErrorIs(f.tryTurn(roomd.Object.Delete), roomd.ErrLimitExceeded)
	f.NoError(f.tryTurn(func(root roomd.Object) error {
		f.takeEvents() // The earlier attempts were rolled back.
		return errors.Join(root.DiscardChild("crowded"), root.Delete())
	}))
	f.requireEvents("/ close cat 1000", "/healthy close bob 1000")
}

func TestPostponedTaskResultCausesNoTurnsBetweenItsRetries(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, failMigration)
	startTask := func(root roomd.Object) error { return getError(root.StartTask("echo", nil)) }
	require.NoError(t, runRequest(host, handler, startTask))
	handler.onTaskResult = func(root roomd.Object, _ roomd.TaskResult) error { return loadChild(root) }
	host.CrashRoom()
	require.LessOrEqual(t, runTimers(t, host, 10*time.Minute+10*time.Second), 2*11, "each retry has a report and a check")

	// A new task must not wait for the retry of the postponed one.
	handler.onTaskResult = func(roomd.Object, roomd.TaskResult) error { return nil }
	require.NoError(t, runRequest(host, handler, startTask))
	host.CrashRoom()
	handler.takeEvents()
	runTimers(t, host, 5*time.Second)
	require.Len(t, handler.takeEvents(), 1)
	runTimers(t, host, time.Minute)
	require.Len(t, handler.takeEvents(), 1)
	require.Zero(t, host.AlarmTime)
}
