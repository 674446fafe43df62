package apitest_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestFailedTurnIsRolledBackAndClosesOnlyTheSender(t *testing.T) {
	for _, fail := range []func() error{func() error { return errInjected }, func() error { panic(errInjected) }} {
		runInAllModes(t, func(f *fixture) {
			alice, bob := f.connectAs("alice", ""), f.connectAs("bob", "")
			f.runTurn(func(root roomd.Object) { f.NoError(ensurePath(root, "kept").Storage().Put("key", []byte("old"))) })
			constructionCount := f.constructionCount[""]
			f.runFrame(alice, func(root roomd.Object, socket roomd.Socket) error {
				f.NoError(errors.Join(
					root.Storage().Put("key", nil),
					ensurePath(root, "created").SetAlarm(root.Now()),
					ensurePath(root, "kept").Delete(),
					getError(root.StartTask("echo", nil)),
					root.Broadcast(roomd.Text("broadcast")),
					socket.SetPresence(roomd.Text("presence")),
					must(collectValues(root.ListSockets("")))[1].Close(4000, ""),
				))
				return fail()
			})
			f.ErrorContains(errors.Join(f.TakeFailures()...), errInjected.Error())
			f.Equal(roomd.CloseStatus{Code: 1011, Reason: "handler failed"}, alice.CloseStatus())
			f.True(bob.IsOpen())
			f.Empty(append(bob.Receive(), bob.ListPresence()...))
			f.Zero(f.RunTasks())
			f.requireEvents("/ close alice 1011")
			f.Greater(f.constructionCount[""], constructionCount)
			f.runTurn(func(root roomd.Object) {
				f.Empty(listKeys(root, roomd.Range{}))
				f.Equal([]string{"kept"}, must(collectValues(root.ListChildren(roomd.Range{}))))
				f.Equal("old", string(must(ensurePath(root, "kept").Storage().Get("key"))))
			})
		})
	}
}

func TestFramesAfterARoomSideCloseAreNotDispatched(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "alice"}))
	handler.onFrame = func(roomd.Object, roomd.Socket) error { return errInjected }
	failing := newFrameEvent(1, "5")
	failing.Seq = 6
	require.EqualValues(t, 6, host.RunTurn(failing).Outputs[0].EventSeq)
	require.Zero(t, *host.RunTurn(newFrameEvent(1, "6")))
	host.CrashRoom()
	require.Zero(t, *host.RunTurn(newFrameEvent(1, "7")))
	require.Zero(t, *host.RunTurn(newCloseEvent(1)))
	require.Equal(t, []string{"/ frame 5", "/ close alice 1011"}, handler.takeEvents())
}

func TestEventThatCrashedAHostRunsNoCodeAndItsCloseEventFollows(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "alice"}))
	host.CrashRoom()
	event := newFrameEvent(1, "fatal")
	event.Failure = errInjected
	require.Equal(t, protocol.CloseHandlerFailed, host.RunTurn(event).Outputs[0].Code)
	require.Empty(t, handler.takeEvents())
	require.Equal(t, 1, handler.constructionCount[""])

	require.Equal(t, int64(1), host.AlarmTime, "the close event must be due on every clock")
	host.CrashRoom()
	host.RunTurn(app.Event{Kind: app.EventAlarm})
	require.Equal(t, []string{"/ close alice 1011"}, handler.takeEvents())
	require.Zero(t, host.AlarmTime)
}

func TestDeferredCloseEventDoesNotReachTheSuccessorOfADeletedRoom(t *testing.T) {
	host, handler := newHost()
	handler.onFrame = func(root roomd.Object, _ roomd.Socket) error { return root.Delete() }
	fatal := newFrameEvent(1, "fatal")
	fatal.Failure = errInjected
	for _, event := range []app.Event{
		newOpenEvent(1, protocol.Request{Subject: "alice"}), newOpenEvent(2, protocol.Request{Subject: "bob"}),
		fatal, newFrameEvent(2, "delete"), newOpenEvent(3, protocol.Request{}),
	} {
		host.RunTurn(event)
	}
	host.RunTurn(app.Event{Kind: app.EventAlarm})
	require.Equal(t, []string{"/ frame delete", "/ close alice 1011", "/ close bob 1000"}, handler.takeEvents())
}

func TestFailingConstructorConsumesEvents(t *testing.T) {
	f := newFixture(t)
	alice := f.connectAs("alice", "")
	f.Hibernate()
	f.onNew = func(roomd.Object) error { return errInjected }
	alice.SendText("frame")
	f.Equal(1011, alice.CloseStatus().Code)
	f.Equal(1011, f.Connect().CloseStatus().Code)
	f.ErrorIs(errors.Join(f.TakeFailures()...), errInjected)
	f.onNew = func(roomd.Object) error { return nil }
	f.runTurn(func(root roomd.Object) { f.Empty(listSubjects(root, "")) })
}

func TestFailedLoadEndsTheTurnEvenIfTheHandlerRecovers(t *testing.T) {
	host, handler := newHost()
	handler.onOpen = func(root roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
		return errors.Join(root.Storage().Put("a", make([]byte, 1<<20)), root.Storage().Put("b", nil))
	}
	handler.onFrame = func(root roomd.Object, socket roomd.Socket) error {
		defer func() { _ = recover() }()
		return errors.Join(socket.Send(roomd.Text("early")), getError(root.Storage().Get("b")))
	}
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	host.CrashRoom()
	host.RunTurn(newCloseEvent(2))
	host.LoadError = errInjected
	var effects app.Effects
	require.ErrorIs(t, host.Room.RunTurn(new(newFrameEvent(1, "frame")), &effects), errInjected)
	require.Zero(t, effects)
	require.Equal(t, []string{"/ frame frame"}, handler.takeEvents())
}

func TestRoomWithANewerLayoutIsNotModified(t *testing.T) {
	host, handler := newHost()
	host.Store.Keys.Set("a", "\x02")
	host.CrashRoom()
	effects := host.RunTurn(newOpenEvent(1, protocol.Request{}))
	require.Empty(t, effects.Writes)
	require.Equal(t, protocol.CloseHandlerFailed, effects.Outputs[0].Code)
	require.Empty(t, host.RunTurn(app.Event{Kind: app.EventAlarm}).Writes)
	require.Greater(t, host.AlarmTime, host.Now.UnixMilli())
	require.False(t, host.RunTurn(app.Event{Kind: app.EventStreamEnd, Gateway: 1, Stream: 1}).Repeat)
	require.Empty(t, handler.constructionCount)
}

func TestFrameOfAnUnreadableRoomHasAnUnknownOutcome(t *testing.T) {
	host, _ := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	host.Store.Keys.Set("a", "\x02")
	host.CrashRoom()
	frame := newFrameEvent(1, "first")
	frame.Seq = 2
	effects := host.RunTurn(frame)
	require.Empty(t, effects.Writes)
	require.True(t, effects.HasUnrecordedFailure, "the socket's record remains, so another owner could run its later frames")
	require.Equal(t, protocol.CloseTryAgainLater, effects.Outputs[0].Code)
	require.Zero(t, effects.Outputs[0].EventSeq)
}

func TestHandlesFromAnEndedTurnRefuseEveryCall(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		var object roomd.Object
		var socket roomd.Socket
		client := f.Connect()
		f.runFrame(client, func(root roomd.Object, sender roomd.Socket) error {
			object, socket = root, sender
			return nil
		})
		callAll := func() []error {
			frame, storage, all := roomd.Text("stale"), object.Storage(), roomd.Range{}
			return []error{
				getError(storage.Get("k")), storage.Put("k", nil), storage.Delete("k"), storage.DeleteRange(all),
				getError(collectValues(storage.List(all))), getError(object.MeasureRoomSize()), object.SetMemorySize(1),
				object.Broadcast(frame), object.BroadcastExcept(socket, frame), object.Abort(), object.Delete(),
				getError(object.GetChild("c")), getError(object.EnsureChild("node", "c")), getError(object.GetParent()),
				getError(collectValues(object.ListChildren(all))), getError(roomd.GetInstance[*recorder](object)),
				getError(collectValues(object.ListSockets(""))), getError(object.GetSocket(socket.ID())),
				object.SetAlarm(object.Now()), object.DeleteAlarm(), getError(object.GetAlarm()), getError(object.StartTask("echo", nil)),
				socket.Send(frame), socket.SendParts(), socket.SetPresence(frame), socket.Close(1000, ""),
				socket.SetTags(), getError(socket.GetTags()), socket.SetAttachment(nil), getError(socket.GetAttachment()),
			}
		}
		concurrentResults := make(chan []error)
		go func() { concurrentResults <- callAll() }()
		results := callAll()
		f.runTurn(func(roomd.Object) { results = append(results, callAll()...) })
		for index, err := range append(results, <-concurrentResults...) {
			f.ErrorIs(err, roomd.ErrStaleHandle, "call %d", index)
		}
		f.Empty(client.Receive())
	})
}

func TestModifyingASliceAffectsNeitherStateNorOutput(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		client, peer := f.Connect(), f.Connect()
		f.runFrame(client, func(root roomd.Object, socket roomd.Socket) error {
			frame, largeFrame, tags := roomd.Text("data"), roomd.Text(strings.Repeat("x", 1<<20)), []string{"tag"}
			f.NoError(errors.Join(
				root.Storage().Put("key", frame.Data), socket.SetAttachment(frame.Data), socket.SetTags(tags...),
				socket.Send(frame), root.Broadcast(frame), socket.SendParts(roomd.BinaryPart(frame.Data)),
				socket.Send(largeFrame), socket.SetPresence(frame), getError(root.StartTask("echo", frame.Data)),
			))
			clear(frame.Data)
			clear(largeFrame.Data)
			clear(tags)
			clear(must(root.Storage().Get("key")))
			clear(must(collectValues(root.Storage().List(roomd.Range{})))[0].Value)
			clear(must(socket.GetAttachment()))
			clear(must(socket.GetTags()))
			return nil
		})
		f.Equal([]string{"data", "data", "data", strings.Repeat("x", 1<<20)}, client.ReceiveText())
		f.Equal([]roomd.Frame{roomd.Text("data")}, peer.ListPresence())
		f.RunTasks()
		f.requireEvents("/ task echo(data) = data!, <nil>")
		f.runFrame(client, func(root roomd.Object, socket roomd.Socket) error {
			f.Equal("data", string(must(root.Storage().Get("key"))))
			f.Equal("data", string(must(socket.GetAttachment())))
			f.Equal([]string{"tag"}, must(socket.GetTags()))
			return nil
		})
	})
}

func TestOnlyATurnThatJustRepliesIsAQuery(t *testing.T) {
	for name, addEffect := range map[string]func(roomd.Object, roomd.Socket) error{
		"second reply": func(_ roomd.Object, socket roomd.Socket) error { return socket.Send(roomd.Text("")) },
		"write":        func(root roomd.Object, _ roomd.Socket) error { return root.Storage().Put("key", nil) },
		"broadcast":    func(root roomd.Object, _ roomd.Socket) error { return root.Broadcast(roomd.Text("")) },
		"presence":     func(_ roomd.Object, socket roomd.Socket) error { return socket.SetPresence(roomd.Text("")) },
		"alarm":        func(root roomd.Object, _ roomd.Socket) error { return root.SetAlarm(root.Now()) },
		"task":         func(root roomd.Object, _ roomd.Socket) error { return getError(root.StartTask("echo", nil)) },
		"close":        func(_ roomd.Object, socket roomd.Socket) error { return socket.Close(4000, "") },
		"send to a peer": func(root roomd.Object, _ roomd.Socket) error {
			return must(collectValues(root.ListSockets("")))[1].Send(roomd.Text(""))
		},
	} {
		host, handler := newHost()
		handler.onFrame = func(root roomd.Object, socket roomd.Socket) error {
			return errors.Join(socket.Send(roomd.Text("reply")), addEffect(root, socket))
		}
		host.RunTurn(newOpenEvent(1, protocol.Request{Session: "session"}))
		host.RunTurn(newOpenEvent(2, protocol.Request{}))
		event := newFrameEvent(1, "")
		event.Seq = 3
		effects := host.RunTurn(event)
		require.Empty(t, effects.Failure, name)
		require.Equal(t, name == "second reply", effects.QueryCount == 1, name)
		require.Equal(t, name == "second reply", effects.Outputs[0].IsQueryReply(), name)
	}
}
