package roomtest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

const gracePeriod = 20 * time.Second

// relayRoom announces each open and close. The frames "all", "tagged", "send", "tag" and "kick" act on the sockets with the tag "session".
type relayRoom struct{ roomd.BaseHandler }

func newRelayType(period time.Duration) *roomd.Type {
	return &roomd.Type{Name: "relay", ResumeGracePeriod: period, New: func(roomd.Object) (roomd.Handler, error) { return relayRoom{}, nil }}
}

func (relayRoom) OnOpen(room roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	if request.Subject != "" {
		if err := socket.SetTags("session"); err != nil {
			return err
		}
	}
	return room.Broadcast(roomd.Text("open"))
}

func (relayRoom) OnClose(room roomd.Object, _ roomd.Socket, status roomd.CloseStatus) error {
	return room.Broadcast(roomd.Text(fmt.Sprint("close ", status.Code)))
}

func (relayRoom) OnFrame(room roomd.Object, sender roomd.Socket, frame roomd.Frame) (err error) {
	command, argument, _ := strings.Cut(string(frame.Data), " ")
	switch command {
	case "all":
		return room.Broadcast(roomd.Text(argument))
	case "tagged":
		return room.BroadcastTo(roomd.Recipients{Tags: []string{argument}}, roomd.Text("for "+argument))
	case "id":
		return sender.Send(roomd.Text(sender.ID()))
	case "presence":
		return sender.SetPresence(roomd.Text(argument))
	}
	var sockets []roomd.Socket
	for socket, err := range room.ListSockets("session") {
		if err != nil {
			return err
		}
		sockets = append(sockets, socket)
	}
	switch command {
	case "send":
		return sockets[0].Send(roomd.Frame{Data: []byte(argument), Binary: true})
	case "tag":
		return sockets[0].SetTags("session", argument)
	default:
		return sockets[0].Close(4000, "")
	}
}

func runSessionTest(t *testing.T, period time.Duration, test func(t *testing.T, room *roomtest.Room, client, peer *roomtest.Client)) {
	roomtest.Run(t, newRelayType(period), func(t *testing.T, room *roomtest.Room) {
		client, peer := room.ConnectSession(roomd.Request{Subject: "ada"}), room.Connect()
		client.Receive()
		peer.Receive()
		test(t, room, client, peer)
		require.Empty(t, room.TakeFailures())
	})
}

func TestResumeReplaysTheMissedFramesAndRunsNoHandler(t *testing.T) {
	runSessionTest(t, gracePeriod, func(t *testing.T, room *roomtest.Room, client, peer *roomtest.Client) {
		client.SendText("id")
		id := client.ReceiveText()
		client.SendText("presence here")
		for range 3 {
			client.LoseConnection()
			for _, text := range []string{"all 1", "tagged other", "send 2", "tagged session"} {
				peer.SendText(text)
			}
			room.AdvanceClock(gracePeriod - time.Millisecond)
			require.Equal(t, []roomd.Frame{roomd.Text("here")}, peer.ListPresence())
			require.True(t, client.Resume())
			require.Equal(t, []roomd.Frame{roomd.Text("1"), {Data: []byte("2"), Binary: true}, roomd.Text("for session")}, client.Receive())
			require.Equal(t, []string{"1"}, peer.ReceiveText())
		}
		room.AdvanceClock(time.Hour)
		client.SendText("id")
		require.Equal(t, id, client.ReceiveText())
		client.Close(roomd.CloseNormal, "")
		require.Equal(t, []string{"close 1000"}, peer.ReceiveText())
		require.Empty(t, peer.ListPresence())
	})
}

func TestSocketClosesOnceAtTheEndOfItsGracePeriod(t *testing.T) {
	runSessionTest(t, gracePeriod, func(t *testing.T, room *roomtest.Room, client, peer *roomtest.Client) {
		client.LoseConnection()
		room.AdvanceClock(gracePeriod)
		require.Equal(t, []string{"close 1006"}, peer.ReceiveText())
		require.False(t, client.Resume())
		room.AdvanceClock(time.Hour)
		require.Equal(t, []string{"open"}, peer.ReceiveText())
	})
}

func TestSocketClosesAtOnceWithoutAGracePeriod(t *testing.T) {
	runSessionTest(t, 0, func(t *testing.T, _ *roomtest.Room, client, peer *roomtest.Client) {
		client.LoseConnection()
		require.Equal(t, []string{"close 1006"}, peer.ReceiveText())
		require.False(t, client.Resume())
	})
}

func TestCrashOfAGatewaySuspendsOnlyTheSessions(t *testing.T) {
	runSessionTest(t, gracePeriod, func(t *testing.T, room *roomtest.Room, client, _ *roomtest.Client) {
		room.CrashGateway()
		require.True(t, client.Resume())
		require.Equal(t, []string{"close 1006"}, client.ReceiveText())
	})
}

func TestCrashOfAGatewaySuspendsMoreSocketsThanOneTurnCan(t *testing.T) {
	room := roomtest.New(t, newRelayType(gracePeriod))
	const socketCount = 300
	for range socketCount {
		room.ConnectSession(roomd.Request{})
	}
	for range 2 {
		room.Connect()
		room.ConnectSession(roomd.Request{})
	}
	room.CrashGateway()
	observer := room.Connect()
	observer.Receive()
	room.AdvanceClock(gracePeriod)
	require.Len(t, observer.Receive(), socketCount+2)
}

func TestReplayHonorsTheTagsAtEachOutput(t *testing.T) {
	runSessionTest(t, gracePeriod, func(t *testing.T, _ *roomtest.Room, client, peer *roomtest.Client) {
		client.LoseConnection()
		peer.SendText("tag red")
		peer.SendText("tagged red")
		require.True(t, client.Resume())
		require.Equal(t, []string{"for red"}, client.ReceiveText())

		client.LoseConnection()
		peer.SendText("tagged secret")
		peer.SendText("tag secret")
		require.False(t, client.Resume())
		require.Equal(t, []string{"open"}, client.ReceiveText())
	})
}

func TestResumeWithoutAReplayClosesTheSocketFirst(t *testing.T) {
	for name, frames := range map[string][]string{
		"blob":      {"send " + strings.Repeat("x", 200<<10)},
		"too large": {"send " + strings.Repeat("x", 70<<10), "send " + strings.Repeat("x", 70<<10)},
	} {
		t.Run(name, func(t *testing.T) {
			runSessionTest(t, gracePeriod, func(t *testing.T, room *roomtest.Room, client, peer *roomtest.Client) {
				client.LoseConnection()
				for _, text := range frames {
					peer.SendText(text)
				}
				require.False(t, client.Resume())
				room.AdvanceClock(time.Hour)
				require.Equal(t, []string{"close 1006", "open"}, peer.ReceiveText())
				require.Equal(t, []string{"open"}, client.ReceiveText())
			})
		})
	}
}

func TestRoomCanCloseASuspendedSocket(t *testing.T) {
	runSessionTest(t, gracePeriod, func(t *testing.T, room *roomtest.Room, client, peer *roomtest.Client) {
		client.LoseConnection()
		peer.SendText("kick")
		room.AdvanceClock(time.Hour)
		require.Equal(t, []string{"close 4000"}, peer.ReceiveText())
		require.False(t, client.Resume())
	})
}

func TestGracePeriodIsValidated(t *testing.T) {
	for _, period := range []time.Duration{-1, roomd.MaxResumeGracePeriod + 1} {
		_, err := roomd.NewApplication(newRelayType(period))
		require.ErrorContains(t, err, "ResumeGracePeriod")
	}
}
