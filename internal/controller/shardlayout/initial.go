package shardlayout

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// PlanInitialPlacement places the system shard and dataShardCount data shards on members.
//
// The data shards take turns among few replica sets. A store then has few peers, and its shards can share a leader.
func PlanInitialPlacement(members []protocol.Member, dataShardCount int) []protocol.ShardPlacement {
	// This is the least number of sets that gives each store the same number of replicas.
	setCount := len(members)
	if setCount%DataReplicaCount == 0 {
		setCount /= DataReplicaCount
	}
	sets := completePlacements(members, make([]protocol.ShardPlacement, 1+setCount), 1)[1:]
	placements := make([]protocol.ShardPlacement, 1+dataShardCount)
	for index := range dataShardCount {
		placements[1+index].Stores = slices.Clone(sets[index%setCount].Stores)
	}
	return completePlacements(members, placements, protocol.SystemShard)
}

// completePlacements improves the placements from firstShard on until none changes, and returns them.
func completePlacements(members []protocol.Member, placements []protocol.ShardPlacement, firstShard protocol.ShardID) []protocol.ShardPlacement {
	var stores []*Store
	for index := range members {
		stores = append(stores, &Store{Member: &members[index], LeaderShare: 1})
	}
	l := New(stores, placements)
	for _, improve := range []func(protocol.ShardID) bool{l.RepairShard, l.BalanceReplicas, l.BalanceLeader} {
		for isChanged := true; isChanged; {
			isChanged = false
			for shard := firstShard; int(shard) < len(placements); shard++ {
				isChanged = improve(shard) || isChanged
			}
		}
	}
	for shard := firstShard; int(shard) < len(placements); shard++ {
		placements[shard] = l.GetPlacement(shard)
	}
	return placements
}
