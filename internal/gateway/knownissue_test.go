package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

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

// journal/mass-wakes.md. A client of 0.4.0 does not echo the epoch message.
func TestSessionWithoutEchoesSurvivesASlowWakeJustAfterAMove(t *testing.T) {
	if knownissue.ExpectFailure(t, closeHandoffTimeout.reason) {
		return
	}
	c := startCluster(t, Config{})
	alice := c.openSession("")
	target := c.moveTestRoom()
	target.isHolding = true
	require.Equal(t, "e2", alice.messages[1], "the handoff must have ended")
	alice.sendText("medit")
	c.RunFor(protocol.HandoffDeadline + time.Second)
	require.Empty(t, alice.reason)
}
