package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func formatPostHead(room string, bodySize int) string {
	return fmt.Sprintf("POST /rooms/%s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n", room, bodySize)
}

func TestTypeKeepsItsSettingsWithoutAHost(t *testing.T) {
	c, host := startTokenCluster(t, Config{}, true)
	c.controller.RemoveMember(host.ID)
	c.controller.RemoveMember(c.host.ID)
	c.RunFor(settleTime)
	token := string(hocuspocus.AppendField([]byte(hocuspocus.TypeToken), signToken(t, "document/other")))
	c.expectClose(c.openProvider(tokenRoom, token), protocol.ClosePolicyViolation, "do not include this room")
	assert.NotContains(t, c.sendRaw(formatPostHead("large/a", largeMessageSize)).received, "413")
}

func TestProviderWithAValidTokenIsClosedTemporarilyWithoutAHost(t *testing.T) {
	c, host := startTokenCluster(t, Config{}, false)
	c.controller.RemoveMember(host.ID)
	c.RunFor(settleTime)
	token := string(hocuspocus.AppendField([]byte(hocuspocus.TypeToken), signToken(t, tokenRoom)))
	for _, target := range []string{tokenRoom, "document"} {
		c.expectClose(c.openProvider(target, token), protocol.CloseTryAgainLater, "no reachable owner")
	}
}

func TestRequestIsRefusedTemporarilyWhileTheSettingsOfItsTypeAreUnknown(t *testing.T) {
	policy := auth.Policy{FindKey: func(*jwt.Token) (any, error) { return tokenSecret, nil }, AllowsAnonymous: true}
	c := startCluster(t, Config{Authorize: policy.Authorize})
	view := *c.controller.View().View
	view.Version, view.KnownTypes = view.Version+1, []string{"board", "document", "large"} // Its hosts left before the gateway started.
	c.controller.SetView(&view)
	c.RunFor(settleTime)
	for _, target := range []string{tokenRoom, "document", tokenRoom + "?token=" + signToken(t, tokenRoom), tokenRoom + "?token=invalid"} {
		client := c.dialSocket(target, "")
		c.RunFor(100 * time.Millisecond)
		assert.ErrorContains(t, client.err, "503", target)
	}
	for _, size := range []int{1, 2 << 20} {
		assert.True(t, strings.HasPrefix(c.sendRaw(formatPostHead(tokenRoom, size)).received, "HTTP/1.1 503"), size)
	}
}
