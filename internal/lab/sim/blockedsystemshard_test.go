package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

func TestOtherShardsServeWithoutTheSystemShardAndOneController(t *testing.T) {
	t.Parallel()
	if knownissue.ExpectFailure(t, `no acknowledgment for key "without a controller"`) {
		return
	}
	const shardCount = 8
	c := startCountedCluster(t, shape{storeCount: 4, shardCount: shardCount, hostCount: 2, gatewayCount: 1})
	s := recoveryScenario{countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}, t}
	shards := c.cluster.status.Shards
	failedStores := shards[protocol.SystemShard].Stores[:2]
	var room protocol.RoomID
	for index := range 100 {
		candidate := protocol.RoomID(fmt.Sprint("whiteboard/", index))
		if !slices.Contains(shards[candidate.Shard(shardCount)].Stores, failedStores[0]) {
			room = candidate
		}
	}
	require.NotEmpty(t, room)
	client := new(recordingClient)
	options := websocket.DialOptions{Address: c.cluster.listAddresses(protocol.RoleGateway)[0], Target: "/rooms/" + string(room)}
	client.Client = websocket.Dial(s.clientProcess, options, client)
	s.world.RunFor(time.Second)

	s.killNodes(string(failedStores[0]), string(failedStores[1]))
	s.world.RunFor(3 * time.Second)
	s.putKey(t, client, "with all controllers")
	s.killNodes("controller-2")
	s.world.RunFor(3 * time.Second)
	s.putKey(t, client, "without a controller")
}
