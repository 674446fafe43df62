package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// sendHandledFrames returns a client whose two frames have run, and have not committed.
func sendHandledFrames(c *cluster) *client {
	sender := c.openSocket(testRoom)
	c.host.isHolding = true
	sender.sendText("first", "second")
	c.RunFor(settleTime)
	a := c.host.getLastAttachment()
	a.link.Send(&protocol.Outputs{StreamHeader: a.getHeader(), Watermark: 1, HandledSeq: 3})
	c.RunFor(2 * protocol.StallTimeout)
	require.True(c.t, sender.isOpen, "handled frames have no deadline")
	return sender
}

func TestHandledFramesAreResentAheadOfLaterOnes(t *testing.T) {
	c := startCluster(t, Config{})
	sender := sendHandledFrames(c)
	c.host.getLastAttachment().sendDetach(protocol.DetachRetry)
	sender.sendText("third")
	c.RunFor(settleTime)
	a := c.host.getLastAttachment()
	require.EqualValues(t, 2, a.firstSeq)
	require.Equal(t, []string{"first", "second", "third"}, a.describeEvents())

	a.commitEvents(protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(0), Code: protocol.CloseHandlerFailed, EventSeq: 3})
	c.expectClose(sender, protocol.CloseHandlerFailed, "frame 2:")
	require.Nil(t, c.getStream(testRoom).handledFrames)
}

func TestCloseFrameWaitsUntilHandledFramesCommit(t *testing.T) {
	c := startCluster(t, Config{})
	sender := sendHandledFrames(c)
	sender.Close(protocol.CloseNormal, "")
	c.RunFor(settleTime)
	require.False(t, sender.isClosed())
	c.host.getLastAttachment().commitEvents()
	c.expectClose(sender, protocol.CloseNormal, "")
}

// A host ignores the frames that follow an attach which ends its stream.
func TestHandledFramesOfALostConnectionReachTheNextOwner(t *testing.T) {
	c := startCluster(t, Config{})
	sender := sendHandledFrames(c)
	c.host.onAttach = ignoreAttach
	sender.Conn().Abort()
	c.RunFor(settleTime)
	c.host.getLastAttachment().sendDetach(protocol.DetachRetry)
	c.RunFor(settleTime)
	a := c.host.getLastAttachment()
	require.False(t, a.End)
	require.Equal(t, []string{"first", "second", "close 1006"}, a.describeEvents())
	c.host.isHolding = false
}
