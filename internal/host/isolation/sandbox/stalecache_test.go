package sandbox_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// moveWithOneTurn makes the calls of a planned move in which the source runs event after ExportCache.
func (r testRoom) moveWithOneTurn(t *testing.T, event app.Event) {
	snapshot, objects := r.Room.ExportCache(), r.Room.ListInstances()
	writes := r.RunTurn(event).Writes
	r.CrashRoom()
	chunk, hasMore := snapshot.NextChunk(1 << 20)
	require.False(t, hasMore)
	require.NoError(t, r.Room.ImportCache(chunk))
	for _, object := range objects {
		r.RunTurn(app.Event{Kind: app.EventConstructSpeculatively, Object: object})
	}
	r.Room.ImportWrites(writes)
}

func TestFailedTurnOfAMovedIsolatedRoomKeepsTheFrameCount(t *testing.T) {
	f := newFixture(t, 2)
	room := f.openRoom("test/room")
	openSession := func(socket protocol.SocketID) protocol.Output {
		input := protocol.Event{Kind: protocol.EventOpen, Socket: socket, Request: &protocol.Request{Session: "session"}}
		return room.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: input}).Outputs[0]
	}
	openSession(3)
	f.setSuspects("test/room")
	room.moveWithOneTurn(t, newFrameEvent(3, "append"))
	for range 4 {
		room.RunTurn(newFrameEvent(3, "append"))
	}
	room.RunTurn(newFrameEvent(3, "exit"))
	require.EqualValues(t, 5, openSession(4).FrameCount, "the client resends every frame above FrameCount")
}

func TestSecondMoveOfAnIsolatedRoomKeepsCommittedWrites(t *testing.T) {
	f := newFixture(t, 2)
	room := f.openRoom("test/room")
	f.setSuspects("test/room")
	room.moveWithOneTurn(t, newFrameEvent(1, "append"))
	require.Equal(t, "xx", room.requestText("append"))
	require.Equal(t, "xxx", room.requestText("append"))
	f.setSuspects()
	room.MoveRoom()
	require.Equal(t, "xxxx", room.requestText("append"))
}
