package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// startTransferAcrossHandoff returns the second connection of a transfer, whose open the room's new owner holds.
func startTransferAcrossHandoff(t *testing.T) (c *cluster, attempt *client, owner *scriptedHost) {
	c = startTransferCluster(t, protocol.Format6)
	c.host.isHolding = true
	attempt = c.openSession(transferQuery + "99-1")
	owner = c.addHost()
	owner.isHolding = true
	c.host.getLastAttachment().sendRedirect(owner)
	c.RunFor(settleTime)
	return c, attempt, owner
}

// The open commits even if its connection has closed, and the rebind then ends the client's only other connection.
func TestTransferSurvivesANewOwnerThatAnswersAfterTheHandoffDeadline(t *testing.T) {
	c, attempt, owner := startTransferAcrossHandoff(t)
	c.RunFor(stallDuration)
	require.Empty(t, attempt.reason)

	a := owner.getLastAttachment()
	a.committedCount++
	payload := wire.Append(nil, &protocol.Rebind{Origin: otherGatewaySocket, OriginStream: 1, Count: 1})
	a.sendOutputs(protocol.Output{Kind: protocol.OutputRebind, Socket: a.getSocket(0), Payload: payload})
	c.RunFor(settleTime)
	assert.True(t, decodeWelcome(t, attempt).Transferred)
}

func TestTransferThatANewOwnerNeverAnswersClosesAtTheStallTimeout(t *testing.T) {
	c, attempt, _ := startTransferAcrossHandoff(t)
	c.RunFor(protocol.StallTimeout)
	assert.Equal(t, closeStalled.reason, attempt.reason)
}
