package yjs_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
)

// chatTree is a treeRoot whose own sockets share each message as a broadcast and as presence.
type chatTree struct{ treeRoot }

func (chatTree) OnOpen(roomd.Object, roomd.Socket, *roomd.Request) error { return nil }

func (chatTree) OnFrame(object roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	return errors.Join(object.Broadcast(frame), socket.SetPresence(frame))
}

func TestBroadcastsAndPresenceOfAncestorsReachNoProvider(t *testing.T) {
	newHandler := func(roomd.Object) (roomd.Handler, error) { return chatTree{}, nil }
	rootType := &roomd.Type{Name: "tree", New: newHandler, ChildTypes: []*roomd.Type{{Name: "directory", New: newHandler}, yjs.NewChildType(yjs.Options{})}}
	roomtest.Run(t, rootType, func(t *testing.T, room *roomtest.Room) {
		documentRequest := roomd.Request{Path: "a/test"}
		joining, reader := room.ConnectWith(documentRequest), syncProvider(t, room.ConnectWith(documentRequest), yWebsocket)
		rootClient, directoryClient := room.Connect(), room.ConnectWith(roomd.Request{Path: "a"})
		rootClient.SendText("root")
		directoryClient.SendText("directory")
		assert.Equal(t, []string{"root", "directory"}, directoryClient.ReceiveText())
		for _, client := range []*roomtest.Client{joining, reader.Client} {
			assert.Empty(t, append(client.Receive(), client.ListPresence()...))
		}
		syncProvider(t, room.ConnectWith(documentRequest), yWebsocket).sendUpdate(encodeInsertion(1, 0, "a"))
		assert.Equal(t, 1, reader.getClock(1))
	})
}
