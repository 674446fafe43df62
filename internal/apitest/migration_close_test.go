package apitest_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// closeOpenSockets is a migration that makes the object's clients reconnect.
func closeOpenSockets(object roomd.Object, _ uint32) (err error) {
	for _, socket := range must(collectValues(object.ListSockets(""))) {
		err = errors.Join(err, socket.Close(roomd.CloseTryAgainLater, "reload"))
	}
	return err
}

// Each such OnClose has a turn of its own, so its failure is neither that of the migration nor that of another event.
func TestFailedCloseHandlerOfASocketThatMigrateClosesCostsNoOtherEvent(t *testing.T) {
	for name, fail := range map[string]func(roomd.Object) error{
		"error": func(roomd.Object) error { return errInjected },
		"panic": func(roomd.Object) error { panic(errInjected) },
		"size":  func(object roomd.Object) error { _ = putValues(object, 2*roomd.MaxTurnSize); return nil },
	} {
		for _, path := range []string{"", "child"} {
			t.Run(name+"/"+path, func(t *testing.T) {
				host, handler := newHost()
				require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
					object := root
					if path != "" {
						object = ensurePath(root, path)
					}
					return errors.Join(getError(object.StartTask("echo", nil)), object.SetAlarm(host.Now))
				}))
				host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann", Path: path}))
				host.RunTurn(newOpenEvent(2, protocol.Request{Subject: "bob", Path: path}))
				handler.onClose = func(object roomd.Object, socket roomd.Socket) error {
					if socket.Subject() == "bob" {
						return fail(object)
					}
					return nil
				}
				if path == "" {
					deploySchema(host, handler, 1, closeOpenSockets, nil)
				} else {
					deploySchema(host, handler, 1, nil, closeOpenSockets)
				}
				require.Empty(t, host.RunTurn(newCloseEvent(1)).Failure)
				failureCount := 0
				for end := host.Now.Add(4 * time.Minute); host.AlarmTime != 0 && host.AlarmTime <= end.UnixMilli(); {
					host.Now = time.UnixMilli(max(host.AlarmTime, host.Now.UnixMilli()))
					failureCount += host.RunTurn(app.Event{Kind: app.EventAlarm}).FailureCount
				}
				require.Zero(t, host.AlarmTime)
				require.Equal(t, 1, failureCount, "the failed OnClose is reported")
				taskEvent := fmt.Sprintf("/%s task echo() = , %.23v", path, roomd.ErrTaskInterrupted)
				require.ElementsMatch(t, []string{
					"/" + path + " close ann 1000", "/" + path + " close bob 1013", "/" + path + " alarm 0", taskEvent,
				}, handler.takeEvents())
			})
		}
	}
}

func TestCloseHandlersOfSocketsThatMigrateClosesDoNotCountForTheEventsHandler(t *testing.T) {
	f := newFixture(t)
	observer := f.connectAs("observer", "")
	f.onChildOpen = func(root roomd.Object, name string) error { return getError(root.EnsureChild("node", name)) }
	f.connectAs("ann", "child")
	f.connectAs("bob", "child")
	f.onClose = func(child roomd.Object, socket roomd.Socket) error {
		return errors.Join(fillMostOfTurn(child, 0), getRoot(child).Broadcast(roomd.Text(socket.Subject())))
	}
	roomType := f.newType()
	roomType.Schema, roomType.ChildTypes[0].Migrate = 1, closeOpenSockets
	f.Deploy(roomType)
	f.runFrame(observer, func(root roomd.Object, socket roomd.Socket) error {
		return errors.Join(loadChild(root), fillMostOfTurn(root, 0), socket.Send(roomd.Text("reply")))
	})
	f.Empty(f.TakeFailures())
	f.ElementsMatch([]string{"reply", "ann", "bob"}, observer.ReceiveText())
}

func TestCloseErrorDoesNotHideAFailedMigration(t *testing.T) {
	refusal := roomd.Refuse(4003, "refused")
	for name, migrationFailure := range map[string]error{"from Migrate": refusal, "from the handler": errInjected} {
		t.Run(name, func(t *testing.T) {
			host, handler := newHostWithUnmigratedChild(t, func(roomd.Object, uint32) error { return migrationFailure })
			handler.onFrame = func(root roomd.Object, _ roomd.Socket) error {
				if err := loadChild(root); errors.Is(err, refusal) {
					return err
				}
				return refusal
			}
			effects := host.RunTurn(newFrameEvent(1, ""))
			require.Contains(t, effects.Failure, `migrate object "child"`)
			require.Equal(t, protocol.CloseHandlerFailed, effects.Outputs[0].Code)
		})
	}
}

func TestChildWhoseTypeIsNotListedKeepsItsEvents(t *testing.T) {
	f := newFixture(t)
	f.runTurn(func(root roomd.Object) { f.NoError(ensurePath(root, "child").SetAlarm(root.Now().Add(time.Second))) })
	ann := f.connectAs("ann", "child")
	roomType := f.newType()
	roomType.ChildTypes = nil
	f.Deploy(roomType)
	ann.Close(roomd.CloseNormal, "")
	f.AdvanceClock(10 * time.Minute)
	f.ErrorContains(errors.Join(f.TakeFailures()...), "not in ChildTypes")
	f.runTurn(func(root roomd.Object) { f.Error(loadChild(root)) })

	f.Deploy(f.newType())
	f.AdvanceClock(2 * time.Minute)
	f.ElementsMatch([]string{"/child close ann 1000", "/child alarm 0"}, f.takeEvents())
}

func TestDiscardChildRemovesAChildWhoseTypeIsNotListed(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	roomType := handler.newType()
	roomType.ChildTypes = nil
	host.Application = must(roomd.NewApplication(roomType))
	host.CrashRoom()
	requireBlockedDeletion(t, host, handler, "child")
}

func TestPostponedClosePrecedesTheOpenThatResumesItsSession(t *testing.T) {
	host, handler := newHost()
	handler.onOpen = func(root roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
		handler.recordEvent(root, "open")
		return nil
	}
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann", Session: "session"}))
	deploySchema(host, handler, 1, failMigration, nil)
	host.RunTurn(newCloseEvent(1))
	deploySchema(host, handler, 1, nil, nil)
	host.RunTurn(newOpenEvent(2, protocol.Request{Subject: "ann", Session: "session", Resume: true}))
	runTimers(t, host, 2*time.Minute)
	require.Equal(t, []string{"/ open", "/ close ann 1000", "/ open"}, handler.takeEvents())
}

func TestResumeIsRefusedWhileAMigrationBlocksThePreviousClose(t *testing.T) {
	host, handler := newHostWithUnmigratedChild(t, failMigration)
	handler.onClose = func(root roomd.Object, _ roomd.Socket) error { return loadChild(root) }
	host.RunTurn(newOpenEvent(2, protocol.Request{Session: "session"}))
	outputs := host.RunTurn(newOpenEvent(3, protocol.Request{Session: "session", Resume: true})).Outputs
	require.Len(t, outputs, 1)
	require.Equal(t, protocol.CloseHandlerFailed, outputs[0].Code)
}

func TestDiscardChildSucceedsWithLargeAttachments(t *testing.T) {
	host, handler := newHost()
	openChildSockets(host, handler)
	handler.onOpen = func(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
		return socket.SetAttachment(make([]byte, roomd.MaxAttachmentSize))
	}
	for index := range protocol.SocketID(roomd.MaxTurnSize / roomd.MaxAttachmentSize) {
		host.RunTurn(newOpenEvent(2000+index, protocol.Request{Path: "child"}))
	}
	deploySchema(host, handler, 1, nil, failMigration)
	requireBlockedDeletion(t, host, handler, "child")
}

func TestCloseWithALargeAttachmentIsKeptOnFullStorage(t *testing.T) {
	host, handler := newHost()
	handler.onOpen = func(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
		return socket.SetAttachment(make([]byte, roomd.MaxAttachmentSize))
	}
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "ann"}))
	deploySchema(host, handler, 1, failMigration, nil)
	event := newCloseEvent(1)
	event.IsStorageFull = true
	host.RunTurn(event)
	deploySchema(host, handler, 1, nil, nil)
	runTimers(t, host, 2*time.Minute)
	require.Equal(t, []string{"/ close ann 1000"}, handler.takeEvents())
}

func TestRetriesOfAFailedMigrationAreLinearInClosedSockets(t *testing.T) {
	countVisits := func(socketCount int) (visitCount int) {
		host, handler := newHost()
		handler.onChildOpen = func(root roomd.Object, name string) error { return getError(root.EnsureChild("node", name)) }
		for index := range protocol.SocketID(socketCount) {
			host.RunTurn(newOpenEvent(index+1, protocol.Request{Path: "child"}))
		}
		deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
			visitCount += len(listSubjects(child, ""))
			return errInjected
		})
		for index := range protocol.SocketID(socketCount) {
			host.RunTurn(newCloseEvent(index + 1))
			host.Now = host.Now.Add(time.Millisecond)
		}
		visitCount = 0
		runTimers(t, host, 90*time.Second)
		deploySchema(host, handler, 1, nil, nil)
		runTimers(t, host, time.Minute)
		require.Len(t, handler.takeEvents(), socketCount)
		return visitCount
	}
	require.LessOrEqual(t, countVisits(32), 8*countVisits(8), "sockets that Migrate visited, for 4 times as many closed sockets")
}
