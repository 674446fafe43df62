package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

func TestLimitsBeforeTheFirstMessageAreRetryable(t *testing.T) {
	c, _ := startTokenCluster(t, Config{ReassemblyLimit: earlyInputDivisor * 100_000}, false)
	c.expectClose(c.openProvider(tokenRoom), protocol.CloseTryAgainLater, "first messages")
	for _, target := range []string{tokenRoom, "document"} {
		for _, size := range []int{200_000, maxEarlyInputSize + 1} {
			client := c.openSocket(target)
			client.sendRawFrame(websocket.OpBinary, false, "\x01a"+strings.Repeat("x", size))
			c.expectClose(client, protocol.CloseTryAgainLater, "first messages")
		}
	}
}

func TestSocketWhoseMessagesCannotBeSearchedIsRefusedTemporarily(t *testing.T) {
	c, _ := startTokenCluster(t, Config{}, false)
	for _, w := range c.gateway.workers {
		w.isDraining = true
	}
	for _, target := range []string{tokenRoom, "document"} {
		client := c.dialSocket(target, "")
		c.RunFor(time.Second)
		assert.ErrorContains(t, client.err, "503")
	}
}

func TestTypeIsUnknownOnlyLongAfterItsLastHostLeft(t *testing.T) {
	c, host := startTokenCluster(t, Config{}, false)
	c.controller.AddMember(c.startUnlistedHost().Member)
	c.controller.RemoveMember(host.ID)
	c.RunFor(settleTime)
	target := tokenRoom + "?token=" + signToken(t, tokenRoom)
	client := c.dialSocket(target, "")
	c.RunFor(typeRetention)
	assert.ErrorContains(t, client.err, "503")
	c.expectClose(c.openSocket(target), protocol.ClosePolicyViolation, "unknown room type")
}
