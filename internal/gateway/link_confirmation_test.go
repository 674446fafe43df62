package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// repeatConfirmation keeps the link of a busy for duration, and confirms the result of getTime.
func (c *cluster) repeatConfirmation(a *attachment, duration time.Duration, getTime func() env.Instant) {
	for range duration / sweepInterval {
		a.link.Send(&protocol.Confirmation{Time: int64(getTime())})
		c.RunFor(sweepInterval)
	}
}

func TestLateConfirmationsCloseSocketsAtTheDeadlineWithoutResettingTheLink(t *testing.T) {
	for delay, expectedReason := range map[time.Duration]string{1800 * time.Millisecond: "", protocol.HandoffDeadline: closeHandoffTimeout.reason} {
		c := startCluster(t, Config{})
		c.RunFor(2 * sweepInterval) // Every worker dials the host.
		viewer := c.openSocket(testRoom)
		a, start, linkCount := c.host.getLastAttachment(), c.Now(), c.host.linkCount
		c.repeatConfirmation(a, delay, func() env.Instant { return start })
		assert.Equal(t, expectedReason, viewer.reason)
		c.repeatConfirmation(a, protocol.StallTimeout, c.Now)
		assert.Equal(t, expectedReason, viewer.reason)
		assert.Equal(t, linkCount, c.host.linkCount)
		assert.Same(t, a.link, c.host.getLastAttachment().link)
	}
}

func TestTakeoverFromAnUnconfirmedOwnerClosesNoSocket(t *testing.T) {
	c := startCluster(t, Config{})
	viewer, next := c.openSocket(testRoom), c.addHost()
	start := c.Now()
	c.repeatConfirmation(c.host.getLastAttachment(), 1800*time.Millisecond, func() env.Instant { return start })
	c.controller.RemoveMember(c.host.ID)
	c.RunFor(protocol.StallTimeout)
	assert.Len(t, next.attachments, 1)
	assert.True(t, viewer.isOpen)
}

// A host sends no confirmations on a link without streams, so the last one can be arbitrarily old.
func TestRedirectOnALinkThatWasUnusedHasTheWholeDeadline(t *testing.T) {
	c := startCluster(t, Config{})
	viewer := c.openSocket(testRoom)
	c.repeatConfirmation(c.host.getLastAttachment(), sweepInterval, c.Now)
	second := c.moveTestRoom()
	c.RunFor(time.Minute)

	c.host.epoch = 3
	second.getLastAttachment().sendRedirect(c.host)
	c.RunFor(settleTime)
	second.epoch = 4
	c.host.getLastAttachment().sendRedirect(second)
	c.RunFor(protocol.StallTimeout)
	assert.True(t, viewer.isOpen)
}

func TestDeadlineCountsFromAnUnansweredTransfer(t *testing.T) {
	c := startCluster(t, Config{})
	viewer := c.openSocket(testRoom)
	a, transferTime := c.host.getLastAttachment(), c.Now()
	c.repeatConfirmation(a, 500*time.Millisecond, c.Now)
	c.host.onAttach = ignoreAttach
	a.link.Send(&protocol.Detach{StreamHeader: a.getHeader(), Reason: protocol.DetachRetry, ConfirmedTime: int64(transferTime)})
	c.expectClose(viewer, protocol.CloseTryAgainLater, closeHandoffTimeout.reason)
	assert.Less(t, c.Now().Sub(transferTime), protocol.HandoffDeadline)
}

// With many gateway loops on the machine, a link that has stopped loses its sockets after 1 s.
func TestLinkThatIsBehindButAdvancesGetsTheWholeDeadline(t *testing.T) {
	const delay = 1400 * time.Millisecond
	c := startCluster(t, Config{})
	c.RunFor(2 * sweepInterval)
	viewer := c.openSocket(testRoom)
	for _, w := range c.gateway.workers {
		w.closeSlack.MachineLoopCount = 100_000
	}
	a, start := c.host.getLastAttachment(), c.Now()
	c.repeatConfirmation(a, protocol.StallTimeout, func() env.Instant {
		return c.Now().Add(-min(c.Now().Sub(start)/2, delay))
	})
	assert.True(t, viewer.isOpen)

	lastTime := c.Now().Add(-delay - sweepInterval)
	c.expectClose(viewer, protocol.CloseTryAgainLater, closeHandoffTimeout.reason)
	assert.Less(t, c.Now().Sub(lastTime), protocol.HandoffDeadline)
}
