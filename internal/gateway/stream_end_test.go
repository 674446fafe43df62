package gateway

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

func TestJoinOutlivesTheDeletionOfItsRoom(t *testing.T) {
	c := startCluster(t, Config{})
	member := c.openSocket(testRoom)
	ended := c.host.getLastAttachment()
	c.host.isHolding = true
	member.sendText("edit of the former state")
	joiner := c.dialSocket(testRoom, "")
	c.RunFor(settleTime)
	c.host.isHolding = false
	ended.sendDetach(protocol.DetachEnded)
	c.expectClose(member, closeStreamEnded.code, closeStreamEnded.reason)
	c.RunFor(protocol.StallTimeout + time.Second)

	renewed := c.host.getLastAttachment()
	require.Greater(t, renewed.Stream, ended.Stream)
	require.Len(t, renewed.events, 2, "the close of the joiner's first ID, and its open")
	renewed.sendOutputs(newBroadcast("new state"))
	c.RunFor(settleTime)
	require.False(t, joiner.isClosed())
	require.Equal(t, []string{"new state"}, joiner.messages)
	require.Empty(t, member.messages)
}

// The room derives a socket's departure from its last value, and a host ignores the values of an attach that ends its stream.
func TestLastRelayedValueOfALostConnectionPrecedesItsClose(t *testing.T) {
	c := startCluster(t, Config{})
	c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	relay := protocol.Relay{Match: []string{"cursor"}, HasDeparture: true}
	a.sendOutputs(protocol.Output{Kind: protocol.OutputSetRelay, Socket: a.getSocket(0), Payload: wire.Append(nil, &relay)})
	c.RunFor(settleTime)

	// The gateway reads the value and the end of the connection in one iteration of its loop.
	s := c.getStream(testRoom).sockets.sockets[0]
	c.process.Post(func() {
		s.OnData(websocket.AppendMaskedFrame(nil, websocket.OpText, true, 1, []byte("cursor 1")))
		s.OnClose(io.EOF)
	})
	c.RunFor(settleTime)
	last := a.messages[len(a.messages)-1]
	require.Len(t, last.Presence, 1)
	require.Equal(t, "cursor 1", string(last.Presence[0].Payload))
	require.Equal(t, []string{"open", "close 1006"}, a.describeEvents())
}

func TestRemovalThatAHostReportsIsTheCauseOfTheCloses(t *testing.T) {
	c := startCluster(t, Config{})
	member := c.openSocket(testRoom)
	ended := c.host.getLastAttachment()
	ended.link.Send(&protocol.Detach{StreamHeader: ended.getHeader(), Reason: protocol.DetachEnded, IsGatewayRemoved: true})
	c.expectClose(member, closeGatewayRemoved.code, closeGatewayRemoved.reason)
}
