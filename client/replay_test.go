package client

import (
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

const replayWelcome = `w{"session":"id","resumed":true,"committed":2,"epoch":2,"max_frame_size":100,"connection":"c-1","replayed":true}`

// reconnect ends conn, and checks the cursor of the next attempt.
func (r *transferTest) reconnect(conn *scriptedConn, expectedCursor string) *scriptedConn {
	require.NoError(r.t, conn.Close(websocket.StatusTryAgainLater, ""))
	r.expectEvents("reconnecting")
	next := r.acceptConn("")
	require.Equal(r.t, expectedCursor, next.query.Get(subprotocol.CursorParameter))
	return next
}

// startReplayTest returns the attempt that follows the loss of a transferred socket's connection.
func startReplayTest(t *testing.T) (*transferTest, *scriptedConn) {
	test := startTransferTest(t)
	conn := test.acceptConn("a-1")
	conn.sendTexts(transferWelcome[:len(transferWelcome)-1]+`,"connection":"b-1"}`, "c2-5", "m1", "vpresence", "m2")
	test.old.sendTexts("x")
	conn.expectTexts("s", "m2", "vcursor", "m3")
	test.expectEvents("epoch", "1", "presence", "2")
	return test, test.reconnect(conn, "b-1.2-5.2")
}

func TestReplayDeliversTheMissedMessagesAndResendsTheRest(t *testing.T) {
	test, conn := startReplayTest(t)
	replay := subprotocol.ReplayedFrame{Payload: []byte("4")}.Append(subprotocol.ReplayedFrame{Payload: []byte("3")}.Append([]byte("m")))
	conn.sendTexts(replayWelcome)
	require.NoError(t, conn.Write(t.Context(), websocket.MessageBinary, replay))
	conn.sendTexts("c2-9", "m5")
	conn.expectTexts("vcursor", "m3")
	test.expectEvents("replay", "3", "4", "5")
	test.reconnect(conn, "c-1.2-9.1")
}

func TestCursorOutlivesAnIncompleteReplayButNotANewSocket(t *testing.T) {
	test, conn := startReplayTest(t)
	conn.sendTexts(replayWelcome)
	conn = test.reconnect(conn, "b-1.2-5.2")
	conn.sendTexts(`w{"session":"id","resumed":true,"committed":2,"epoch":2,"max_frame_size":100,"connection":"d-1"}`)
	conn.expectTexts("m3")
	test.expectEvents("open")
	test.reconnect(conn, "")
}
