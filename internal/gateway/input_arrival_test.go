package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// timedConn reports inputTime for each read, until the socket sets a horizon of zero.
type timedConn struct {
	env.Conn
	inputTime env.Instant
}

func (c *timedConn) GetInputTime() env.Instant { return c.inputTime }

func (c *timedConn) SetInputHorizon(size int) {
	if size <= 0 {
		c.inputTime = 0
	}
}

// backdateInput makes the next input of the test room's first socket arrive now.
func (c *cluster) backdateInput() {
	s := c.getStream(testRoom).sockets.sockets[0]
	s.conn = &timedConn{s.conn, c.Now()}
}

func TestFrameDeadlineIncludesTheWaitForTheRead(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.host.isHolding = true
	arrivalTime := c.Now()
	c.backdateInput()
	c.RunFor(1500 * time.Millisecond)
	alice.sendText("edit")
	c.expectClose(alice, protocol.CloseTryAgainLater, closeStalled.reason)
	assert.InDelta(t, stallLimit, c.Now().Sub(arrivalTime), float64(2*sweepInterval))
	c.host.isHolding = false
}

// The host commits what the socket's limit admits every 2 s, so the last frames wait in the kernel for over 10 s.
func TestFrameDeadlineOmitsTheWaitForTheSocketLimit(t *testing.T) {
	const frameSize, frameCount = 4 << 10, 40
	c := startCluster(t, Config{SocketInputLimit: 2 * frameSize})
	alice := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	c.host.isHolding = true
	c.backdateInput()
	startTime := c.Now()
	alice.sendText(slices.Repeat([]string{strings.Repeat("a", frameSize)}, frameCount)...)
	for len(a.events) <= frameCount && !alice.isClosed() {
		c.RunFor(2 * time.Second)
		a.commitEvents()
	}
	assert.False(t, alice.isClosed())
	assert.Greater(t, c.Now().Sub(startTime), protocol.StallTimeout)
	c.host.isHolding = false
}
