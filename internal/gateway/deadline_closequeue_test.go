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

// loopSpeed has the durations of a loop's work.
type loopSpeed struct {
	closeDuration time.Duration
	// otherWorkDuration is the time between two batches of closes, in which the loop reads its links.
	otherWorkDuration time.Duration
}

// starvedLoop gets a fifth of a core.
var starvedLoop = loopSpeed{closeDuration: 250 * time.Microsecond, otherWorkDuration: 250 * time.Microsecond}

// slowCloseLoop has a clock that each close of the current batch advances. It posts the next batch for after the other work.
type slowCloseLoop struct {
	env.Loop
	loopSpeed
	worker *worker
	// initialOpenCount is the number of sockets at the start of the batch.
	initialOpenCount int
}

func (l *slowCloseLoop) measureBatch() time.Duration {
	return time.Duration(l.initialOpenCount-len(l.worker.socketsByID)) * l.closeDuration
}

func (l *slowCloseLoop) Now() env.Instant { return l.Loop.Now().Add(l.measureBatch()) }

func (l *slowCloseLoop) Post(callback func()) {
	l.AfterFunc(l.measureBatch()+l.otherWorkDuration, callback)
}

func (l *slowCloseLoop) runBatch() (hasMore bool) {
	w := l.worker
	l.initialOpenCount, w.loop = len(w.socketsByID), l
	defer func() { w.loop = l.Loop }()
	return w.closeQueuedStreams()
}

// runWithSlowCloses stops the gateway for speed.closeDuration per close, after each callback that has closed sockets.
func (c *idleTakeover) runWithSlowCloses(speed loopSpeed, isDone func() bool) {
	loop := &slowCloseLoop{Loop: c.worker.loop, loopSpeed: speed, worker: c.worker}
	c.worker.closeQueue.job = env.NewBatchJob(loop, loop.runBatch)
	for openCount := len(c.worker.socketsByID); !isDone(); {
		c.waitUntil(func() bool { return isDone() || len(c.worker.socketsByID) < openCount })
		closeCount := openCount - len(c.worker.socketsByID)
		openCount -= closeCount
		c.process.Pause()
		c.RunUntil(time.Duration(closeCount)*speed.closeDuration, isDone)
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

	c.runWithSlowCloses(starvedLoop, func() bool { return slices.Contains(sender.messages, "answer") || sender.isClosed() })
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

	c.runWithSlowCloses(starvedLoop, func() bool { return c.Now() >= endTime })
	assert.Positive(t, c.countClients((*client).isClosed))
	assert.Less(t, c.countClients((*client).isClosed), roomCount/4)
}

// The gateways of a zone that is cut off have iterations of about 100 ms. See journal/fleet-late-closes.md.
func TestLoopWithLongIterationsClosesAllSocketsWithinTheHandoffDeadline(t *testing.T) {
	const roomCount = 4000
	c := prepareIdleTakeover(t, roomCount, "")
	c.worker.closeSlack.MachineLoopCount = 2
	c.removeOwner()
	endTime := c.worker.parkedStreams.confirmedTime.Add(protocol.HandoffDeadline)
	speed := loopSpeed{closeDuration: deadline.CloseDuration, otherWorkDuration: 100 * time.Millisecond}
	c.runWithSlowCloses(speed, func() bool { return c.Now() >= endTime })
	assert.Equal(t, roomCount, c.countClients((*client).isClosed))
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
	c.runWithSlowCloses(starvedLoop, func() bool { return c.Now() >= endTime })
	assert.Equal(t, roomCount, c.countClients((*client).isClosed), "closed sockets at the deadline")
}
