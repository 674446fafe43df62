package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func TestTakeoverAttachesRoomsWithWaitingFramesAndThenThoseWithRecentEdits(t *testing.T) {
	const roomCount = 30
	c := startCluster(t, Config{})
	c.RunFor(settleTime)
	clients := c.openSocketsBesideTestRoom(c.host, roomCount)
	require.Len(t, c.host.attachments, roomCount)
	target := c.addHost()
	c.RunFor(recentEditAge)

	clients[10].sendText("committed edit")
	c.host.attachments[3].sendOutputs(newBroadcast("edit through another gateway"))
	c.RunFor(settleTime)
	c.host.isHolding = true
	clients[20].sendText("waiting edit")
	c.RunFor(settleTime)
	findEditedRoom := func(eventCount, committedCount int) protocol.RoomID {
		edited := slicesx.Filter(c.host.attachments, func(a *attachment) bool {
			return len(a.events) == eventCount && a.committedCount == committedCount
		})
		require.Len(t, edited, 1)
		return edited[0].Room
	}
	waitingRoom, recentRooms := findEditedRoom(2, 1), []protocol.RoomID{findEditedRoom(2, 2), c.host.attachments[3].Room}
	c.controller.RemoveMember(c.host.ID)
	c.waitUntil(func() bool { return len(target.attachments) == roomCount })

	assert.Equal(t, waitingRoom, target.attachments[0].Room)
	assert.ElementsMatch(t, recentRooms, []protocol.RoomID{target.attachments[1].Room, target.attachments[2].Room})
}

func TestIdleStreamsWaitForAWindowThatAFrameOvertakesAndASilentHostCannotBlock(t *testing.T) {
	const roomCount = 2 * minIdleWindow
	c := startCluster(t, Config{})
	c.RunFor(settleTime)
	clients := c.openSocketsBesideTestRoom(c.host, roomCount)
	target := c.addHost()
	target.onAttach, target.isHolding = ignoreAttach, true
	c.RunFor(2 * recentEditAge)
	c.controller.RemoveMember(c.host.ID)
	c.RunFor(settleTime)
	assert.GreaterOrEqual(t, len(target.attachments), minIdleWindow)
	assert.LessOrEqual(t, len(target.attachments), minIdleWindow+minIdleWindow/idleWindowPartCount)

	for _, client := range clients[:100] { // The queue has the first streams of the lost link last.
		client.sendText("edit")
	}
	c.RunFor(settleTime)
	assert.Equal(t, 100, slicesx.Count(target.attachments, func(a *attachment) bool { return len(a.events) > 0 }))
	assert.Less(t, len(target.attachments), roomCount)

	c.RunFor(idleWindowPartCount * sweepInterval)
	assert.Len(t, target.attachments, roomCount)
	target.isHolding = false
}
