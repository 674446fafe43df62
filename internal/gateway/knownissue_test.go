package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRoomCloseThatCrossesTheClientsCloseDiffersFromTheEcho(t *testing.T) {
	if knownissue.ExpectFailure(t, `the close status equals the echo`) {
		return
	}
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	alice.Conn().SetReadPaused(true)
	a.sendOutputs(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: protocol.CloseNormal})
	c.RunFor(settleTime)
	require.True(t, alice.isOpen)

	alice.sendText("edit")
	alice.Close(protocol.CloseNormal, "")
	alice.Conn().SetReadPaused(false)
	c.waitUntil(alice.isClosed)
	require.NotContains(t, a.describeEvents(), "edit")
	require.False(t, alice.code == protocol.CloseNormal && alice.reason == "", "the close status equals the echo, but the edit was discarded")
}

func TestSocketSurvivesTheLossOfALargeReplyThatPrecedesAnEdit(t *testing.T) {
	if knownissue.ExpectFailure(t, closePayloadLost.reason) {
		return
	}
	q := startStalledQuery(t, Config{}, "mlarge", "medit")
	q.attachment.committedCount++
	q.attachment.sendOutputs(q.attachment.newLargeReply(1))
	next := q.removeHost()
	// The next owner answers the events in whichever order the gateway sends them.
	for range 2 * protocol.HandoffDeadline / settleTime {
		var outputs []protocol.Output
		for index := next.committedCount; index < len(next.events); index++ {
			switch string(next.events[index].Payload) {
			case "large":
				outputs = append(outputs, next.newReply(index, "new large"))
			case "edit":
				outputs = append(outputs, newSend(next.getSocket(index), "saved"))
			}
		}
		next.commitEvents(outputs...)
		q.RunFor(settleTime)
		require.False(t, q.client.isClosed(), q.client.reason)
	}
	require.Subset(t, q.client.messages, []string{"mnew large", "msaved"})
}
