package apitest_test

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

func TestRelayedPresenceIsScopedAndFollowedByDeparture(t *testing.T) {
	handler := newRecorder()
	definition := handler.newType()
	definition.ChildTypes[0].Departure = func(last roomd.Frame) (roomd.Frame, error) {
		return roomd.Binary(append(last.Data, " left"...)), nil
	}
	handler.onChildOpen = func(root roomd.Object, name string) error { return getError(root.EnsureChild("node", name)) }
	handler.onOpen = func(_ roomd.Object, socket roomd.Socket, request *roomd.Request) error {
		require.NoError(t, socket.SetTags(request.Subject))
		return socket.RelayPresence(roomd.PresenceRelay{
			Match: roomd.FramePattern{"\x01", "own"}, Discard: roomd.FramePattern{"\x01"}, Tag: request.Subject, Echo: request.Query.Has("echo"),
		})
	}
	roomtest.Run(t, definition, func(t *testing.T, room *roomtest.Room) {
		connect := func(path, tag string) *roomtest.Client {
			return room.ConnectWith(roomd.Request{Path: path, Subject: tag})
		}
		sender := room.ConnectWith(roomd.Request{Path: "a", Subject: "red", Query: map[string][]string{"echo": {""}}})
		peer, otherTag, otherChild := connect("a", "red"), connect("a", "blue"), connect("b", "red")
		handler.takeEvents()

		cursor := roomd.Binary([]byte("\x01\x80\x01own cursor"))
		sender.Send(cursor)
		sender.Send(roomd.Binary([]byte("\x01\x05other")))
		sender.Send(roomd.Binary([]byte("\x01\x80")))
		require.Empty(t, handler.takeEvents())
		sender.SendText("edit")
		sender.SendText("\x01\x00own" + strings.Repeat("x", roomd.MaxPresenceSize))
		require.Len(t, handler.takeEvents(), 2)
		require.Equal(t, []roomd.Frame{cursor}, sender.ListPresence())
		require.Equal(t, []roomd.Frame{cursor}, peer.ListPresence())
		require.Empty(t, append(otherTag.ListPresence(), otherChild.ListPresence()...))

		sender.Close(roomd.CloseNormal, "")
		require.Equal(t, []string{string(cursor.Data) + " left"}, peer.ReceiveText())
		require.Empty(t, append(otherTag.Receive(), otherChild.Receive()...))
		require.Empty(t, peer.ListPresence())
	})
}

func TestSocketGetsItsDeparturesWhenItLosesTheTagAndNoLaterOne(t *testing.T) {
	handler := newRecorder()
	definition := handler.newType()
	definition.Departure = func(roomd.Frame) (roomd.Frame, error) { return roomd.Text("left"), nil }
	handler.onOpen = func(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
		require.NoError(t, socket.SetTags("editors"))
		return socket.RelayPresence(roomd.PresenceRelay{Match: roomd.FramePattern{"cursor"}, Tag: "editors"})
	}
	handler.onFrame = func(_ roomd.Object, socket roomd.Socket) error { return socket.SetTags() }
	roomtest.Run(t, definition, func(t *testing.T, room *roomtest.Room) {
		sender, editor, formerEditor := room.Connect(), room.Connect(), room.Connect()
		sender.SendText("cursor 1")
		require.Len(t, formerEditor.ListPresence(), 1)
		formerEditor.SendText("remove the tag")
		require.Equal(t, []string{"left"}, formerEditor.ReceiveText())
		sender.Close(roomd.CloseNormal, "")
		require.Equal(t, []string{"left"}, editor.ReceiveText())
		require.Empty(t, formerEditor.Receive())
	})
}

func TestDepartureFromADeletedRoomDoesNotReachItsSuccessor(t *testing.T) {
	handler := newRecorder()
	definition := handler.newType()
	definition.Departure = func(last roomd.Frame) (roomd.Frame, error) { return last, nil }
	handler.onFrame = func(root roomd.Object, _ roomd.Socket) error { return root.Delete() }
	host := apptest.NewHost(must(roomd.NewApplication(definition)), "root/test", slog.New(slog.DiscardHandler))
	// Each departure waits in the host's queue behind the open of the next socket.
	closeAndDepart := func(closingEvent app.Event) []protocol.Output {
		outputs := host.RunTurn(closingEvent).Outputs
		departure, isNeeded := app.NewDeparture(&outputs[len(outputs)-1], &protocol.PresenceValue{Payload: []byte("cursor")})
		require.True(t, isNeeded)
		host.RunTurn(newOpenEvent(closingEvent.Input.Socket+1, protocol.Request{}))
		outputs = host.RunTurn(departure).Outputs
		require.Equal(t, protocol.DepartureDone, outputs[0].DecodeDepartureNotice().Stage)
		return outputs[1:]
	}
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	require.Len(t, closeAndDepart(newCloseEvent(1)), 1)
	require.Empty(t, closeAndDepart(newFrameEvent(2, "delete")))
}

func TestReplacementOfADepartureIsNoBroadcast(t *testing.T) {
	definition := newRecorder().newType()
	definition.Departure = func(last roomd.Frame) (roomd.Frame, error) { return last, nil }
	host := apptest.NewHost(must(roomd.NewApplication(definition)), "root/test", slog.New(slog.DiscardHandler))
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	outputs := host.RunTurn(newCloseEvent(1)).Outputs
	departure, _ := app.NewDeparture(&outputs[len(outputs)-1], &protocol.PresenceValue{Payload: []byte("cursor"), Scope: "page", Binary: true})
	departure.IsRequested, departure.IsReplacement = true, true
	outputs = host.RunTurn(departure).Outputs
	require.Len(t, outputs, 1, "a gateway of an earlier release would deliver a broadcast")
	replacement := outputs[0].DecodeDepartureNotice().Replacement
	require.Equal(t, &protocol.Output{Kind: protocol.OutputBroadcast, Payload: []byte("cursor"), Tags: []string{"page"}, Binary: true}, replacement)
}
