package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// providerTargets are the URLs of the document "0", with and without its name.
var providerTargets = []string{"document", "document/0"}

func (c documentCluster) syncProvider(target, token string) *client {
	client := c.openSocket(target)
	client.sendHandshake("0", token)
	client.sendProviderMessage("0", syncStep2, "")
	c.RunFor(2 * time.Second)
	return client
}

func TestProviderTokenReplacesThatOfTheURLAndReachesNoHandler(t *testing.T) {
	for _, target := range providerTargets {
		for _, query := range []string{"", "?token=" + signClaims(t, jwt.MapClaims{"role": "editor"})} {
			c := startDocumentCluster(t, Config{})
			c.syncProvider(target+query, signClaims(t, jwt.MapClaims{"role": "viewer"}))
			events := c.findAttachment(0).events
			require.Contains(t, string(events[len(events)-4].Request.Claims), "viewer", "the claims must precede the handshake")
			assert.Equal(t, listHandshakeEvents("0")[1:], c.listEvents("0")[len(events)-3:][:2])
		}
	}
}

func TestInvalidProviderTokenIsRefusedDespiteAValidURL(t *testing.T) {
	for _, target := range providerTargets {
		c := startDocumentCluster(t, Config{})
		c.expectClose(c.syncProvider(target+"?token="+signClaims(t, nil), "invalid"), protocol.ClosePolicyViolation, "not authorized")
		assert.NotContains(t, c.listEvents("0"), encodeProviderMessage("0", syncStep1, ""))
	}
}

func TestEmptyTokenEndsTheAccessOfAProviderThatHadOne(t *testing.T) {
	for _, target := range providerTargets {
		urlQuery := "?token=" + signClaims(t, nil)
		for _, test := range []struct{ query, token string }{{"", signClaims(t, nil)}, {urlQuery, signClaims(t, nil)}, {urlQuery, ""}} {
			c := startDocumentCluster(t, Config{})
			client := c.syncProvider(target+test.query, test.token)
			client.sendProviderMessage("0", hocuspocus.TypeToken, "")
			client.sendProviderMessage("0", syncUpdate, "edit")
			c.RunFor(time.Second)
			if test.token == "" {
				assert.Contains(t, c.listEvents("0"), encodeProviderMessage("0", syncUpdate, "edit"))
				continue
			}
			c.expectClose(client, protocol.ClosePolicyViolation, "not authorized")
			assert.NotContains(t, c.listEvents("0"), encodeProviderMessage("0", syncUpdate, "edit"))
		}
	}
}

func TestExpiredTokenFromTheQueueOfAProviderIsNoPermanentRefusal(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openSocket("document")
	client.sendHandshake("0", signClaims(t, nil))
	client.sendProviderMessage("0", hocuspocus.TypeToken, signClaims(t, jwt.MapClaims{"exp": 1000}))
	c.expectClose(client, protocol.CloseTryAgainLater, closeQueuedToken.reason)
	assert.Empty(t, client.messages)
}

func TestProviderThatStopsAnsweringAfterACachedTokenReconnects(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.syncProvider("document", signClaims(t, nil))
	c.RunFor(9*time.Minute + 10*time.Second)
	client.sendProviderMessage("0", hocuspocus.TypeToken, signClaims(t, jwt.MapClaims{"exp": time.Now().Unix()}))
	c.RunFor(time.Minute)
	c.expectClose(client, protocol.CloseTryAgainLater, closeTokenExpired.reason)
}

func TestLargeTokenOfAHandshakeIsAcceptedAgain(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	token := signClaims(t, jwt.MapClaims{"groups": strings.Repeat("x", 15<<10)})
	client := c.syncProvider("document", token)
	client.sendProviderMessage("0", hocuspocus.TypeToken, token)
	c.RunFor(2 * time.Second)
	assert.False(t, client.isClosed(), client.reason)
}
