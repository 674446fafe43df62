package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestParkedStreamsGetNoTicksAndStillCloseAtTheDeadline(t *testing.T) {
	const roomCount = 100
	c := prepareIdleTakeover(t, roomCount, "")
	c.removeOwner()
	confirmedTime := c.worker.parkedStreams.confirmedTime
	assert.Empty(t, c.worker.tickingStreams)
	assert.Equal(t, roomCount, c.worker.parkedStreams.socketCount)

	c.target.acceptAttach(c.target.attachments[0])
	c.RunFor(confirmedTime.Add(deadline.MaxHandoffLimit - sweepInterval).Sub(c.Now()))
	assert.Equal(t, roomCount-1, c.worker.parkedStreams.socketCount)
	assert.Zero(t, c.countClients((*client).isClosed))
	c.RunFor(confirmedTime.Add(protocol.HandoffDeadline).Sub(c.Now()))
	assert.Equal(t, roomCount-1, c.countClients((*client).isClosed))
}
