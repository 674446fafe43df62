package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Alice's frames use three quarters of her room's input limit, and wait behind other rooms. The host commits
// all but the last after 5 s. If that one had been deferred, its 10 s would begin only then.
func TestInputThatWaitsForAnOverloadedLinkKeepsItsDeadline(t *testing.T) {
	const frameSize, frameCount = 16 << 10, 24
	c := startCluster(t, Config{RoomInputLimit: frameSize * frameCount * 4 / 3})
	alice := c.openSocket(testRoom)
	a, others := c.host.getLastAttachment(), c.openSocketsBesideTestRoom(c.host, 50)
	c.host.isHolding = true
	for _, other := range others {
		other.sendText(slices.Repeat([]string{strings.Repeat("e", frameSize)}, 8)...)
	}
	c.RunFor(time.Second)
	for _, other := range c.host.attachments[1:] {
		other.commitEvents()
	}
	c.RunFor(settleTime)
	require.True(t, c.getStream(testRoom).host.window.IsOverloaded())

	sendTime := c.Now()
	alice.sendText(slices.Repeat([]string{strings.Repeat("a", frameSize)}, frameCount-1)...)
	alice.sendText("last frame")
	c.RunFor(5 * time.Second)
	for len(a.events) <= frameCount {
		for _, attachment := range c.host.attachments {
			attachment.commitEvents()
		}
		c.RunFor(settleTime)
	}
	c.expectClose(alice, protocol.CloseTryAgainLater, closeStalled.reason)
	assert.LessOrEqual(t, c.Now().Sub(sendTime), protocol.StallTimeout)
	c.host.isHolding = false
}
