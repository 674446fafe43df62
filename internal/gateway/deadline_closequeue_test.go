package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// starvedCloseDuration is what a close takes on a loop that gets a fifth of a core.
const starvedCloseDuration = 250 * time.Microsecond

// latePostLoop runs a posted batch just after the stop for the previous one. Like the reactor, it thus reads its links in between.
type latePostLoop struct{ env.Loop }

func (l latePostLoop) Post(callback func()) {
	l.AfterFunc(time.Duration(closeBatchSize+1)*starvedCloseDuration, callback)
}

// runWithSlowCloses stops the gateway for starvedCloseDuration per close, after each callback that has closed sockets.
func (c *idleTakeover) runWithSlowCloses(isDone func() bool) {
	c.worker.closeQueue.job = env.NewBatchJob(latePostLoop{c.process}, c.worker.closeQueuedStreams)
	for openCount := len(c.worker.socketsByID); !isDone(); {
		c.waitUntil(func() bool { return isDone() || len(c.worker.socketsByID) < openCount })
		closeCount := openCount - len(c.worker.socketsByID)
		openCount -= closeCount
		c.process.Pause()
		c.RunUntil(time.Duration(closeCount)*starvedCloseDuration, isDone)
		c.process.Resume()
	}
}

// pauseUntilAllAreOverdue makes one late tick find all waiting streams overdue.
func (c *idleTakeover) pauseUntilAllAreOverdue(confirmedTime env.Instant) {
	c.RunFor(confirmedTime.Add(deadline.MinHandoffLimit + 2*sweepInterval).Sub(c.Now()))
	require.Zero(c.t, c.countClients((*client).isClosed))
	c.process.Pause()
	c.RunFor(confirmedTime.Add(deadline.MaxHandoffLimit).Sub(c.Now()))
}

func TestSlowClosesOfIdleRoomsDoNotDelayTheAnswerToASender(t *testing.T) {
	const roomCount = 4000
	c := prepareIdleTakeover(t, roomCount, "")
	a, sender := c.resumeFirstRoom()
	c.target.isHolding = true
	c.RunFor(3 * sweepInterval)
	sender.sendText("edit")
	sendTime := c.Now()
	c.pauseUntilAllAreOverdue(c.worker.parkedStreams.confirmedTime)
	c.target.process.AfterFunc(deadline.TickInterval, func() { a.commitEvents(newBroadcast("answer")) })
	c.target.process.AfterFunc(0, c.process.Resume)

	c.runWithSlowCloses(func() bool { return slices.Contains(sender.messages, "answer") || sender.isClosed() })
	assert.Less(t, c.Now().Sub(sendTime), protocol.HandoffDeadline)
	assert.False(t, sender.isClosed())
	c.target.isHolding = false
}

func TestOverdueIdleRoomThatResumesBeforeItsCloseStaysOpen(t *testing.T) {
	const roomCount = 4000
	c := prepareIdleTakeover(t, roomCount, "")
	c.removeOwner()
	c.pauseUntilAllAreOverdue(c.worker.parkedStreams.confirmedTime)
	c.target.process.AfterFunc(deadline.TickInterval, c.acceptAttaches)
	c.target.process.AfterFunc(0, c.process.Resume)
	endTime := c.Now().Add(protocol.HandoffDeadline)

	c.runWithSlowCloses(func() bool { return c.Now() >= endTime })
	assert.Positive(t, c.countClients((*client).isClosed))
	assert.Less(t, c.countClients((*client).isClosed), roomCount/4)
}

// Another gateway may have edited any of these rooms. See journal/starved-takeover.md.
func TestStarvedLoopClosesThousandsOfIdleSocketsWithinTheHandoffDeadline(t *testing.T) {
	if knownissue.ExpectFailure(t, "closed sockets at the deadline") {
		return
	}
	const roomCount = 4000
	c := prepareIdleTakeover(t, roomCount, "")
	c.removeOwner()
	endTime := c.worker.parkedStreams.confirmedTime.Add(protocol.HandoffDeadline)
	c.runWithSlowCloses(func() bool { return c.Now() >= endTime })
	assert.Equal(t, roomCount, c.countClients((*client).isClosed), "closed sockets at the deadline")
}
