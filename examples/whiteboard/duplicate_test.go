package whiteboard_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

func TestDuplicateGetsANewIDAndIsReportedToItsSocket(t *testing.T) {
	roomtest.Run(t, whiteboard.Type, func(t *testing.T, room *roomtest.Room) {
		client, _ := joinBoard(t, room)
		sendCommand(t, client, `{"op":"put","id":1,"object":"chat","key":"k","value":1}`)
		peer, _ := joinBoard(t, room)
		client.SendText(`{"op":"duplicate","id":2,"room":"chosen"}`)
		var reply struct{ Room string }
		require.NoError(t, json.Unmarshal(client.Receive()[0].Data, &reply))
		require.Regexp(t, `^test-copy-[a-z2-7]{10}$`, reply.Room)
		require.Contains(t, sendCommand(t, client, `{"op":"duplicate","id":3}`).Message, "has not finished")

		duplicate := room.AddRoom(whiteboard.Type, reply.Room)
		room.AdvanceClock(0)
		require.Equal(t, []string{`{"type":"duplicated","room":"` + reply.Room + `"}`}, client.ReceiveText())
		require.Empty(t, peer.Receive())
		reader, _ := joinBoard(t, duplicate)
		require.Equal(t, map[string]any{"k": 1.0}, sendCommand(t, reader, `{"op":"get","id":1,"object":"chat"}`).Entries)
		require.Equal(t, "duplicating", sendCommand(t, client, `{"op":"duplicate","id":4}`).Type)
	})
}

func TestDuplicateWithTooLongAnIDIsRefused(t *testing.T) {
	client, _ := joinBoard(t, roomtest.New(t, whiteboard.Type).AddRoom(whiteboard.Type, strings.Repeat("x", protocol.MaxRoomIDSize-len("whiteboard/"))))
	require.Contains(t, sendCommand(t, client, `{"op":"duplicate","id":1}`).Message, "limit exceeded")
	require.True(t, client.IsOpen())
}

func TestMentionsReachTheInboxOfTheBoardsTeamOnce(t *testing.T) {
	roomtest.Run(t, whiteboard.Type, func(t *testing.T, room *roomtest.Room) {
		board := room.AddRoom(whiteboard.Type, "acme:plan")
		client, _ := joinBoard(t, board)
		bob, _ := joinBoard(t, room.AddRoom(whiteboard.Type, "acme:inbox-bob"))
		const format = `{"op":"append","id":1,"object":"chat","mentions":%s,"value":{"name":"Ada","text":"hi","board":"forged"}}`
		require.Equal(t, "ack", sendCommand(t, client, format, `["bob","bob"]`).Type)
		require.Equal(t, 1, receiveOne(t, bob).Version)
		require.Equal(t, map[string]any{"00000000000000000001": map[string]any{"board": "acme:plan", "name": "Ada", "text": "hi", "to": "bob"}},
			sendCommand(t, bob, `{"op":"get","id":1,"object":"mentions"}`).Entries)

		for _, names := range []string{`"bob"`, `[1]`, `["other:inbox-bob"]`, `["bob/mentions"]`, `["1","2","3","4","5","6","7","8","9"]`} {
			require.Contains(t, sendCommand(t, client, format, names).Message, "mentions must be")
		}
		require.Empty(t, bob.Receive())
		require.Empty(t, board.ListPendingMessages())
	})
}

func TestMentionReachesNameWithCombiningMarks(t *testing.T) {
	roomtest.Run(t, whiteboard.Type, func(t *testing.T, room *roomtest.Room) {
		client, _ := joinBoard(t, room.AddRoom(whiteboard.Type, "acme:plan"))
		reader, _ := joinBoard(t, room.AddRoom(whiteboard.Type, "acme:inbox-राहुल"))
		require.Equal(t, "ack", sendCommand(t, client, `{"op":"append","id":1,"object":"chat","mentions":["राहुल"],"value":{}}`).Type)
		require.Equal(t, 1, receiveOne(t, reader).Version)
	})
}
