package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

func TestOtherShardsServeWithoutTheSystemShardAndOneController(t *testing.T) {
	t.Parallel()
	const shardCount = 8
	c := startCountedCluster(t, shape{storeCount: 4, shardCount: shardCount, hostCount: 2, gatewayCount: 1})
	s := recoveryScenario{countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}, t}
	shards := c.cluster.status.Shards
	failedStores := shards[protocol.SystemShard].Stores[:2]
	listRooms := func(hasQuorum bool) (rooms []protocol.RoomID) {
		for index := 99; index >= 0 && len(rooms) < 5; index-- {
			candidate := protocol.RoomID(fmt.Sprint("whiteboard/", index))
			stores := shards[candidate.Shard(shardCount)].Stores
			isBlocked := slices.Contains(stores, failedStores[0]) && slices.Contains(stores, failedStores[1])
			if hasQuorum && !slices.Contains(stores, failedStores[0]) || !hasQuorum && isBlocked {
				rooms = append(rooms, candidate)
			}
		}
		require.NotEmpty(t, rooms)
		return rooms
	}
	dialRoom := func(room protocol.RoomID) *recordingClient {
		client := new(recordingClient)
		options := websocket.DialOptions{Address: c.cluster.listAddresses(protocol.RoleGateway)[0], Target: "/rooms/" + string(room)}
		client.Client = websocket.Dial(s.clientProcess, options, client)
		return client
	}
	client, blockedClient := dialRoom(listRooms(true)[0]), dialRoom(listRooms(false)[0])
	s.world.RunFor(time.Second)

	s.killNodes(string(failedStores[0]), string(failedStores[1]))
	s.world.RunFor(3 * time.Second)
	s.putKey(t, client, "with all controllers")
	s.killNodes("controller-2")
	s.world.RunFor(3 * time.Second)
	s.putKey(t, client, "without a controller")

	// A room of a blocked shard closes, and neither that nor the time affects idle sockets, joins or new rooms.
	for _, candidate := range listRooms(true) {
		client := dialRoom(candidate)
		s.world.RunFor(time.Second)
		s.putKey(t, client, "in a new room")
	}
	require.Equal(t, protocol.CloseCode(1013), blockedClient.closeCode)
	s.world.RunFor(time.Minute)
	s.putKey(t, client, "after a minute")
	s.killNodes("controller-0", "controller-1")
	s.world.RunFor(5 * time.Second)
	s.putKey(t, client, "without any controller")
}
