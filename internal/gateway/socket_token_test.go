package gateway

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// signClaims returns a token for all rooms. It lasts ten minutes of virtual time from its verification.
func signClaims(t *testing.T, overrides jwt.MapClaims) string {
	claims := jwt.MapClaims{"sub": "ada", "room_prefixes": []string{"board/", "document/"}, "exp": time.Now().Add(10 * time.Minute).Unix()}
	maps.Copy(claims, overrides)
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(tokenSecret)
	require.NoError(t, err)
	return token
}

func (c documentCluster) openRefreshingSession(t *testing.T) *client {
	client := c.dialSocket(testRoom+"?roomd_attempt=1&roomd_features=transfer,refresh&token="+signClaims(t, nil), subprotocol.Name)
	c.RunFor(time.Second)
	require.Contains(t, client.messages[0], `"refreshes_token":true`)
	return client
}

func TestSessionIsAskedForATokenUntilItExpires(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openRefreshingSession(t)
	c.RunFor(8 * time.Minute)
	require.NotContains(t, client.messages, "r")
	c.RunFor(90 * time.Second)
	require.Contains(t, client.messages, "r")
	client.sendText("r" + signClaims(t, jwt.MapClaims{"jti": "2", "iat": 2}))
	c.RunFor(10 * time.Minute)
	require.False(t, client.isClosed())
	assert.Equal(t, []string{"open"}, c.host.getLastAttachment().describeEvents(), "equal claims must not wake a room without OnToken")
	c.RunFor(40 * time.Second)
	assert.Equal(t, closeTokenExpired.reason, client.reason)
}

func TestWaitOfAJoinCountsAgainstItsTokenLifetime(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	c.host.isHolding = true
	c.openSockets(testRoom, maxPendingOpens)
	client := c.dialSocket(testRoom+"?roomd_attempt=1&roomd_features=transfer,refresh&token="+signClaims(t, nil), subprotocol.Name)
	c.RunFor(8 * time.Second)
	require.False(t, client.isOpen)
	c.host.isHolding = false
	a := c.host.getLastAttachment()
	var accepts []protocol.Output
	for index := range a.events {
		accepts = append(accepts, protocol.Output{Kind: protocol.OutputAccept, Socket: a.getSocket(index)})
	}
	a.commitEvents(accepts...)
	c.RunFor(10*time.Minute + 20*time.Second)
	require.False(t, client.isClosed())
	c.RunFor(4 * time.Second)
	assert.Equal(t, closeTokenExpired.reason, client.reason)
}

func TestNewClaimsReachTheRoomBetweenItsFrames(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openRefreshingSession(t)
	client.sendText("mbefore", "r"+signClaims(t, jwt.MapClaims{"role": "viewer"}), "mafter")
	c.RunFor(time.Second)
	a := c.host.getLastAttachment()
	require.Equal(t, []string{"open", "before", "", "after"}, a.describeEvents())
	assert.Contains(t, string(a.events[2].Request.Claims), "viewer")
	assert.NotEqual(t, a.events[0].Request.ClaimsDigest, a.events[2].Request.ClaimsDigest)
	assert.Contains(t, client.messages, "a2", "a token is not numbered")
}

func TestInvalidNewTokenClosesBeforeLaterFrames(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	for reason, token := range map[string]string{
		"subject of the socket":    signClaims(t, jwt.MapClaims{"sub": "bob"}),
		"do not include this room": signClaims(t, jwt.MapClaims{"room_prefixes": []string{}}),
		"expired":                  signClaims(t, jwt.MapClaims{"exp": 1000}),
		"above the limit":          strings.Repeat("x", 17<<10),
		`claim "sub"`:              "",
	} {
		client := c.openRefreshingSession(t)
		client.sendText("r"+token, "mrefused")
		c.expectClose(client, protocol.ClosePolicyViolation, reason)
		assert.NotContains(t, c.host.getLastAttachment().describeEvents(), "refused")
	}
}

// Tokens are verified by the real clock, which synctest stops at a whole second.
func TestExpiryEndsOnlyItsOwnDocument(t *testing.T) { synctest.Test(t, checkExpiryOfOneDocument) }

func checkExpiryOfOneDocument(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	client := c.openSocket("document?color=red")
	client.sendHandshake("0", signClaims(t, nil))
	client.sendHandshake("1", signClaims(t, nil))
	c.RunFor(9*time.Minute + 10*time.Second)
	require.ElementsMatch(t, []string{encodeProviderMessage("0", hocuspocus.TypeToken), encodeProviderMessage("1", hocuspocus.TypeToken)}, client.messages)
	client.sendProviderMessage("1", hocuspocus.TypeToken, signClaims(t, nil))
	for remaining := 80 * time.Second; remaining > 0; remaining -= 100 * time.Millisecond { // The first keeps sending a token with the same expiry.
		if slices.Contains(client.messages, encodeProviderMessage("0", hocuspocus.TypeToken)) {
			client.messages = nil
			expiryTime := time.Now().Add(remaining - auth.MaxClockSkew + 500*time.Millisecond)
			client.sendProviderMessage("0", hocuspocus.TypeToken, signClaims(t, jwt.MapClaims{"exp": expiryTime.Unix()}))
		}
		c.RunFor(100 * time.Millisecond)
	}
	c.RunFor(4 * time.Minute)
	assert.False(t, client.isClosed())
	assert.Contains(t, client.messages[len(client.messages)-1], `1008: not authorized: claim "exp"`)
	refresh := c.findAttachment(1).events[handshakeEventCount]
	assert.Equal(t, []string{"ada", "color=red", ""}, []string{refresh.Request.Subject, refresh.Request.Query, string(refresh.Payload)})
	assert.False(t, slices.ContainsFunc(refresh.Request.Header, func(field protocol.HeaderField) bool { return field.Name == "Authorization" }))
}

func TestSocketThatCannotBeAskedClosesAtItsExpiryUnlessKept(t *testing.T) {
	for _, closesExpired := range []bool{false, true} {
		c := startDocumentCluster(t, Config{KeepExpiredSockets: !closesExpired})
		query := "?token=" + signClaims(t, nil)
		anonymous, clients := c.openSocket(testRoom), []*client{c.openSocket(testRoom + query), c.openAndSend("document/a"+query, "text")}
		clients[1].Send([]byte{0, 0, 1, 0}, true)
		c.RunFor(10 * time.Minute)
		assert.False(t, clients[0].isClosed() || clients[1].isClosed())
		c.RunFor(time.Minute)
		for _, client := range clients {
			assert.Equal(t, closesExpired, client.reason == closeTokenExpired.reason)
			assert.Empty(t, client.messages)
		}
		assert.False(t, anonymous.isClosed())
	}
}

func TestSocketThatJoinsWhileItsTypeHasNoHostSendsItsRequestWithANewToken(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	c.controller.RemoveMember(c.documentHost.ID)
	c.RunFor(settleTime)
	client := c.dialSocket("document/a?color=red&roomd_attempt=1&roomd_features=transfer,refresh&token="+signClaims(t, nil), subprotocol.Name)
	c.RunFor(settleTime)
	successor := c.startUnlistedHost()
	successor.RoomTypes = c.documentHost.RoomTypes
	c.controller.AddMember(successor.Member)
	c.RunFor(time.Second)
	client.sendText("r" + signClaims(t, jwt.MapClaims{"role": "viewer"}))
	c.RunFor(time.Second)
	events := successor.getLastAttachment().events
	require.Equal(t, []string{"open", ""}, successor.getLastAttachment().describeEvents())
	assert.Equal(t, "color=red", events[1].Request.Query)
}

// replaceHost replaces the host of the type "document" with one that has settings.
func (c *documentCluster) replaceHost(settings protocol.TypeSettings) {
	c.controller.RemoveMember(c.documentHost.ID)
	c.RunFor(settleTime)
	c.documentHost = c.startUnlistedHost()
	c.documentHost.RoomTypes = []protocol.RoomType{{Name: "document", Settings: settings.Encode()}}
	c.controller.AddMember(c.documentHost.Member)
	c.RunFor(time.Second)
}

func TestOnlyATokenMayExceedTheMessageLimitOfItsType(t *testing.T) {
	const limit = 64
	c := startDocumentCluster(t, Config{})
	c.replaceHost(protocol.TypeSettings{MaxMessageSize: limit})
	for _, kind := range []string{"m", "v", "p"} {
		client := c.dialSocket("document/a?roomd_attempt=1&roomd_features=transfer,refresh&token="+signClaims(t, nil), subprotocol.Name)
		c.RunFor(time.Second)
		client.sendText("r"+signClaims(t, jwt.MapClaims{"jti": strings.Repeat("x", 10<<10)}), "m"+strings.Repeat("x", limit-1))
		c.RunFor(time.Second)
		require.Contains(t, client.messages, "a1")
		client.sendText(kind + strings.Repeat("x", limit))
		c.expectClose(client, protocol.CloseFrameTooLarge, "the limit is 64 bytes")
	}
}

func TestSocketGetsTheMessageLimitOfTheHostThatAcceptsIt(t *testing.T) {
	c := startDocumentCluster(t, Config{})
	c.replaceHost(protocol.TypeSettings{MaxMessageSize: 100})
	c.documentHost.isHolding = true
	session, plain := c.dialSocket("document/a", subprotocol.Name), c.dialSocket("document/b", "")
	c.RunFor(settleTime)
	require.True(t, session.isOpen && plain.isOpen)
	c.replaceHost(protocol.TypeSettings{MaxMessageSize: 1000})
	session.sendText("m" + strings.Repeat("x", decodeWelcome(t, session).MaxFrameSize))
	plain.sendText(strings.Repeat("x", 1000))
	c.RunFor(time.Second)
	assert.Contains(t, session.messages, "a1")
	assert.False(t, plain.isClosed(), plain.reason)
}
