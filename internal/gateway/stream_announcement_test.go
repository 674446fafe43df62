package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// idleTakeover has idle rooms on one loop, with one socket each. Their next host answers no attach by itself.
type idleTakeover struct {
	*cluster
	worker  *worker
	clients map[protocol.RoomID]*client
	target  *scriptedHost
}

func prepareIdleTakeover(t *testing.T, roomCount int, subprotocolName string) *idleTakeover {
	c := &idleTakeover{cluster: startClusterWithLoops(t, Config{}, 1), clients: map[protocol.RoomID]*client{}}
	c.worker = c.gateway.workers[0]
	for index := range roomCount {
		room := fmt.Sprint("board/", index)
		c.clients[protocol.RoomID(room)] = c.dialSocket(room, subprotocolName)
	}
	c.RunFor(2 * recentEditAge)
	require.Len(t, c.host.attachments, roomCount)
	c.target = c.addHost()
	c.target.onAttach = ignoreAttach
	return c
}

func (c *idleTakeover) removeOwner() {
	c.controller.RemoveMember(c.host.ID)
	c.RunFor(settleTime)
}

// acceptAttaches answers the attaches that the target has, and all later ones.
func (c *idleTakeover) acceptAttaches() {
	c.target.onAttach = c.target.acceptAttach
	for _, a := range c.target.attachments {
		c.target.acceptAttach(a)
	}
}

// resumeFirstRoom leaves the other streams waiting.
func (c *idleTakeover) resumeFirstRoom() (*attachment, *client) {
	c.removeOwner()
	a := c.target.attachments[0]
	c.target.acceptAttach(a)
	c.RunFor(settleTime)
	return a, c.clients[a.Room]
}

func (c *idleTakeover) countClients(matches func(*client) bool) (count int) {
	for _, client := range c.clients {
		if matches(client) {
			count++
		}
	}
	return count
}

func hasSecondEpochMessage(c *client) bool { return slices.Contains(c.messages, "e2") }

func TestIdleRoomsGetTheEpochMessageOnceAllStreamsHaveAttached(t *testing.T) {
	const roomCount = 2 * minIdleWindow
	c := prepareIdleTakeover(t, roomCount, subprotocol.Name)
	_, first := c.resumeFirstRoom()
	c.RunFor(sweepInterval)
	assert.False(t, hasSecondEpochMessage(first))

	c.acceptAttaches()
	c.RunFor(roomCount/announcementsPerSweep*sweepInterval + settleTime)
	assert.Equal(t, roomCount, c.countClients(func(c *client) bool { return slicesx.Count(c.messages, func(m string) bool { return m == "e2" }) == 1 }))
}

func TestPostponedEpochMessagePrecedesOutput(t *testing.T) {
	c := prepareIdleTakeover(t, 2*minIdleWindow, subprotocol.Name)
	a, viewer := c.resumeFirstRoom()
	require.False(t, hasSecondEpochMessage(viewer))
	a.sendOutputs(newBroadcast("edit"))
	c.RunFor(settleTime)
	assert.Equal(t, []string{"e2", "medit"}, viewer.messages[1:])
}

func TestFrameThatMayCrossAPostponedEpochMessageHasTheHandoffDeadline(t *testing.T) {
	for name, isMessageSent := range map[string]bool{"before the message": false, "just after the message": true} {
		t.Run(name, func(t *testing.T) {
			c := prepareIdleTakeover(t, 4*minIdleWindow, subprotocol.Name)
			_, sender := c.resumeFirstRoom()
			c.RunFor(700 * time.Millisecond)
			require.False(t, hasSecondEpochMessage(sender))
			if isMessageSent {
				c.acceptAttaches()
				c.waitUntil(func() bool { return hasSecondEpochMessage(sender) })
			}
			c.target.isHolding = true
			sender.sendText("medit")
			c.RunFor(protocol.HandoffDeadline)
			assert.Equal(t, closeHandoffTimeout.reason, sender.reason)
			c.target.isHolding = false
		})
	}
}
