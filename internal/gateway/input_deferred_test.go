package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startDeferredFrame returns a client whose first frame has just been answered. Its "second" has met backpressure behind other sockets' frames.
func startDeferredFrame(t *testing.T, roomInputLimit int) (*cluster, *client) {
	c := startCluster(t, Config{RoomInputLimit: roomInputLimit})
	uploaders, sender := c.openSockets(testRoom, 150), c.openSocket(testRoom)
	c.host.isHolding = true
	sender.sendText("first")
	c.RunFor(settleTime)
	for _, uploader := range uploaders {
		uploader.Conn().Write(encodeFrames(900, 1))
	}
	c.RunFor(settleTime)
	sender.sendText("second")
	c.RunFor(settleTime)
	a := c.host.getLastAttachment()
	a.committedCount++
	require.True(t, a.hasCommitted("first"))
	a.sendOutputs()
	return c, sender
}

func TestDeferredFrameHasTheHandoffDeadlineOnceItIsItsSocketsOldest(t *testing.T) {
	for name, roomInputLimit := range map[string]int{"in the queue": 256 << 10, "in the kernel": 64 << 10} {
		for _, hasOutput := range []bool{false, true} {
			c, sender := startDeferredFrame(t, roomInputLimit)
			a, target := c.host.getLastAttachment(), c.addHost()
			target.isHolding = true
			a.sendRedirect(target)
			c.RunFor(settleTime)
			target.runSlowTurns(100 * time.Millisecond)
			if hasOutput {
				target.getLastAttachment().sendOutputs(newBroadcast("update"))
				c.RunFor(150 * time.Millisecond)
				target.getLastAttachment().sendOutputs(newBroadcast("update"))
			}
			c.RunFor(protocol.HandoffDeadline - 2*settleTime)
			require.False(t, target.attachments[0].hasCommitted("second"))
			assert.Equal(t, !hasOutput, sender.isClosed(), name)
		}
	}
}

// One round of these sockets takes 50 s. TestFloodOnManyGatewaysMeetsBackpressureAndClosesNoSocket requires that they stay open.
func TestDeferredFrameHasTheStallTimeoutOnceItIsItsSocketsOldest(t *testing.T) {
	if knownissue.ExpectFailure(t, `neither an answer nor a close`) {
		return
	}
	const streamCount = 40
	c := startCluster(t, Config{})
	clients := c.openSockets(testRoom, 125)
	a := c.grantCredit(20, streamCount)
	for range 256 {
		for _, client := range clients {
			client.Conn().Write(encodeFrames(128, 1))
		}
		c.RunFor(5 * time.Millisecond)
	}
	c.RunFor(protocol.StallTimeout)
	c.grantCredit(400, streamCount)
	eventCount := len(a.events)
	c.RunFor(protocol.StallTimeout)
	assert.GreaterOrEqual(t, len(a.events)-eventCount+countClosed(clients), len(clients), "neither an answer nor a close")
	c.grantCredit(0, streamCount)
}
