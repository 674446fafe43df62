package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

func TestGatewayOffersOnlyTheValuesThatTheOwnerLacks(t *testing.T) {
	c := startCluster(t, Config{})
	c.openSocket(testRoom)
	first := c.host.getLastAttachment()
	for index, payload := range []string{"confirmed", "newer", "orphaned"} {
		first.sendPresence(getPeerKey(index), 2, payload)
	}
	c.RunFor(settleTime)
	first.link.Send(&protocol.Detach{StreamHeader: first.getHeader(), Reason: protocol.DetachRetry})
	c.waitUntil(func() bool { return c.host.getLastAttachment() != first })
	second := c.host.getLastAttachment()
	second.sendPresence(getPeerKey(0), 2, "confirmed")
	second.sendPresence(getPeerKey(1), 1, "older")
	c.RunFor(4 * offerDelay)
	var offered []string
	for _, value := range second.listReceivedValues() {
		offered = append(offered, string(value.Payload))
	}
	assert.Equal(t, []string{"newer", "orphaned"}, offered)
}

func TestPositionIsRevokedUntilTheOwnerHasAFirstValue(t *testing.T) {
	c := startTransferCluster(t, protocol.LatestFormat)
	sender := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	c.host.isHolding = true
	viewer := c.openSession(transferableQuery + ",replay")
	a.committedCount++
	relay := wire.Append(nil, &protocol.Relay{Match: []string{"cursor"}, HasDeparture: true})
	a.sendOutputs(
		protocol.Output{Kind: protocol.OutputAccept, Socket: a.getSocket(1), CanReplay: true},
		protocol.Output{Kind: protocol.OutputSetRelay, Socket: a.getSocket(0), Payload: relay},
	)
	c.RunFor(settleTime)
	position := viewer.messages[1]
	sender.sendText("cursor 1")
	c.RunFor(settleTime)
	require.Equal(t, []string{position, revokedPosition, "vcursor 1"}, viewer.messages[1:])

	a.link.Send(&protocol.Presence{StreamHeader: a.getHeader(), Values: a.listReceivedValues()})
	c.RunFor(settleTime)
	sender.sendText("cursor 2")
	c.RunFor(settleTime)
	assert.Equal(t, []string{position, "vcursor 2"}, viewer.messages[4:])
}

func (a *attachment) listReceivedValues() (values []protocol.PresenceValue) {
	for _, message := range a.messages {
		values = append(values, message.Presence...)
	}
	return values
}
