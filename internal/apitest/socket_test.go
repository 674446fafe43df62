package apitest_test

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

func TestOpenSeesTheRequestAndCanRefuse(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		request := roomd.Request{
			Method: "GET", Query: url.Values{"q": {"a b"}}, Header: http.Header{"Origin": {"x"}},
			RemoteAddr: "192.0.2.1:1", Subject: "alice", Claims: []byte(`{"role":"viewer"}`),
		}
		f.onOpen = func(root roomd.Object, socket roomd.Socket, received *roomd.Request) error {
			f.Equal(request, *received)
			f.NoError(errors.Join(root.Storage().Put("key", nil), socket.Send(roomd.Text("secret"))))
			return fmt.Errorf("wrapped: %w", &roomd.CloseError{Code: 4003, Reason: "editors only"})
		}
		client := f.ConnectWith(request)
		f.Equal(roomd.CloseStatus{Code: 4003, Reason: "editors only"}, client.CloseStatus())
		f.Empty(client.Receive())
		f.CrashGateway()
		f.requireEvents()
		f.runTurn(func(root roomd.Object) { f.Empty(listKeys(root, roomd.Range{})) })
	})
}

func TestEachAcceptedSocketGetsOneCloseEvent(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		f.onOpen = func(_ roomd.Object, socket roomd.Socket, request *roomd.Request) error {
			return errors.Join(socket.SetAttachment([]byte(request.Subject)), socket.SetTags("b", "a", "b"))
		}
		f.onClose = func(root roomd.Object, socket roomd.Socket) error {
			f.Equal(socket.Subject(), string(must(socket.GetAttachment())))
			f.Equal([]string{"a", "b"}, must(socket.GetTags()))
			f.NotContains(listSubjects(root, "a"), socket.Subject())
			f.ErrorIs(getError(root.GetSocket(socket.ID())), roomd.ErrNotFound)
			f.ErrorIs(socket.Send(roomd.Text("late")), roomd.ErrSocketClosed)
			return socket.Close(4001, "again")
		}
		alice, bob := f.connectAs("alice", ""), f.connectAs("bob", "")
		f.connectAs("carol", "")
		f.connectAs("dave", "")
		alice.Close(roomd.CloseGoingAway, "")
		f.runFrame(bob, func(_ roomd.Object, socket roomd.Socket) error {
			f.ErrorContains(socket.Close(1006, ""), "close code 1006")
			return errors.Join(socket.Send(roomd.Text("last")), socket.Close(4000, strings.Repeat("é", 100)))
		})
		f.Equal([]string{"last"}, bob.ReceiveText())
		f.Equal(roomd.CloseStatus{Code: 4000, Reason: strings.Repeat("é", 61)}, bob.CloseStatus())
		f.CrashGateway()
		f.requireEvents("/ close alice 1001", "/ close bob 4000", "/ close carol 1006", "/ close dave 1006")
	})
}

func TestFailingCloseHandlerStillRemovesItsSocket(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		f.onClose = func(roomd.Object, roomd.Socket) error { return errInjected }
		f.connectAs("alice", "").Close(1000, "")
		f.runFrame(f.connectAs("bob", ""), f.onClose)
		f.connectAs("carol", "")
		f.connectAs("dave", "")
		f.CrashGateway()
		f.requireEvents("/ close alice 1000", "/ close bob 1011", "/ close carol 1006", "/ close dave 1006")
		f.Len(f.TakeFailures(), 5)
		f.runTurn(func(root roomd.Object) { f.Empty(listSubjects(root, "")) })
	})
}

func TestStreamEndClosesNoSocketOfALaterStreamOrAnotherGateway(t *testing.T) {
	host, handler := newHost()
	for index, source := range [][2]uint64{{1, 1}, {1, 255}, {1, 256}, {2, 1}} {
		event := newOpenEvent(protocol.SocketID(10-index), protocol.Request{Subject: fmt.Sprint(source)})
		event.Gateway, event.Stream = protocol.Incarnation(source[0]), protocol.StreamID(source[1])
		host.RunTurn(event)
	}
	for host.RunTurn(app.Event{Kind: app.EventStreamEnd, Gateway: 1, Stream: 255}).Repeat {
		host.CrashRoom()
	}
	require.Equal(t, []string{"/ close [1 1] 1006", "/ close [1 255] 1006"}, handler.takeEvents())
}

// A host takes the effects of a batch's earlier turns while a turn waits for a load.
func TestStreamEndRepeatsAfterALoad(t *testing.T) {
	host, _ := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	host.RunTurn(newOpenEvent(2, protocol.Request{}))
	effects := app.Effects{Outputs: make([]protocol.Output, 10)}
	room := host.Application.NewRoom(app.RoomConfig{ID: "root/test", Epoch: 2, Load: func(keys protocol.KeyRange) (protocol.Page, error) {
		effects = app.Effects{}
		return host.Store.Load(keys), nil
	}})
	require.NoError(t, room.RunTurn(&app.Event{Kind: app.EventStreamEnd, Gateway: 1, Stream: 1}, &effects))
	require.True(t, effects.Repeat)
}

func TestBroadcastAndListSelectSocketsByObjectAndTag(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		f.runTurn(func(root roomd.Object) {
			ensurePath(root, "a", "b")
			ensurePath(root, "c")
		})
		clients, ids := map[string]*roomtest.Client{}, map[string]string{}
		for _, fields := range [][]string{{"1", "", "red", "blue"}, {"2", ""}, {"3", "a", "red"}, {"4", "a/b", "blue"}, {"5", "c", "red"}} {
			clients[fields[0]] = f.connectAs(fields[0], fields[1])
			f.runFrame(clients[fields[0]], func(_ roomd.Object, socket roomd.Socket) error {
				ids[fields[0]] = socket.ID()
				return errors.Join(socket.SetTags("replaced"), socket.SetTags(fields[2:]...))
			})
		}
		for _, test := range []struct{ path, tags, except, expected string }{
			{"", "", "", "12345"},
			{"", "", "2", "1345"},
			{"", "red", "", "135"},
			{"", "red blue", "3", "145"},
			{"", "replaced", "", ""},
			{"a", "", "", "34"},
			{"a", "red", "", "3"},
			{"a b", "", "", "4"},
			{"c", "blue", "", ""},
		} {
			f.runTurn(func(root roomd.Object) {
				object, recipients := ensurePath(root, strings.Fields(test.path)...), roomd.Recipients{Tags: strings.Fields(test.tags)}
				if test.except != "" {
					recipients.Except = must(root.GetSocket(ids[test.except]))
				} else {
					f.Equal(test.expected, strings.Join(listSubjects(object, test.tags), ""))
				}
				f.Equal(test.path == "", getError(object.GetSocket(ids["1"])) == nil)
				f.NoError(object.BroadcastTo(recipients, roomd.Text("frame")))
			})
			receivers := ""
			for _, subject := range slices.Sorted(maps.Keys(clients)) {
				receivers = fmt.Sprint(receivers, strings.Repeat(subject, len(clients[subject].Receive())))
			}
			f.Equal(test.expected, receivers, "%+v", test)
		}
	})
}

func TestEffectsOfJoinBroadcastAndLeaveDoNotGrowWithTheSocketCount(t *testing.T) {
	measureEffects := func(socketCount protocol.SocketID) (size int) {
		host, handler := newHost()
		handler.onOpen = func(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error { return socket.SetTags("tag") }
		handler.onFrame = func(root roomd.Object, _ roomd.Socket) error { return root.Broadcast(roomd.Text("frame")) }
		for socket := range socketCount {
			host.RunTurn(newOpenEvent(2+socket, protocol.Request{}))
		}
		host.CrashRoom()
		for _, event := range []app.Event{newOpenEvent(1, protocol.Request{}), newFrameEvent(1, ""), newCloseEvent(1)} {
			effects := host.RunTurn(event)
			size += len(effects.Outputs)
			for _, write := range effects.Writes {
				size += len(write.Key) + len(write.Value)
			}
		}
		require.LessOrEqual(t, host.Store.LoadCount, 2)
		return size
	}
	require.Equal(t, measureEffects(1), measureEffects(5000))
}

func TestOnlyAnOpenSenderSetsPresence(t *testing.T) {
	host, handler := newHost()
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	host.RunTurn(newOpenEvent(2, protocol.Request{}))
	handler.onFrame = func(root roomd.Object, socket roomd.Socket) error {
		require.ErrorContains(t, must(collectValues(root.ListSockets("")))[1].SetPresence(roomd.Text("other")), "did not send")
		return errors.Join(socket.SetPresence(roomd.Text("old")), socket.SetPresence(roomd.Text("new")))
	}
	event := newFrameEvent(1, "")
	event.Seq = 9
	expected := protocol.PresenceValue{Source: protocol.SocketKey{Gateway: 1, ID: 1}, Version: 9, Payload: []byte("new")}
	require.Equal(t, &app.Effects{Presence: []protocol.PresenceValue{expected}}, host.RunTurn(event))

	handler.onFrame = func(_ roomd.Object, socket roomd.Socket) error {
		return errors.Join(socket.SetPresence(roomd.Text("late")), socket.Close(1000, ""))
	}
	handler.onClose = func(root roomd.Object, _ roomd.Socket) error { return root.Broadcast(roomd.Text("leave")) }
	effects := host.RunTurn(event)
	require.Empty(t, effects.Presence)
	for index, kind := range []protocol.OutputKind{protocol.OutputClose, protocol.OutputClearPresence, protocol.OutputBroadcast} {
		require.Equal(t, kind, effects.Outputs[index].Kind)
	}
}

func TestPresenceHasScopeOfBroadcast(t *testing.T) {
	runInAllModes(t, func(f *fixture) {
		f.onChildOpen = func(parent roomd.Object, name string) error {
			ensurePath(parent, name)
			return nil
		}
		expectedSources := map[string][]string{"": {""}, "public": {"", "public"}, "secret": {"", "secret"}, "secret/a": {"", "secret", "secret/a"}}
		for path := range expectedSources {
			f.runFrame(f.connectAs("", path), func(_ roomd.Object, socket roomd.Socket) error { return socket.SetPresence(roomd.Text(path)) })
		}
		for path, expected := range expectedSources {
			var sources []string
			for _, frame := range f.connectAs("", path).ListPresence() {
				sources = append(sources, string(frame.Data))
			}
			f.ElementsMatch(expected, sources, path)
		}
	})
}

func TestTextFramesMustBeUTF8(t *testing.T) {
	f := newFixture(t)
	client := f.Connect()
	f.runFrame(client, func(root roomd.Object, socket roomd.Socket) error {
		frame := roomd.Text("\xff")
		for _, err := range []error{socket.Send(frame), root.Broadcast(frame), socket.SetPresence(frame), getError(roomd.TextPart("\xff"))} {
			f.ErrorContains(err, "UTF-8")
		}
		return socket.SendParts(must(roomd.TextPart("a")), roomd.Part{}, roomd.BinaryPart(frame.Data))
	})
	f.Equal([]roomd.Frame{roomd.Binary([]byte("a\xff"))}, client.Receive())
}
