package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestClosingBeginsEarlyEnoughForTheLastSocket(t *testing.T) {
	const socketCount = 2000
	c := startCluster(t, Config{})
	clients := c.openSockets(testRoom, socketCount)
	start := c.Now()
	limit := deadline.MaxHandoffLimit - socketCount*deadline.CloseDuration*time.Duration(len(c.gateway.workers))
	c.repeatConfirmation(c.host.getLastAttachment(), limit-deadline.TickInterval, func() env.Instant { return start })
	assert.Zero(t, countClosed(clients))
	c.RunFor(start.Add(limit + 2*deadline.TickInterval).Sub(c.Now()))
	assert.Equal(t, socketCount, countClosed(clients))
}

func TestRoomsWithWaitingFramesCloseFirstAndIdleRoomsAreSpread(t *testing.T) {
	const roomCount, socketsPerRoom = 100, 10
	c := startCluster(t, Config{})
	var clients []*client
	for index := range roomCount * socketsPerRoom {
		clients = append(clients, c.dialSocket(fmt.Sprint("board/", index/socketsPerRoom), ""))
	}
	c.RunFor(5 * time.Second)
	for _, w := range c.gateway.workers {
		w.closeSlack.MachineLoopCount = 100
	}
	c.host.isHolding = true
	sender := clients[len(clients)-1]
	sender.sendText("edit")
	for _, a := range c.host.attachments {
		a.link.Send(&protocol.Confirmation{Time: int64(c.Now())})
	}

	c.RunFor(deadline.MinHandoffLimit + settleTime)
	assert.True(t, sender.isClosed())
	for previousCount, step := 0, 0; step < 7; step++ {
		c.RunFor(sweepInterval)
		assert.Less(t, countClosed(clients)-previousCount, len(clients)/4)
		previousCount = countClosed(clients)
	}
	assert.Equal(t, len(clients), countClosed(clients))
}

func TestCloseFrameDoesNotWaitForABlobOfAnUnconfirmedOwner(t *testing.T) {
	c := startCluster(t, Config{})
	viewer := c.openSocket(testRoom)
	a, start := c.host.getLastAttachment(), c.Now()
	c.host.ignoresBlobReads = true
	a.sendBlob(a.getSocket(0), []byte("snapshot"))
	c.repeatConfirmation(a, protocol.HandoffDeadline, func() env.Instant { return start })
	assert.Equal(t, closeHandoffTimeout.reason, viewer.reason)
}

func TestLoopThatIsRepeatedlyDelayedClosesWithinTheHandoffDeadline(t *testing.T) {
	for _, delay := range []time.Duration{70 * time.Millisecond, 120 * time.Millisecond, 180 * time.Millisecond} {
		checkCloseOnDelayedLoop(t, delay)
	}
}

func TestStarvedLoopClosesWithinTheHandoffDeadline(t *testing.T) {
	if knownissue.ExpectFailure(t, `is not less than or equal to "2s"`) {
		return
	}
	checkCloseOnDelayedLoop(t, 500*time.Millisecond)
}

// checkCloseOnDelayedLoop lets the gateway run for 5 ms at a time, so it reads an edit late and notices its deadline late.
func checkCloseOnDelayedLoop(t *testing.T, delay time.Duration) {
	c := startCluster(t, Config{})
	alice, target := c.openSocket(testRoom), c.addHost()
	target.isHolding = true
	c.host.isHolding = true
	c.process.Pause()
	sendTime := c.Now()
	alice.sendText("edit")
	c.RunFor(time.Millisecond)
	c.host.getLastAttachment().sendRedirect(target)
	for !alice.isClosed() {
		c.process.Pause()
		c.RunFor(delay)
		c.process.Resume()
		c.RunFor(5 * time.Millisecond)
	}
	assert.Equal(t, closeHandoffTimeout.reason, alice.reason)
	assert.LessOrEqual(t, c.Now().Sub(sendTime), protocol.HandoffDeadline, "delay=%v", delay)
}

// The ratio is that of 24,000 sockets at 30,000 packets/s. See journal/bugs/late-close-on-a-delayed-gateway.md.
func TestMassCloseThroughASlowInterfaceMeetsTheHandoffDeadline(t *testing.T) {
	if knownissue.ExpectFailure(t, `sockets that have received their Close frame`) {
		return
	}
	const socketCount, packetsPerSecond = 800, 1000
	c := startCluster(t, Config{})
	clients := c.openSockets(testRoom, socketCount)
	c.Network.SetPacketRate("gateway", packetsPerSecond, socketCount)
	start := c.Now()
	c.repeatConfirmation(c.host.getLastAttachment(), protocol.HandoffDeadline, func() env.Instant { return start })
	assert.Equal(t, socketCount, countClosed(clients), "sockets that have received their Close frame")
}
