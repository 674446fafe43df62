package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// advancingClockLoop has a clock that advances within a callback, like a real one and unlike the simulator's.
type advancingClockLoop struct {
	env.Loop
	readCount env.Instant
}

func (l *advancingClockLoop) Now() env.Instant {
	l.readCount++
	return l.Loop.Now() + l.readCount
}

func TestAcknowledgmentInAReplayLeavesTheNextFrameItsHandoffDeadline(t *testing.T) {
	c := startCluster(t, Config{})
	w := c.gateway.selectWorker(testRoom)
	w.loop = &advancingClockLoop{Loop: w.loop}
	alice, target := c.openSession(""), c.addHost()
	source := c.host.getLastAttachment()
	c.host.isHolding, target.isHolding = true, true
	alice.sendText("mcommitted", "mwaiting")
	c.RunFor(settleTime)
	target.onAttach = func(a *attachment) {
		a.link.Send(&protocol.Attached{StreamHeader: a.getHeader(), ReplaySeq: a.OutputAck + 1})
	}
	source.sendRedirect(target)
	c.RunFor(settleTime)

	a := target.getLastAttachment()
	a.committedCount++
	a.sendOutputs(newSend(a.getSocket(0), "replayed"))
	c.RunFor(protocol.HandoffDeadline)
	require.Equal(t, []string{"mreplayed", "e2", "a1"}, alice.messages[1:])
	assert.Equal(t, closeHandoffTimeout.reason, alice.reason)
	target.isHolding = false
}
