package sim

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const transferStepTime = 100 * time.Millisecond

// transferTest has a session on gateway-0, and a plain peer on gateway-2. The test performs each step of the session's client.
type transferTest struct {
	countedRoom
	*require.Assertions
	t            *testing.T
	old, peer    *recordingClient
	session      string
	socketID     string
	attemptCount uint64
}

func startTransferTest(t *testing.T) *transferTest {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 3, gatewayCount: 3})
	r := &transferTest{countedRoom: countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}, Assertions: require.New(t), t: t}
	r.peer, r.old = r.dialPlain(2), r.dialAttempt(0, "")
	r.world.RunFor(time.Second)
	r.session, r.socketID = decodeFirstWelcome(t, r.old.messages).Session, gjson.Get(r.old.messages[1][1:], "socket").Str
	r.peer.messages, r.old.messages = nil, nil
	return r
}

func (r *transferTest) dialPlain(gatewayIndex int) *recordingClient {
	r.gatewayIndex = gatewayIndex
	return r.dialClient("")
}

func (r *transferTest) dialAttempt(gatewayIndex int, ticket string) *recordingClient {
	r.attemptCount++
	query := url.Values{}
	subprotocol.Parameters{Session: r.session, Attempt: r.attemptCount, CanTransfer: true, Ticket: ticket}.AddToQuery(query)
	r.gatewayIndex = gatewayIndex
	return r.dialTarget("/rooms/whiteboard/a?"+query.Encode(), subprotocol.Name)
}

func listMessagesOfKind(client *recordingClient, kind subprotocol.Kind) []string {
	return slicesx.Filter(client.messages, func(message string) bool { return message[0] == byte(kind) })
}

// waitForTicket returns that of the last request on the old connection.
func (r *transferTest) waitForTicket() string {
	r.True(r.world.RunUntil(time.Second, func() bool { return len(listMessagesOfKind(r.old, subprotocol.KindTransfer)) > 0 }))
	return gjson.Get(listMessagesOfKind(r.old, subprotocol.KindTransfer)[0][1:], "ticket").Str
}

// restartGateway closes the other sockets of the old connection's gateway too.
func (r *transferTest) restartGateway(index int) (ticket string) {
	r.cluster.findMachine(fmt.Sprint("gateway-", index)).restartGracefully()
	return r.waitForTicket()
}

func (r *transferTest) rebalanceGateway(index int) (ticket string) {
	r.cluster.rebalanceGateway(fmt.Sprint("gateway-", index), 1000)
	return r.waitForTicket()
}

// switchTo waits for both ends of the transfer, makes next the old connection, and returns the committed count.
func (r *transferTest) switchTo(next *recordingClient) (committedCount uint64) {
	r.True(r.world.RunUntil(5*time.Second, func() bool { return len(next.messages) > 0 && r.old.closeCode != 0 }))
	welcome, last := decodeFirstWelcome(r.t, next.messages), r.old.messages[len(r.old.messages)-1]
	r.True(welcome.Transferred && welcome.Resumed)
	r.Equal([]any{r.session, "x"}, []any{welcome.Session, last[:1]})
	next.Send(subprotocol.EncodeSwitch([]byte(last[1:]), welcome), false)
	r.old = next
	return welcome.Committed
}

func (r *transferTest) sendAndWait(client *recordingClient, messages ...string) {
	for _, message := range messages {
		client.Send([]byte(message), false)
	}
	r.world.RunFor(transferStepTime)
}

func formatPut(id int) string {
	return fmt.Sprintf(`{"op":"put","id":%d,"key":"k","value":%d}`, id, id)
}

// describeFrames returns the type and the value or ID of each of the whiteboard's frames.
func describeFrames(clients ...*recordingClient) (descriptions []string) {
	for _, client := range clients {
		for _, message := range client.messages {
			if message[0] == 'm' || message[0] == '{' {
				fields := gjson.GetMany(strings.TrimPrefix(message, "m"), "type", "value", "id")
				descriptions = append(descriptions, strings.TrimSpace(fmt.Sprintf("%s %.8s%s", fields[0].Str, fields[1].Raw, fields[2].Raw)))
			}
		}
	}
	return descriptions
}

func TestSocketOutlivesTheStreamAndTheProcessOfItsFirstGateway(t *testing.T) {
	r := startTransferTest(t)
	first := r.old
	r.sendAndWait(first, "m"+formatPut(1))
	ticket := r.restartGateway(0)
	r.sendAndWait(r.peer, formatPut(2))
	r.EqualValues(1, r.switchTo(r.dialAttempt(1, ticket)))
	r.world.RunFor(transferStepTime + 15*time.Second)
	r.sendAndWait(r.peer, formatPut(3))
	r.sendAndWait(r.old, "m"+formatPut(4))

	r.Equal([]string{"ack 1", "update 2", "update 3", "ack 4"}, describeFrames(first, r.old))
	r.Equal("a2", r.old.messages[len(r.old.messages)-1])
	r.old.Close(protocol.CloseNormal, "")
	r.world.RunFor(time.Second)
	r.Equal([]string{"update 1", "ack 2", "ack 3", "update 4", "leave"}, describeFrames(r.peer))
	r.Contains(r.peer.messages[4], r.socketID)
}

func TestRebindReachesBothGatewaysIfItsHostCrashesAfterTheCommit(t *testing.T) {
	r := startTransferTest(t)
	first, owner, ticket := r.old, r.lastCommitter, r.rebalanceGateway(0)
	r.dialPlain(1)
	r.world.RunFor(transferStepTime)
	r.world.Network.SetBlocked(owner.Machine(), "gateway-0", true)
	r.world.Network.SetBlocked(owner.Machine(), "gateway-1", true)
	r.peer.Send([]byte(formatPut(1)), false)
	r.world.RunFor(20 * time.Millisecond)
	next := r.dialAttempt(1, ticket)
	r.Equal(1, r.measureLog(30*time.Millisecond).commandCount, "the rebind has committed")
	r.peer.Send([]byte(formatPut(2)), false)
	r.world.RunFor(20 * time.Millisecond)
	r.Empty(describeFrames(first, next))
	owner.Kill()

	r.switchTo(next)
	r.world.RunFor(time.Second)
	r.Equal([]string{"update 1"}, describeFrames(first))
	r.Equal([]string{"update 2"}, describeFrames(next))
}

func TestFrameThatTheRebindOvertakesNeverRuns(t *testing.T) {
	r := startTransferTest(t)
	first, owner, ticket := r.old, r.lastCommitter, r.rebalanceGateway(0)
	r.sendAndWait(first, "m"+formatPut(1))
	r.world.Network.SetBlocked("gateway-0", owner.Machine(), true)
	r.sendAndWait(first, "m"+formatPut(2), "m"+formatPut(3))
	r.EqualValues(1, r.switchTo(r.dialAttempt(1, ticket)))
	r.world.Network.SetBlocked("gateway-0", owner.Machine(), false)
	r.world.RunFor(time.Second)
	r.sendAndWait(r.old, "m"+formatPut(2), "m"+formatPut(3))

	r.Equal([]string{"update 1", "update 2", "update 3"}, describeFrames(r.peer))
	r.NotContains(first.messages, "a2")
	r.NotContains(first.messages, "a3")
}

func TestLateCloseOfTheFirstConnectionSparesASocketThatHasReturned(t *testing.T) {
	r := startTransferTest(t)
	owner, ticket := r.lastCommitter, r.rebalanceGateway(0)
	r.dialPlain(0) // keeps the stream
	r.world.RunFor(transferStepTime)
	r.world.Network.SetBlocked("gateway-0", owner.Machine(), true)
	r.old.Conn().Abort()
	r.old = r.dialAttempt(1, ticket)
	r.world.RunFor(transferStepTime)
	r.sendAndWait(r.old, "s")
	next := r.dialAttempt(0, r.rebalanceGateway(1))
	r.world.Network.SetBlocked("gateway-0", owner.Machine(), false)
	r.switchTo(next)
	r.sendAndWait(r.old, "m"+formatPut(1))
	r.Equal([]string{"update 1"}, describeFrames(r.peer))
}

func TestGatewayRefusesTheTicketOfItsOwnSocket(t *testing.T) {
	r := startTransferTest(t)
	ticket := r.rebalanceGateway(0)
	refused := r.dialAttempt(0, ticket)
	r.sendAndWait(r.old, "m"+formatPut(1))
	r.Equal(protocol.CloseAbnormal, refused.closeCode)
	r.EqualValues(1, r.switchTo(r.dialAttempt(1, ticket)))
}

func TestClientThatDoesNotMoveClosesWith1012(t *testing.T) {
	r := startTransferTest(t)
	r.restartGateway(0)
	r.world.RunFor(9 * time.Second)
	r.sendAndWait(r.old, "m"+formatPut(1))
	r.Contains(r.old.messages, "a1")
	r.world.RunFor(2 * time.Second)
	r.Equal(protocol.CloseGatewayDraining, r.old.closeCode)
}

func TestSessionsCloseAtOnceIfEveryGatewayShutsDown(t *testing.T) {
	r := startTransferTest(t)
	for _, gateway := range r.cluster.listMachines(protocol.RoleGateway) {
		gateway.stopGracefully(func() {})
	}
	r.world.RunFor(time.Second)
	r.Equal(protocol.CloseGatewayDraining, r.old.closeCode)
}

func TestPresenceIsNeitherLostNorRepeatedByATransfer(t *testing.T) {
	for name, format := range map[string]string{"relayed": `{"op":"cursor","value":%d}`, "handled": `{"value":%d,"op":"cursor"}`} {
		t.Run(name, func(t *testing.T) {
			r := startTransferTest(t)
			first := r.old
			r.sendAndWait(first, "v"+fmt.Sprintf(format, 1))
			r.sendAndWait(r.peer, fmt.Sprintf(format, 10))
			r.switchTo(r.dialAttempt(1, r.rebalanceGateway(0)))
			r.world.RunFor(5 * time.Second) // ends the first stream

			returning := r.dialPlain(0)
			r.world.RunFor(time.Second)
			r.Equal([]string{"snapshot", "cursor 1", "cursor 10"}, slices.Concat(describeFrames(returning)[:1], slices.Sorted(slices.Values(describeFrames(returning)[1:]))))
			returning.Close(protocol.CloseNormal, "")
			r.world.RunFor(5 * time.Second)
			r.lastCommitter.Kill()
			r.world.RunFor(3 * time.Second)
			later := r.dialPlain(0)
			r.world.RunFor(time.Second)
			r.ElementsMatch([]string{"snapshot", "cursor 1", "cursor 10"}, describeFrames(later), "the new gateway has offered the value to the next owner")

			r.sendAndWait(r.old, "v"+fmt.Sprintf(format, 1))
			r.sendAndWait(r.old, "v"+fmt.Sprintf(format, 2))
			r.sendAndWait(r.peer, fmt.Sprintf(format, 11))
			r.Equal([]string{"cursor 1", "leave", "cursor 2"}, describeFrames(r.peer))
			r.Contains(r.peer.messages[2], r.socketID)
			r.Equal([]string{"cursor 10", "leave", "cursor 11"}, describeFrames(first, r.old))
		})
	}
}

func TestRelayFollowsItsSocket(t *testing.T) {
	r := startTransferTest(t)
	r.switchTo(r.dialAttempt(2, r.rebalanceGateway(0)))
	r.world.RunFor(transferStepTime)
	r.world.Network.SetBlocked("gateway-2", r.lastCommitter.Machine(), true)
	r.sendAndWait(r.old, `v{"op":"cursor","value":1}`)
	r.Equal([]string{`{"type":"cursor","socket":"` + r.socketID + `","value":1}`}, r.peer.messages)
}

func TestLargeOutputFinishesOnTheOldConnection(t *testing.T) {
	r := startTransferTest(t)
	r.gatewayIndex = 2
	r.fillBoard(900 << 10)
	r.old.messages = nil
	first, ticket := r.old, r.rebalanceGateway(0)
	first.Conn().SetReadPaused(true)
	r.sendAndWait(first, `m{"op":"get","id":1}`)
	next := r.dialAttempt(1, ticket)
	r.world.RunFor(transferStepTime)
	r.NotEmpty(next.messages)
	first.Conn().SetReadPaused(false)
	r.EqualValues(1, r.switchTo(next))
	r.Greater(len(listMessagesOfKind(first, subprotocol.KindData)[0]), 900<<10)
	r.Empty(describeFrames(next))
}

func TestHalfSentFrameRunsOnceFromTheNewConnection(t *testing.T) {
	r := startTransferTest(t)
	message := fmt.Sprintf(`m{"op":"put","id":1,"key":"k","value":%q}`, strings.Repeat("x", 200<<10))
	first, encoded := r.old, websocket.AppendMaskedFrame(nil, websocket.OpText, true, 1, []byte(message))
	next := r.dialAttempt(1, r.rebalanceGateway(0))
	first.Conn().Write(encoded[:100<<10])
	r.Zero(r.switchTo(next))
	r.sendAndWait(r.old, message)
	r.Equal([]string{`update "xxxxxxx`}, describeFrames(r.peer))
}

func TestOldConnectionHasNoLastMessageIfACrashLosesItsOutput(t *testing.T) {
	r := startTransferTest(t)
	r.fillBoard(400 << 10)
	owner, ticket := r.lastCommitter, r.rebalanceGateway(0)
	r.world.Network.SetBlocked(owner.Machine(), "gateway-0", true)
	r.sendAndWait(r.old, `m{"op":"get","id":1}`)
	next := r.dialAttempt(1, ticket)
	r.True(r.world.RunUntil(time.Second, func() bool { return len(next.messages) > 0 }))
	owner.Kill()
	r.world.RunFor(3 * time.Second)
	r.Contains(r.old.closeReason, "lost output")
	r.Empty(listMessagesOfKind(r.old, subprotocol.KindEnd))
}

// See journal/bugs/stale-resume-closes-the-later-socket.md.
func TestAbandonedAttemptDoesNotCloseTheLaterSocket(t *testing.T) {
	for _, isTransfer := range []bool{false, true} {
		t.Run(fmt.Sprint("transfer ", isTransfer), func(t *testing.T) {
			r, ticket := startTransferTest(t), ""
			if isTransfer {
				ticket = r.rebalanceGateway(0)
			}
			r.old.Conn().Abort()
			r.world.RunFor(time.Second)

			// The client abandons this attempt, and no FIN reaches the gateway.
			gateway := r.cluster.findMachine("gateway-1").process
			gateway.Pause()
			abandoned := r.dialAttempt(1, ticket)
			r.world.RunFor(transferStepTime)
			later := r.dialAttempt(0, "")
			r.True(r.world.RunUntil(time.Second, func() bool { return len(later.messages) > 0 }))
			gateway.Resume()
			r.world.RunFor(2 * time.Second)
			r.Empty(later.closeReason)
			r.Contains(abandoned.closeReason, "stale attempt")
		})
	}
}
