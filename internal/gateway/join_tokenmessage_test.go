package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const tokenRoom = "document/a"

var tokenSecret = []byte(strings.Repeat("s", 32))

func startTokenCluster(t *testing.T, config Config, allowsAnonymous bool) (*cluster, *scriptedHost) {
	policy := auth.Policy{FindKey: func(*jwt.Token) (any, error) { return tokenSecret, nil }, AllowsAnonymous: allowsAnonymous}
	config.Authorize = policy.Authorize
	c := startCluster(t, config)
	host := c.startUnlistedHost()
	host.RoomTypes = []protocol.RoomType{{Name: "document", Settings: (&protocol.TypeSettings{AcceptsTokenMessage: true, AcceptsIDMessage: true}).Encode()}}
	c.controller.AddMember(host.Member)
	c.RunFor(settleTime)
	return c, host
}

func signToken(t *testing.T, room string) string {
	claims := jwt.MapClaims{"sub": "ada", "rooms": []string{room}, "exp": time.Now().Add(time.Hour).Unix()}
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(tokenSecret)
	require.NoError(t, err)
	return token
}

func (c *cluster) openAndSend(target string, messages ...string) *client {
	client := c.openSocket(target)
	for _, message := range messages {
		client.sendText(message)
		c.RunFor(settleTime)
	}
	return client
}

func TestTokenInMessageOpensSocket(t *testing.T) {
	c, host := startTokenCluster(t, Config{MaxRoomSockets: 2}, false)
	message := `{"token":"` + signToken(t, tokenRoom) + `"}`
	c.openAndSend(tokenRoom, "early", message, "late")
	c.openAndSend(tokenRoom + "?token=" + signToken(t, tokenRoom))
	assert.Equal(t, []string{"open", "early", `{"token":""}`, "late", "open"}, host.getLastAttachment().describeEvents())
	assert.Equal(t, "ada", host.getLastAttachment().events[0].Request.Subject)

	c.expectClose(c.openAndSend(tokenRoom, message), protocol.CloseTryAgainLater, refuseRoomFull.reason)
}

func TestSocketWithoutValidTokenMessageReachesNoRoom(t *testing.T) {
	c, host := startTokenCluster(t, Config{}, false)
	c.expectClose(c.openAndSend(tokenRoom, signToken(t, "document/other")), protocol.ClosePolicyViolation, "do not include this room")
	c.expectClose(c.openAndSend(tokenRoom, "no token"), protocol.ClosePolicyViolation, "no token")
	half := strings.Repeat("x", 8<<10)
	assert.True(t, c.openAndSend(tokenRoom, half, half).isClosed(), "the size limit applies before the timeout")
	assert.Empty(t, host.attachments)
}

func TestAnonymousSocketOpensAfterItsFirstMessage(t *testing.T) {
	c, host := startTokenCluster(t, Config{}, true)
	large := strings.Repeat("x", 40<<10)
	c.openAndSend(tokenRoom, "small")
	c.openAndSend(tokenRoom, large)
	assert.Equal(t, []string{"open", "small", "open", large}, host.getLastAttachment().describeEvents())
}

func TestSessionWaitsForNoTokenMessage(t *testing.T) {
	c, host := startTokenCluster(t, Config{}, true)
	c.dialSocket(tokenRoom, subprotocol.Name)
	c.RunFor(time.Second)
	assert.Len(t, host.attachments, 1, "a session sends nothing before its welcome")
}

func TestIDInMessageSelectsTheRoomThatTheTokenMustGrant(t *testing.T) {
	c, host := startTokenCluster(t, Config{}, false)
	token := " " + signToken(t, tokenRoom)
	for message, reason := range map[string]string{
		"\x01b" + token:   "do not include this room",
		"\x03a/b" + token: "must not have slashes",
		"\x02.." + token:  "dot segment",
		"\x02a\n" + token: "control characters",
		"\x00" + token:    "expected the room's ID",
		"\x02a":           "expected the room's ID",
	} {
		c.expectClose(c.openAndSend("document", message), protocol.ClosePolicyViolation, reason)
	}
	assert.True(t, c.openAndSend("document", strings.Repeat("x", 17<<10)).isClosed())
	silent := c.openAndSend("document")
	c.RunFor(time.Minute)
	assert.True(t, silent.isClosed())
	assert.Empty(t, host.attachments)

	c.openAndSend("document", "\x01a"+token)
	c.openAndSend("document/", "\x01a", token)
	c.openAndSend("document?token="+token[1:], "\x03a\x00b")
	assert.Equal(t, []string{"open", "\x01a ", "open", "\x01a", " ", "open", "\x03a\x00b"}, host.getLastAttachment().describeEvents())
}

func TestControlFramesCanPrecedeTheIDMessage(t *testing.T) {
	c, host := startTokenCluster(t, Config{}, false)
	client := c.openAndSend("document?token=" + signToken(t, tokenRoom))
	client.sendRawFrame(websocket.OpPing, true, "")
	client.sendRawFrame(websocket.OpPong, true, "\x01b")
	client.sendText("\x01a")
	c.RunFor(settleTime)
	require.False(t, client.isClosed())
	assert.Equal(t, []string{"open", "\x01a"}, host.getLastAttachment().describeEvents())
}

func (c *cluster) openProvider(target string, messages ...string) *client {
	client := c.openSocket(target)
	for _, message := range messages {
		client.sendRawFrame(websocket.OpBinary, true, "\x01a"+message)
		c.RunFor(time.Second)
	}
	return client
}

func TestProviderCanSendLargeEditsBeforeItsToken(t *testing.T) {
	c, host := startTokenCluster(t, Config{ReassemblyLimit: earlyInputDivisor * 2 * 500_000}, false)
	edit, token := strings.Repeat("x", 200_000), string(hocuspocus.AppendField([]byte(hocuspocus.TypeToken), signToken(t, tokenRoom)))
	for _, target := range []string{tokenRoom, "document"} {
		require.False(t, c.openProvider(target, edit, edit, token).isClosed())
		events := host.getLastAttachment().events
		events = events[len(events)-4:]
		assert.Contains(t, events[0].Request.Header, protocol.HeaderField{Name: protocol.MessageAddressHeader, Value: "a"})
		assert.Equal(t, []int{len(edit) + 2, len(edit) + 2}, []int{len(events[1].Payload), len(events[2].Payload)})
	}

	waiting := c.openProvider(tokenRoom, edit, edit)
	c.expectClose(c.openProvider(tokenRoom, "small", edit), protocol.CloseTryAgainLater, "no token among the first messages")
	assert.False(t, c.openProvider(tokenRoom, "small", token).isClosed(), "a full budget must not affect small messages")
	c.RunFor(time.Minute)
	assert.True(t, waiting.isClosed())
	assert.Zero(t, c.gateway.earlyInputBytes.Load())
}

func TestTokenMessageDoesNotReplaceARefusedQueryToken(t *testing.T) {
	c, host := startTokenCluster(t, Config{}, false)
	token := string(hocuspocus.AppendField([]byte(hocuspocus.TypeToken), signToken(t, tokenRoom)))
	c.expectClose(c.openProvider(tokenRoom+"?token="+signToken(t, "document/other"), token), protocol.ClosePolicyViolation, "do not include this room")
	assert.Empty(t, host.attachments)
}

// journal/bugs/tokenless-hocuspocus-2-never-connects.md
func TestProviderWithoutATokenMessageIsAdmitted(t *testing.T) {
	const failure = "an anonymous Hocuspocus 2 provider was closed"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	const emptyStateVector = "\x00\x00\x01\x00"
	c, _ := startTokenCluster(t, Config{}, true)
	provider := c.openProvider(tokenRoom, emptyStateVector)
	c.RunFor(15 * time.Second)
	assert.False(t, provider.isClosed(), failure)
}
