package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

const testSessionID = "0123456789abcdef0123456789abcdef"

func (c *cluster) openSession(query string) *client {
	defer c.RunFor(settleTime)
	return c.dialSocket(testRoom+query, subprotocol.Name)
}

func decodeWelcome(t *testing.T, client *client) *subprotocol.Welcome {
	message, err := subprotocol.Decode([]byte(client.messages[0]), false)
	require.NoError(t, err)
	require.Equal(t, subprotocol.KindWelcome, message.Kind)
	return message.Welcome
}

func TestSessionGetsAcknowledgmentsAfterOutputAndEpochsBeforeIt(t *testing.T) {
	c := startCluster(t, Config{})
	alice, plain := c.openSession(""), c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	welcome := decodeWelcome(t, alice)
	assert.Equal(t, a.events[0].Request.Session, welcome.Session)
	assert.EqualValues(t, 1, welcome.Epoch)

	c.host.isHolding = true
	alice.sendText("mping", "p")
	alice.Send([]byte("m\xff"), true)
	c.RunFor(settleTime)
	assert.Equal(t, []string{"open", "open", "ping", "\xff"}, a.describeEvents())
	assert.Equal(t, []string{"q"}, alice.messages[1:], "nothing is acknowledged before its commit")

	a.commitEvents(newBroadcast("old"))
	target := c.addHost()
	a.sendRedirect(target)
	c.RunFor(settleTime)
	target.getLastAttachment().sendOutputs(newBroadcast("new"))
	c.RunFor(settleTime)
	assert.Equal(t, []string{"q", "mold", "a2", "e2", "mnew"}, alice.messages[1:])
	assert.Equal(t, []string{"old", "new"}, plain.messages)
}

func TestResumedSessionContinuesCountAndNeverAcknowledgesDiscardedFrames(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.isHolding = true
	alice := c.openSession("?roomd_session=" + testSessionID + "&color=red")
	a := c.host.getLastAttachment()
	request := a.events[0].Request
	assert.True(t, request.Resume)
	assert.Equal(t, testSessionID, request.Session)
	assert.Equal(t, "color=red", request.Query)

	a.committedCount++
	a.sendOutputs(protocol.Output{Kind: protocol.OutputAccept, Socket: a.getSocket(0), Resumed: true, FrameCount: 40})
	c.RunFor(settleTime)
	expected := subprotocol.Welcome{Session: testSessionID, Resumed: true, Committed: 40, Epoch: 1, MaxFrameSize: c.gateway.config.MaxFrameSize - 1}
	assert.Equal(t, &expected, decodeWelcome(t, alice))

	alice.sendText("m41", "m42", "m43")
	c.RunFor(settleTime)
	a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: 1011, FrameCount: 41, EventSeq: 3})
	c.expectClose(alice, protocol.CloseHandlerFailed, "frame 42:")
	assert.Equal(t, []string{"a41"}, alice.messages[1:])
}

func TestExpiredSessionGetsNewID(t *testing.T) {
	c := startCluster(t, Config{})
	welcome := decodeWelcome(t, c.openSession("?roomd_session="+testSessionID))
	assert.False(t, welcome.Resumed)
	assert.NotEqual(t, testSessionID, welcome.Session)
	assert.Equal(t, c.host.getLastAttachment().events[0].Request.FallbackSession, welcome.Session)
}

func TestInvalidEnvelopeIsProtocolError(t *testing.T) {
	c := startCluster(t, Config{})
	for message, reason := range map[string]string{"": "empty", "{}": "unexpected", "a1": "unexpected", "mearly": "before the welcome"} {
		c.host.isHolding = message == "mearly"
		alice := c.openSession("")
		alice.sendText(message)
		c.expectClose(alice, protocol.CloseProtocolError, reason)
	}
	c.expectClose(c.openSession("?roomd_session=short"), protocol.ClosePolicyViolation, "session")
}
