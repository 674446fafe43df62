package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// cursorHandler relays the frames that start with "cursor", and closes the sender of any other frame.
type cursorHandler struct{ roomd.BaseHandler }

func (cursorHandler) OnChildOpen(object roomd.Object, name string, _ *roomd.Request) error {
	_, err := object.EnsureChild("page", name)
	return err
}

func (cursorHandler) OnOpen(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	return socket.RelayPresence(roomd.PresenceRelay{Match: roomd.FramePattern{"cursor"}})
}

func (cursorHandler) OnFrame(_ roomd.Object, socket roomd.Socket, _ roomd.Frame) error {
	return socket.Close(4000, "")
}

func newCursorType(name string, childTypes ...*roomd.Type) *roomd.Type {
	return &roomd.Type{
		Name: name, ChildTypes: childTypes,
		New:       func(roomd.Object) (roomd.Handler, error) { return cursorHandler{}, nil },
		Departure: func(last roomd.Frame) (roomd.Frame, error) { return roomd.Text("left " + string(last.Data)), nil },
	}
}

// cursorRoom has a sender and a viewer on gateway-0, and a viewer on gateway-1.
type cursorRoom struct {
	countedRoom
	owner                             *simenv.Process
	sender, localViewer, remoteViewer *recordingClient
}

func startCursorRoom(t *testing.T, target string) cursorRoom {
	r := cursorRoom{countedRoom: startCountedRoom(t)}
	r.owner = r.startCustomHost(t, "first", newCursorType("cursors", newCursorType("page")))
	r.world.RunFor(time.Second)
	r.sender, r.localViewer = r.dialTarget(target, ""), r.dialTarget(target, "")
	r.gatewayIndex = 1
	r.remoteViewer = r.dialTarget(target, "")
	r.world.RunFor(time.Second)
	return r
}

func (r *cursorRoom) replaceOwner(t *testing.T, name string, roomType *roomd.Type) {
	next := r.startCustomHost(t, name, roomType)
	r.world.RunFor(time.Second)
	r.owner.Kill()
	r.owner = next
	r.world.RunFor(3 * time.Second)
}

func TestDepartureFollowsTheLastCursorThatIsRelayedDuringAClose(t *testing.T) {
	for _, hasEarlierCursor := range []bool{false, true} {
		t.Run(fmt.Sprint("hasEarlierCursor=", hasEarlierCursor), func(t *testing.T) {
			r := startCursorRoom(t, "/rooms/cursors/a")
			if hasEarlierCursor {
				r.sender.Send([]byte("cursor 1"), false)
				r.world.RunFor(time.Second)
			}
			r.delayStoreRequests("first", 50*time.Millisecond)
			r.sender.Send([]byte("close"), false)
			r.world.RunFor(25 * time.Millisecond)
			r.sender.Send([]byte("cursor 2"), false)
			r.world.RunFor(time.Second)
			if hasEarlierCursor {
				require.Equal(t, []string{"cursor 1", "cursor 2", "left cursor 2"}, r.localViewer.messages)
				require.Equal(t, []string{"cursor 1", "left cursor 1"}, r.remoteViewer.messages)
			} else {
				require.Equal(t, []string{"cursor 2", "left cursor 2"}, r.localViewer.messages)
				require.Equal(t, []string{"left cursor 2"}, r.remoteViewer.messages)
			}
		})
	}
}

func TestDepartureFollowsTheCrashOfBothGatewayAndHost(t *testing.T) {
	r := startCursorRoom(t, "/rooms/cursors/a")
	r.sender.Send([]byte("cursor 1"), false)
	r.world.RunFor(time.Second)
	r.cluster.findMachine("gateway-0").killProcess()
	r.replaceOwner(t, "second", newCursorType("cursors"))
	r.world.RunFor(40 * time.Second)
	require.Equal(t, []string{"cursor 1", "left cursor 1"}, r.remoteViewer.messages)
}

func TestDepartureWaitsForAnOwnerWithTheTypeOfItsObject(t *testing.T) {
	r := startCursorRoom(t, "/rooms/cursors/a/page")
	r.sender.Send([]byte("cursor 1"), false)
	r.replaceOwner(t, "second", newCursorType("cursors"))
	r.sender.Close(protocol.CloseNormal, "")
	r.replaceOwner(t, "third", newCursorType("cursors", newCursorType("page")))
	r.replaceOwner(t, "fourth", newCursorType("cursors", newCursorType("page")))
	require.Equal(t, []string{"cursor 1", "left cursor 1"}, r.localViewer.messages)
	require.Equal(t, []string{"cursor 1", "left cursor 1"}, r.remoteViewer.messages)
}

// editorHandler relays cursors among editors. Any other frame lists its sender's new tags.
type editorHandler struct{ roomd.BaseHandler }

func newEditorType() *roomd.Type {
	roomType := newCursorType("editors")
	roomType.New = func(roomd.Object) (roomd.Handler, error) { return editorHandler{}, nil }
	return roomType
}

func (editorHandler) OnOpen(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	return errors.Join(socket.SetTags("editor"), socket.RelayPresence(roomd.PresenceRelay{Match: roomd.FramePattern{"cursor"}, Tag: "editor"}))
}

func (editorHandler) OnFrame(_ roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	for tag := range strings.FieldsSeq(string(frame.Data)) {
		if err := socket.SetTags(tag); err != nil {
			return err
		}
	}
	return nil
}

func TestSocketThatLosesATagGetsTheDeparturesOfItsValues(t *testing.T) {
	r := startCountedRoom(t)
	r.startCustomHost(t, "first", newEditorType())
	r.world.RunFor(time.Second)
	sender, editor := r.dialTarget("/rooms/editors/a", ""), r.dialTarget("/rooms/editors/a", "")
	r.gatewayIndex = 1
	demoted := r.dialTarget("/rooms/editors/a", "")
	for _, step := range []struct {
		client *recordingClient
		frame  string
	}{
		{sender, "cursor 1"},
		{demoted, "cursor 0"},
		{demoted, "viewer editor"},
		{demoted, "viewer"},
		{sender, "cursor 2"},
		{demoted, "editor"},
		{demoted, "viewer"},
		{sender, "cursor 3"},
		{demoted, "editor viewer"},
	} {
		r.world.RunFor(time.Second)
		step.client.Send([]byte(step.frame), false)
	}
	r.world.RunFor(time.Second)
	sender.Close(protocol.CloseNormal, "")
	r.world.RunFor(time.Second)
	require.Equal(t, []string{"cursor 1", "cursor 1", "left cursor 1", "cursor 2", "left cursor 2"}, demoted.messages)
	require.Equal(t, []string{"cursor 1", "cursor 0", "cursor 2", "cursor 3", "left cursor 3"}, editor.messages)
}
