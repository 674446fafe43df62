package host

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership/membershiptest"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func TestDrainMovesTheRoomsOfHealthyShardsWhileOthersAreBlocked(t *testing.T) {
	checkDrainWithBlockedShard(t, func(protocol.Operation) bool { return true })
}

// The moves of such a shard pass their check, so they hold the capacity of their target too.
func TestDrainContinuesAfterAShardBlocksAtItsFirstTransfer(t *testing.T) {
	checkDrainWithBlockedShard(t, func(operation protocol.Operation) bool { return operation == protocol.OpTransfer })
}

func checkDrainWithBlockedShard(t *testing.T, startsOutage func(protocol.Operation) bool) {
	// The drain's order of shards is random, so each shard is the blocked one in one run.
	const shardCount = 2
	for blockedShard := protocol.ShardID(1); blockedShard <= shardCount; blockedShard++ {
		c := &testCluster{World: simenv.NewWorld(1), t: t}
		var err error
		c.store, err = storetest.Start(c.NewProcess("store"), "store", "store:1")
		require.NoError(t, err)
		view := &protocol.View{Cluster: 1, Version: 1, Shards: slices.Repeat([]protocol.ShardPlacement{{PreferredLeader: "store"}}, 1+shardCount)}
		c.store.AddToView(view)
		c.controller = membershiptest.Start(c.NewProcess("controller"), "controller:1", view)
		source, target := c.addHost(Config{MoveRate: 1e6}), c.addHost(Config{})
		c.addGateway().joinRooms(3*maxLeavingRooms, source)
		c.RunFor(30 * time.Second)
		isBlocked := false
		c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
			if request.Command.Room.Shard(shardCount) == blockedShard && (isBlocked || startsOutage(request.Command.Operation)) {
				isBlocked = true
				return storetest.HoldRequest
			}
			return storetest.Execute
		}
		c.controller.SetMemberState(source.config.ID, protocol.MemberDraining)
		c.RunFor(15 * time.Second)
		remainingCount := 0
		for id := range source.roomsByID {
			if id.Shard(shardCount) != blockedShard {
				remainingCount++
			}
		}
		require.Zero(t, remainingCount, "rooms of the healthy shard that have not moved")

		c.store.Resume()
		c.RunFor(15 * time.Second)
		require.Zero(t, len(source.roomsByID))
		require.Equal(t, 3*maxLeavingRooms, len(target.roomsByID))
	}
}
