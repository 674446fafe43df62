package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestHandoffDeadlineCountsOnlyTheWaitInOneOutageOfTheStores(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.host.isHolding = true
	alice.sendText("edit")
	reportOutage := func(duration time.Duration) {
		for elapsed := time.Duration(0); elapsed < duration; elapsed += sweepInterval {
			c.host.getLastAttachment().link.Send(&protocol.Confirmation{Time: int64(c.Now()), StoreOutageMilliseconds: uint32(elapsed.Milliseconds())})
			c.RunFor(sweepInterval)
		}
	}
	for range 3 {
		reportOutage(protocol.HandoffDeadline * 3 / 4)
	}
	assert.Empty(t, alice.reason)
	reportOutage(protocol.HandoffDeadline)
	assert.Equal(t, closeStalled.reason, alice.reason)
}

func TestOutageThatIsReportedAfterTheHandoffDeadlineIsAStall(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.host.isHolding = true
	alice.sendText("edit")
	c.RunFor(3 * time.Second)
	c.host.getLastAttachment().link.Send(&protocol.Confirmation{Time: int64(c.Now()), StoreOutageMilliseconds: 3000})
	c.RunFor(sweepInterval)
	assert.Equal(t, closeStalled.reason, alice.reason)
}

func TestRequestSurvivesAHandoff(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.isHolding = true
	request := c.sendRaw("GET /rooms/board/a HTTP/1.1\r\nHost: h\r\n\r\n")
	c.host.getLastAttachment().sendRedirect(c.addHost())
	c.RunFor(time.Second)
	assert.Contains(t, request.received, "200 OK")
}

func TestOldFrameClosesOnlyItsSender(t *testing.T) {
	c := startCluster(t, Config{})
	flooder, neighbor := c.openSocket(testRoom), c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	a.eventIntervalMilliseconds = 100
	flooder.Conn().Write(encodeFrames(16, 2000))
	c.RunFor(protocol.StallTimeout / 2)
	neighbor.sendText("behind the backlog")
	c.RunFor(protocol.StallTimeout / 2)
	assert.Equal(t, closeStalled.reason, flooder.reason)
	assert.Contains(t, a.describeEvents(), "behind the backlog")
	assert.True(t, neighbor.isOpen)
}

func TestFirstAttachThatWaitsForTheStoreIsAStall(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.onAttach, c.host.isHolding = ignoreAttach, true
	start := c.Now()
	alice := c.openSocket(testRoom)
	c.RunFor(protocol.StallTimeout / 2)
	assert.True(t, alice.isOpen)
	c.expectClose(alice, protocol.CloseTryAgainLater, closeStalled.reason)
	assert.LessOrEqual(t, c.Now().Sub(start), protocol.StallTimeout)
}

func TestFirstAttachThatFindsNoOwnerHasTheHandoffDeadline(t *testing.T) {
	c := startCluster(t, Config{})
	c.host.onAttach = refuseAttach
	start := c.Now()
	c.expectClose(c.openSocket(testRoom), protocol.CloseTryAgainLater, closeHandoffTimeout.reason)
	assert.LessOrEqual(t, c.Now().Sub(start), protocol.HandoffDeadline+deadline.TickInterval)
}

func refuseAttach(a *attachment) { a.sendDetach(protocol.DetachRefused) }
