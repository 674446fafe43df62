package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

func TestWithheldMessagesStayWithinTheHostsBudget(t *testing.T) {
	const cacheBytes, messageCount, messageSize = 1 << 20, 100, 10 << 10
	c := newCluster(t)
	h := c.addHost(Config{MaxCacheBytes: cacheBytes})
	c.addGateway().join(testRoom, h)
	r := h.roomsByID[testRoom]
	state := r.getHostState()
	state.LastRestore.BeginView = h.agent.View().Version + 1000
	r.header.Metadata.HostState = wire.Append(nil, &state)
	for number := range uint64(messageCount) {
		r.sendMessages([]protocol.RoomMessage{{
			ID: protocol.MessageID{Epoch: r.header.Epoch, Number: number + 1}, Sender: testRoom, Receiver: "counter/receiver", Data: make([]byte, messageSize),
		}})
	}
	c.RunFor(time.Second)
	require.Empty(t, h.messages.peers, "no message may leave before the restore has ended")
	require.Equal(t, messageCount, r.messages.countUnansweredMessages())
	require.InDelta(t, cacheBytes/pendingMessageDivisor, h.GetPendingMessageBytes(), 2*messageSize)
}
