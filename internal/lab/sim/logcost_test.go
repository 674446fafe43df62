package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

type recordingClient struct {
	*websocket.Client
	messages    []string
	closeCode   protocol.CloseCode
	closeReason string
}

func (*recordingClient) OnOpen() {}

func (c *recordingClient) OnMessage(payload []byte, _ bool) {
	c.messages = append(c.messages, string(payload))
}

func (c *recordingClient) OnClose(code protocol.CloseCode, reason string, _ error) {
	c.closeCode = code
	c.closeReason = reason
}

// countedRoom is one whiteboard on a cluster with two gateways.
type countedRoom struct {
	*countedCluster
	clientProcess *simenv.Process
	gatewayIndex  int // for new clients
}

func startCountedRoom(t *testing.T) countedRoom {
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 3, gatewayCount: 2})
	return countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
}

func (r countedRoom) dialClient(subprotocolName string) *recordingClient {
	client := new(recordingClient)
	options := websocket.DialOptions{Address: r.cluster.listAddresses(protocol.RoleGateway)[r.gatewayIndex], Target: "/rooms/whiteboard/a", Subprotocol: subprotocolName}
	client.Client = websocket.Dial(r.clientProcess, options, client)
	return client
}

func (r countedRoom) measureLog(duration time.Duration) logCost {
	r.log = logCost{}
	r.world.RunFor(duration)
	return r.log
}

func (r countedRoom) fillBoard(size int) {
	writer := r.dialClient("")
	r.world.RunFor(time.Second)
	writer.Send(fmt.Appendf(nil, `{"op":"put","id":1,"key":"k","value":%q}`, strings.Repeat("x", size)), false)
	r.world.RunFor(3 * time.Second)
}

func TestCursorsShareOneCommitAtHibernation(t *testing.T) {
	t.Parallel()
	r := startCountedRoom(t)
	plain, session := r.dialClient(""), r.dialClient(subprotocol.Name)
	r.world.RunFor(time.Second)
	for index := range 20 {
		plain.Send(fmt.Appendf(nil, `{"value":%d,"op":"cursor"}`, index), false)
		session.Send(fmt.Appendf(nil, `v{"value":%d,"op":"cursor"}`, index), false)
		require.Zero(t, r.measureLog(time.Second))
	}
	require.Equal(t, []int{21, 22}, []int{len(plain.messages), len(session.messages)})
	cost := r.measureLog(15 * time.Second)
	require.Equal(t, []int{1, 0}, []int{cost.commandCount, cost.presenceCount})
}

func TestCursorsAtThirtyHertzDoNotWaitOnAFastNetwork(t *testing.T) {
	t.Parallel()
	r := startCountedRoom(t)
	r.world.Network.Latency = simenv.Latency{Min: 100 * time.Microsecond}
	sender, localViewer := r.dialClient(""), r.dialClient("")
	r.gatewayIndex = 1
	remoteViewer := r.dialClient("")
	r.world.RunFor(5 * time.Second)
	for index := range 500 {
		sender.Send(fmt.Appendf(nil, `{"op":"cursor","value":%d}`, index), false)
		r.world.RunFor(4 * time.Millisecond)
		require.Len(t, localViewer.messages, index+2)
		require.Len(t, remoteViewer.messages, index+2)
		r.world.RunFor(time.Second/30 - 4*time.Millisecond)
	}
}

func TestJoinLogsNoSnapshot(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2 << 10, 100 << 10, 400 << 10} {
		r := startCountedRoom(t)
		r.fillBoard(size)
		client := r.dialClient(subprotocol.Name)
		cost := r.measureLog(15 * time.Second)
		t.Logf("%d bytes of state: %+v", size, cost)
		require.Greater(t, len(client.messages[1]), size)
		require.Equal(t, 1, cost.commandCount)
		require.Less(t, cost.size, 512)
	}
}

func TestSocketThatHasReceivedNothingSurvivesACrash(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		subprotocolName string
		size            int
	}{{"", 100 << 10}, {subprotocol.Name, 100 << 10}, {"", 400 << 10}, {subprotocol.Name, 400 << 10}} {
		r := startCountedRoom(t)
		r.fillBoard(test.size)
		owner := r.lastCommitter
		r.world.Network.SetBlocked(owner.Machine(), "gateway-0", true)
		client := r.dialClient(test.subprotocolName)
		require.Equal(t, 1, r.measureLog(50*time.Millisecond).commandCount, "the open has committed")
		if test.subprotocolName == "" {
			client.Send([]byte(`{"op":"delete","id":7,"key":"k"}`), false)
		}
		owner.Kill()
		r.world.RunFor(3 * time.Second)

		require.Zero(t, client.closeCode, test)
		require.Len(t, client.messages, 2)
		if test.subprotocolName == "" {
			require.Greater(t, len(client.messages[0]), test.size)
			require.Contains(t, client.messages[1], `"id":7`)
		} else {
			require.Contains(t, client.messages[0], `"resumed":false`)
			require.Greater(t, len(client.messages[1]), test.size)
		}
	}
}

func TestRepliesToQueriesAreNotLoggedAndSurviveACrash(t *testing.T) {
	t.Parallel()
	for subprotocolName, prefix := range map[string]string{"": "", subprotocol.Name: "m"} {
		for _, size := range []int{100 << 10, 400 << 10} {
			r := startCountedRoom(t)
			r.fillBoard(size)
			client := r.dialClient(subprotocolName)
			r.world.RunFor(time.Second)
			owner := r.lastCommitter
			r.world.Network.SetBlocked(owner.Machine(), "gateway-0", true)
			for id := range 2 {
				client.Send(fmt.Appendf(nil, `%s{"op":"get","id":%d}`, prefix, id), false)
				cost := r.measureLog(50 * time.Millisecond)
				require.Equal(t, 1, cost.commandCount)
				require.Less(t, cost.size, 256)
			}
			owner.Kill()
			client.messages = nil
			client.Send([]byte(prefix+`{"op":"delete","id":2,"key":"k"}`), false)
			r.world.RunFor(protocol.HandoffDeadline)

			require.Zero(t, client.closeCode)
			if subprotocolName != "" {
				require.Equal(t, []string{"e2", "a3"}, []string{client.messages[0], client.messages[len(client.messages)-1]})
				client.messages = slicesx.Filter(client.messages, func(message string) bool { return strings.HasPrefix(message, prefix) })
			}
			require.Len(t, client.messages, 3)
			for id, message := range client.messages {
				require.EqualValues(t, id, gjson.Get(message[len(prefix):], "id").Int())
				require.Equal(t, id < 2, len(message) > size)
			}
		}
	}
}

// The next owner answers a stream only once it has all of its lost queries, so they must fit in a new link's window.
func TestCrashAfterABurstOfQueriesClosesNoSocket(t *testing.T) {
	t.Parallel()
	const queryCount = 200
	r := startCountedRoom(t)
	client := r.dialClient("")
	r.world.RunFor(time.Second)
	sendBurst := func() {
		client.messages = nil
		for id := range queryCount {
			client.Send(fmt.Appendf(nil, `{"op":"get","id":%d,"padding":"%s"}`, id, strings.Repeat("x", 4000)), false)
		}
		r.world.RunFor(100 * time.Millisecond)
	}
	for range 50 { // the window of the first link grows
		sendBurst()
		r.world.RunFor(200 * time.Millisecond)
	}
	owner := r.lastCommitter
	r.world.Network.SetBlocked(owner.Machine(), "gateway-0", true)
	sendBurst()
	owner.Kill()
	r.world.RunFor(protocol.HandoffDeadline)

	require.Zero(t, client.closeCode)
	require.Len(t, client.messages, queryCount)
	for id, message := range client.messages {
		require.EqualValues(t, id, gjson.Get(message, "id").Int())
	}
}

func TestLastLeaveCostsACommitAndARelease(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ idleDuration, countDuration time.Duration }{{time.Second, time.Minute}, {15 * time.Second, roomd.SessionTimeout - time.Second}} {
		r := startCountedRoom(t)
		client := r.dialClient(subprotocol.Name)
		r.world.RunFor(time.Second)
		client.Send([]byte(`v{"value":1,"op":"cursor"}`), false)
		r.world.RunFor(test.idleDuration)
		client.Close(protocol.CloseNormal, "")
		require.Equal(t, 2, r.measureLog(test.countDuration).commandCount)
		require.Equal(t, protocol.CloseNormal, client.closeCode)
		if test.countDuration > time.Minute {
			require.Equal(t, 4, r.measureLog(2*time.Minute).commandCount, "the session's expiry costs an acquire, two commits and a release")
		}
	}
}

func TestJoinDuringTheLastLeaveIsServed(t *testing.T) {
	t.Parallel()
	r := startCountedRoom(t)
	client := r.dialClient("")
	for delay := time.Duration(0); delay < 10*time.Millisecond; delay += time.Millisecond / 2 {
		r.world.RunFor(100 * time.Millisecond)
		// A join can overtake the close, which uses another connection.
		require.Regexp(t, `^\[\{"type":"snapshot"\S*( \{"type":"leave"\S*)?\]$`, fmt.Sprint(client.messages))
		client.Close(protocol.CloseNormal, "")
		r.world.RunFor(delay)
		client = r.dialClient("")
	}
}

func TestRelayedCursorsUseNoLinkUntilAnotherGatewayJoins(t *testing.T) {
	t.Parallel()
	r := startCountedRoom(t)
	sender, viewer := r.dialClient(""), r.dialClient("")
	r.world.RunFor(2 * time.Second)
	sendAndRequire := func(command, expectedValue string) {
		sender.Send([]byte(command), false)
		r.world.RunFor(200 * time.Millisecond)
		socketID := gjson.Get(sender.messages[0], "socket").Raw
		require.Equal(t, `{"type":"cursor","socket":`+socketID+`,"value":`+expectedValue+"}", viewer.messages[len(viewer.messages)-1])
	}
	clear(r.writeCounts)
	sendAndRequire(`{"op":"cursor","value":1}`, "1")
	sendAndRequire(`{"op":"cursor","value":{"x":2}}`, `{"x":2}`)
	require.Zero(t, r.writeCounts["gateway to host: *protocol.Events"])

	r.gatewayIndex = 1
	viewer = r.dialClient("")
	r.world.RunFor(100 * time.Millisecond)
	require.Len(t, viewer.messages, 2)
	sendAndRequire(`{"op":"cursor","value":}`, `{"x":2}`)
	sendAndRequire(`{"op":"cursor","value":3,"type":"update"}`, "3")
	sendAndRequire(`{"op":"cursor","value":4}`, "4")
}

func TestNumberedCursorIsAcknowledgedWithinASecond(t *testing.T) {
	t.Parallel()
	r := startCountedRoom(t)
	client := r.dialClient(subprotocol.Name)
	r.world.RunFor(time.Second)
	for range 3 {
		client.Send([]byte(`m{"op":"cursor","value":1}`), false)
		require.Zero(t, r.measureLog(100*time.Millisecond))
	}
	require.Equal(t, 1, r.measureLog(700*time.Millisecond).commandCount)
	require.Equal(t, []string{"a3"}, client.messages[2:])
}
