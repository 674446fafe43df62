package controller

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	dataReplicaCount = 3
	// systemReplicaCount applies once there are that many stores.
	systemReplicaCount = 5
)

// storeCondition says what a layout may do with a store.
type storeCondition uint8

const (
	storeAvailable   storeCondition = iota // takes replicas
	storeUnavailable                       // keeps its replicas and takes no more
	storeRetired                           // loses its replicas
)

// layout decides where replicas and leaders belong. It knows nothing of time or Raft.
type layout struct {
	stores []*layoutStore
	shards []layoutShard
}

type layoutStore struct {
	*protocol.Member
	condition                 storeCondition
	replicaCount, leaderCount int
}

type layoutShard struct {
	stores []*layoutStore
	leader *layoutStore
}

func (s *layoutStore) isRetired() bool { return s.condition == storeRetired }

func (s *layoutStore) isAvailable() bool { return s.condition == storeAvailable }

func newLayout(stores []*layoutStore, placements []protocol.ShardPlacement) *layout {
	byID := make(map[protocol.NodeID]*layoutStore, len(stores))
	for _, store := range stores {
		byID[store.ID] = store
	}
	l := &layout{stores: stores, shards: make([]layoutShard, len(placements))}
	for index, placement := range placements {
		shard := &l.shards[index]
		for _, id := range placement.Stores {
			shard.addReplica(byID[id])
		}
		shard.setLeader(byID[placement.PreferredLeader])
	}
	return l
}

// planInitialPlacement places the system shard and dataShardCount data shards on members.
func planInitialPlacement(members []protocol.Member, dataShardCount int) []protocol.ShardPlacement {
	var stores []*layoutStore
	for index := range members {
		stores = append(stores, &layoutStore{Member: &members[index]})
	}
	placements := make([]protocol.ShardPlacement, 1+dataShardCount)
	l := newLayout(stores, placements)
	for _, improve := range []func(protocol.ShardID) bool{l.repairShard, l.balanceReplicas, l.balanceLeader} {
		for isChanged := true; isChanged; {
			isChanged = false
			for shard := range protocol.ShardID(len(placements)) {
				isChanged = improve(shard) || isChanged
			}
		}
	}
	for index := range placements {
		placements[index] = l.shards[index].getPlacement()
	}
	return placements
}

func (s *layoutShard) getPlacement() protocol.ShardPlacement {
	placement := protocol.ShardPlacement{PreferredLeader: s.leader.ID}
	for _, store := range s.stores {
		placement.Stores = append(placement.Stores, store.ID)
	}
	slices.Sort(placement.Stores)
	return placement
}

func (s *layoutShard) addReplica(store *layoutStore) {
	s.stores = append(s.stores, store)
	store.replicaCount++
}

func (s *layoutShard) removeReplica(store *layoutStore) {
	s.stores = s.listOtherStores(store)
	store.replicaCount--
	if s.leader == store {
		s.setLeader(s.findBestLeader())
	}
}

func (s *layoutShard) listOtherStores(store *layoutStore) []*layoutStore {
	return filterFunc(s.stores, func(other *layoutStore) bool { return other != store })
}

func (s *layoutShard) setLeader(store *layoutStore) {
	if s.leader != nil {
		s.leader.leaderCount--
	}
	if s.leader = store; store != nil {
		store.leaderCount++
	}
}

func (s *layoutShard) findBestLeader() *layoutStore {
	return slices.MinFunc(s.stores, func(a, b *layoutStore) int {
		return cmp.Or(cmp.Compare(a.condition, b.condition), cmp.Compare(a.leaderCount, b.leaderCount))
	})
}

// measureOverlap scores the failure domains that store shares with the other
// replicas. One shared machine outweighs any number of shared zones.
func measureOverlap(store *layoutStore, replicas []*layoutStore) (overlap int) {
	for _, other := range replicas {
		if other == store {
			continue
		}
		if store.Machine != "" && other.Machine == store.Machine {
			overlap += systemReplicaCount
		}
		if other.Zone == store.Zone {
			overlap++
		}
	}
	return overlap
}

// findBestTarget returns the available store that best complements the replicas
// that stay, or nil. A hash breaks ties, so that a store shares its shards with
// many others and its loss is repaired from all of them.
func (l *layout) findBestTarget(id protocol.ShardID, staying []*layoutStore) *layoutStore {
	var best *layoutStore
	var bestOverlap int
	offset := int(xxhash.Sum64(fmt.Append(nil, id, len(staying))) % uint64(len(l.stores)))
	for index := range l.stores {
		store := l.stores[(offset+index)%len(l.stores)]
		if !store.isAvailable() || slices.Contains(l.shards[id].stores, store) {
			continue
		}
		overlap := measureOverlap(store, staying)
		if best == nil || cmp.Or(cmp.Compare(overlap, bestOverlap), cmp.Compare(store.replicaCount, best.replicaCount)) < 0 {
			best, bestOverlap = store, overlap
		}
	}
	return best
}

// repairShard gives a shard its full number of replicas on stores that are not
// retired, and reports whether it changed. A retired replica stays until it has a
// replacement, because its store may return.
func (l *layout) repairShard(id protocol.ShardID) (isChanged bool) {
	shard, targetCount := &l.shards[id], dataReplicaCount
	if id == protocol.SystemShard && len(l.stores)-countFunc(l.stores, (*layoutStore).isRetired) >= systemReplicaCount {
		targetCount = systemReplicaCount
	}
	for len(shard.stores)-countFunc(shard.stores, (*layoutStore).isRetired) < targetCount {
		target := l.findBestTarget(id, slices.DeleteFunc(slices.Clone(shard.stores), (*layoutStore).isRetired))
		if target == nil {
			break
		}
		shard.addReplica(target)
		isChanged = true
	}
	for len(shard.stores) > targetCount {
		shard.removeReplica(slices.MaxFunc(shard.stores, func(a, b *layoutStore) int {
			return cmp.Or(cmp.Compare(a.condition, b.condition), cmp.Compare(measureOverlap(a, shard.stores), measureOverlap(b, shard.stores)))
		}))
		isChanged = true
	}
	return isChanged
}

// balanceReplicas moves at most one replica of a shard, to separate failure
// domains or else to even out replica counts, and reports whether it did.
func (l *layout) balanceReplicas(id protocol.ShardID) bool {
	shard := &l.shards[id]
	if countFunc(shard.stores, (*layoutStore).isAvailable) < len(shard.stores) {
		return false
	}
	var bestSource, bestTarget *layoutStore
	bestOverlapGain, bestCountGain := 0, 1
	for _, source := range shard.stores {
		staying := shard.listOtherStores(source)
		target := l.findBestTarget(id, staying)
		if target == nil {
			return false
		}
		overlapGain := measureOverlap(source, staying) - measureOverlap(target, staying)
		countGain := source.replicaCount - target.replicaCount
		if cmp.Or(cmp.Compare(overlapGain, bestOverlapGain), cmp.Compare(countGain, bestCountGain)) > 0 {
			bestSource, bestTarget, bestOverlapGain, bestCountGain = source, target, overlapGain, countGain
		}
	}
	if bestSource != nil {
		shard.addReplica(bestTarget)
		shard.removeReplica(bestSource)
	}
	return bestSource != nil
}

// balanceLeader prefers a replica that leads clearly fewer shards, and reports whether it found one.
func (l *layout) balanceLeader(id protocol.ShardID) bool {
	shard := &l.shards[id]
	best := shard.findBestLeader()
	if shard.leader != nil && (!best.isAvailable() || best.leaderCount+1 >= shard.leader.leaderCount) {
		return false
	}
	shard.setLeader(best)
	return true
}
