package host

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestSheddingMovesRoomsWithTimersOnlyIfThatHelps(t *testing.T) {
	for _, test := range []struct {
		// turnDurations are in milliseconds. Rooms 1 and 2 have timers.
		turnDurations []int
		expected      []protocol.RoomID
	}{
		{[]int{100, 1, 1, 1}, []protocol.RoomID{"counter/3"}},
		{[]int{50, 30, 20, 1}, []protocol.RoomID{"counter/1", "counter/3"}},
	} {
		c := newCluster(t)
		source, target := c.addHost(Config{}), c.addHost(Config{})
		for index, s := range c.addGateway().joinRooms(4, source) {
			s.commit(fmt.Sprint("compute ", test.turnDurations[index]))
		}
		source.roomsByID["counter/1"].activity.timers.isPending = true
		source.roomsByID["counter/2"].activity.timers.isPending = true
		result := &outcome{cluster: c}
		shares := []protocol.ShedShare{{Target: target.agent.Incarnation(), Permille: 380}}
		order := protocol.Order{Kind: protocol.OrderShed, Resource: protocol.ResourceCPU, Shares: shares}
		c.controller.SendOrder(source.config.ID, order, func(*protocol.OrderReply) { result.set(nil) })
		require.NoError(t, result.wait())
		require.Equal(t, test.expected, slices.Sorted(maps.Keys(target.roomsByID)))
	}
}
