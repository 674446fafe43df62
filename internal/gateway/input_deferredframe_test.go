package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

func TestEchoWaitsForTheOutcomeOfADeferredFrame(t *testing.T) {
	for _, expectedCode := range []protocol.CloseCode{protocol.CloseNormal, 4413} {
		c := startCluster(t, Config{})
		client := c.openSocket(testRoom)
		a := c.host.getLastAttachment()
		c.host.isHolding = true
		client.sendText("edit")
		c.RunFor(settleTime)
		a.commitEvents(protocol.Output{Kind: protocol.OutputSetTags, Socket: a.getSocket(0), Tags: []string{protocol.DeferredFrameTag}})
		c.RunFor(settleTime)
		client.sendRawFrame(websocket.OpClose, true, string(websocket.EncodeClose(protocol.CloseNormal, "")))
		c.RunFor(settleTime)
		require.False(t, client.isClosed())
		require.Zero(t, c.getStream(testRoom).finalSeq, "an ending stream would not get the refusal")

		if expectedCode == protocol.CloseNormal {
			a.commitEvents()
		} else {
			a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: expectedCode})
		}
		c.expectClose(client, expectedCode, "")
		c.host.isHolding = false
	}
}
