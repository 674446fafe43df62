package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const suspensionDuration = 8 * time.Second

// suspendGateway stops the gateway at age after a confirmation of testRoom's owner, and returns that confirmation's time.
// It stops the owner too, which would otherwise close the silent link.
func (c *cluster) suspendGateway(age time.Duration) (confirmedTime env.Instant) {
	confirmedTime = c.Now()
	c.repeatConfirmation(c.host.getLastAttachment(), age, func() env.Instant { return confirmedTime })
	c.process.Pause()
	c.host.process.Pause()
	c.RunFor(suspensionDuration)
	c.host.process.Resume()
	c.process.Resume()
	return confirmedTime
}

// For 1 s after its suspension, the gateway reads only old confirmations, as it does if they wait behind output.
func TestResumedGatewayReadsItsConfirmationsBeforeItClosesSockets(t *testing.T) {
	c := startCluster(t, Config{})
	viewer := c.openSocket(testRoom)
	confirmedTime := c.suspendGateway(300 * time.Millisecond)
	a := c.host.getLastAttachment()
	c.repeatConfirmation(a, time.Second, func() env.Instant { return confirmedTime })
	c.repeatConfirmation(a, protocol.StallTimeout, c.Now)
	assert.Empty(t, viewer.reason)
	assert.Same(t, a, c.host.getLastAttachment())
}

func TestResumedGatewayAttachesAgainBeforeItClosesSockets(t *testing.T) {
	c := startCluster(t, Config{})
	viewer := c.openSocket(testRoom)
	c.repeatConfirmation(c.host.getLastAttachment(), sweepInterval, c.Now)
	c.host.onAttach = ignoreAttach
	c.process.Pause()
	c.RunFor(suspensionDuration)
	c.process.Resume()
	c.RunFor(time.Second)
	require.Len(t, c.host.attachments, 2, "the host must have closed the silent link")
	c.host.acceptAttach(c.host.getLastAttachment())
	c.RunFor(protocol.StallTimeout)
	assert.Empty(t, viewer.reason)
}

func TestHandoffDeadlineCountsTheRunTimeBeforeAndAfterASuspension(t *testing.T) {
	const age = 800 * time.Millisecond
	c := startCluster(t, Config{})
	viewer := c.openSocket(testRoom)
	confirmedTime := c.suspendGateway(age)
	c.repeatConfirmation(c.host.getLastAttachment(), protocol.HandoffDeadline-age, func() env.Instant { return confirmedTime })
	assert.Equal(t, closeGatewaySuspended.reason, viewer.reason)
}

func TestRoomThatMovesDuringASuspensionKeepsItsSockets(t *testing.T) {
	c := startCluster(t, Config{})
	viewer, target := c.openSocket(testRoom), c.addHost()
	source := c.host.getLastAttachment()
	c.repeatConfirmation(source, sweepInterval, c.Now)
	c.process.Pause()
	c.RunFor(time.Second)
	source.sendRedirect(target)
	c.RunFor(suspensionDuration - time.Second)
	c.process.Resume()
	c.RunFor(protocol.StallTimeout)
	assert.Empty(t, viewer.reason)
	assert.Len(t, target.attachments, 1)
}
