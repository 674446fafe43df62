package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestSheddingTakesNoRoomOutOfItsWindow(t *testing.T) {
	const hostCount, roomCount = 64, 200
	c := newCluster(t)
	for range hostCount {
		c.addHost(Config{})
	}
	source, target := c.hosts[0], c.hosts[1]
	c.addGateway().joinRooms(roomCount, source)
	previous := c.controller.View()
	c.controller.ApplyDelta(protocol.ViewDelta{HasHostWindows: true})
	c.RunFor(time.Second)
	view := source.agent.View()
	require.Equal(t, previous.Version+1, view.Version)

	result := &outcome{cluster: c}
	shares := []protocol.ShedShare{{Target: target.agent.Incarnation(), Permille: 1000}}
	order := protocol.Order{Kind: protocol.OrderShed, Resource: protocol.ResourceRooms, Shares: shares}
	c.controller.SendOrder(source.config.ID, order, func(*protocol.OrderReply) { result.set(nil) })
	require.NoError(t, result.wait())
	require.NotEmpty(t, source.roomsByID)
	for room := range source.roomsByID {
		require.True(t, view.IsOutsideWindow(room, target.agent.Incarnation()), "%s could have moved", room)
	}
	for room := range target.roomsByID {
		wasOutside := view.IsOutsideWindow(room, source.agent.Incarnation())
		require.True(t, wasOutside || !view.IsOutsideWindow(room, target.agent.Incarnation()), "%s has left its window", room)
	}
}
