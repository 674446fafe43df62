package gateway

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (c *cluster) resetLinks(h *scriptedHost) {
	c.Network.ResetConnections(func(_, listener *simenv.Process) bool { return listener == h.process })
}

func TestDownloadsSurviveResetsOfTheLinkToAListedHost(t *testing.T) {
	c := startCluster(t, Config{})
	data := bytes.Repeat([]byte("0123456"), 1<<18)
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	c.host.servesOnlyFirstChunks = true
	a.sendBlob(a.getSocket(0), data)
	response := c.requestUnreadResponse("board/b", len(data))
	response.SetReadPaused(false)
	for range 5 {
		c.RunFor(100 * time.Millisecond)
		c.resetLinks(c.host)
	}
	c.host.servesOnlyFirstChunks = false
	c.RunFor(2 * time.Second)
	assert.Zero(t, alice.code)
	assert.True(t, len(alice.messages) == 1 && alice.messages[0] == string(data), "the frame is complete")
	assert.Equal(t, len(data), response.getBodySize())
}

func TestDownloadFromAListedHostThatStaysUnreachableClosesInTime(t *testing.T) {
	c := startCluster(t, Config{})
	alice, source := c.openSocket(testRoom), c.host
	a := c.host.getLastAttachment()
	c.host.servesOnlyFirstChunks = true
	a.sendBlob(a.getSocket(0), make([]byte, 1<<20))
	a.sendRedirect(c.addHost())
	c.RunFor(settleTime)
	source.process.Kill()
	c.RunFor(protocol.HandoffDeadline - settleTime)
	assert.Equal(t, closePayloadLost.reason, alice.reason)
	c.controller.RemoveMember(source.ID)
}

// A client can use no part of a frame, so its wait is longer than the pause that the gateway measures.
func TestPartlyReceivedReplyOfAFailingHostClosesWithinTheHandoffDeadline(t *testing.T) {
	if knownissue.ExpectFailure(t, `neither a reply nor a close`) {
		return
	}
	c := startCluster(t, Config{})
	alice, source := c.openSocket(testRoom), c.host
	a := source.getLastAttachment()
	c.addHost()
	source.isHolding, source.servesOnlyFirstChunks = true, true
	alice.sendText("get")
	c.RunFor(time.Second)
	a.sendBlob(a.getSocket(1), make([]byte, 1<<20))
	a.commitEvents()
	c.RunFor(settleTime)
	c.controller.RemoveMember(source.ID)
	c.RunFor(time.Second)
	assert.True(t, alice.isClosed(), "neither a reply nor a close")
	c.RunFor(time.Second)
	require.True(t, alice.isClosed(), "no close within 2 s of the last part")
}

// For its first 2 s, this reply cannot be told from one whose host fails later. See journal/bugs/partly-received-reply-closes-late.md.
func TestReplyThatKeepsArrivingAfterAHandoffClosesNoSocket(t *testing.T) {
	for name, isEvicted := range map[string]bool{"from the new owner": false, "from the evicted owner": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			alice, source, target := c.openSocket(testRoom), c.host, c.addHost()
			source.isHolding = true
			alice.sendText("get")
			c.RunFor(settleTime)
			if !isEvicted {
				target.isHolding = true
				source.getLastAttachment().sendRedirect(target)
				c.RunFor(settleTime)
				source = target
			}
			c.Network.SetRouteBandwidth(string(source.ID), "gateway", simenv.Bandwidth{BytesPerSecond: 1 << 20})
			a := source.getLastAttachment()
			a.sendBlob(a.getSocket(0), make([]byte, 4<<20))
			a.commitEvents()
			c.RunFor(settleTime)
			if isEvicted {
				c.controller.RemoveMember(source.ID)
			}
			c.RunFor(protocol.HandoffDeadline)
			require.Empty(t, alice.messages, "the reply must still be incomplete")
			c.waitUntil(func() bool { return len(alice.messages) > 0 || alice.isClosed() })
			assert.Empty(t, alice.reason)
		})
	}
}
