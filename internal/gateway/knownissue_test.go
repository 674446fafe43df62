package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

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

// journal/bugs/fin-discards-a-withheld-room-close.md
func TestHalfClosedClientGetsALargeReplyThatPrecedesTheRoomsClose(t *testing.T) {
	for name, isHalfClosed := range map[string]bool{"without FIN": false, "with FIN": true} {
		t.Run(name, func(t *testing.T) {
			if isHalfClosed && knownissue.ExpectFailure(t, `the client got 0 messages and the code 1006`) {
				return
			}
			c := startCluster(t, Config{})
			alice := c.openSocket(testRoom)
			a := c.host.getLastAttachment()
			alice.Conn().SetReadPaused(true)
			reply := strings.Repeat("x", 1<<20)
			a.sendBlob(a.getSocket(0), []byte(reply))
			a.sendOutputs(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: 4001})
			c.RunFor(settleTime)
			alice.Close(protocol.CloseNormal, "")
			if isHalfClosed {
				alice.Conn().(interface{ CloseWrite() }).CloseWrite()
			}
			c.RunFor(settleTime)
			alice.Conn().SetReadPaused(false)
			c.waitUntil(alice.isClosed)
			require.True(t, slices.Equal(alice.messages, []string{reply}) && alice.code == 4001,
				"the client got %d messages and the code %d", len(alice.messages), alice.code)
		})
	}
}

// journal/bugs/yjs-upgrade-drops-interrupted-upload.md
func TestStoredYjsUploadGetsTheEchoBelowFormat5(t *testing.T) {
	if knownissue.ExpectFailure(t, closeUploadUnconfirmed.reason) {
		return
	}
	c := startCluster(t, Config{})
	c.controller.ApplyDelta(protocol.ViewDelta{Format: protocol.FormatRollouts})
	author := c.openSocket("large/a")
	author.Send(appendSizedString([]byte("\x00\x02"), strings.Repeat("x", 1400<<10)), true)
	// The scripted host commits the frame without deferring it, as a host of this release does only if the update is stored.
	c.waitUntil(func() bool { return c.host.getLastAttachment().committedCount == 2 })
	author.Close(protocol.CloseNormal, "")
	c.waitUntil(author.isClosed)
	require.Equal(t, protocol.CloseNormal, author.code, author.reason)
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
