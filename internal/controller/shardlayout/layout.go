// Package shardlayout decides where the replicas and leaders of shards belong. It knows nothing of time or Raft.
package shardlayout

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// DataReplicaCount is the number of replicas of a data shard.
	DataReplicaCount = 3
	// systemReplicaCount applies once there are that many stores.
	systemReplicaCount = 5
)

// Condition says what a layout may do with a store.
type Condition uint8

// The conditions.
const (
	Available   Condition = iota // takes replicas
	Full                         // gives replicas to the stores that have fewer, and takes none
	Unavailable                  // keeps its replicas and takes no more
	Retired                      // loses its replicas
)

// Layout is a placement of all shards, which its methods improve one shard at a time.
type Layout struct {
	stores []*Store
	byID   map[protocol.NodeID]*Store
	shards []shardState
}

// Store is a member that can hold replicas.
type Store struct {
	*protocol.Member
	Condition Condition
	// IsDegraded says that the store leads only the shards that no other store can.
	IsDegraded bool
	// LeaderShare, if below 1, is the share of the mean number of leaderships above which the store
	// gains none, except from a store that [Layout.isOverburdened].
	LeaderShare float64
	// LoadPermille is the use of the store's scarcest resource, from a [LoadMeter]. It is zero if that is unknown.
	LoadPermille int
	// ExpectsLoad says that LoadPermille is about to rise.
	ExpectsLoad bool

	replicaCount, leaderCount, leaderLimit int
}

type shardState struct {
	stores []*Store
	leader *Store
}

func (s *Store) isRetired() bool { return s.Condition == Retired }

func (s *Store) isAvailable() bool { return s.Condition == Available }

func (s *Store) isFull() bool { return s.Condition == Full }

// getLeaderRank is 0 if the store may gain a leadership, 1 if it is at its limit, and 2 if it is degraded.
func (s *Store) getLeaderRank() int {
	switch {
	case s.IsDegraded:
		return 2
	case s.leaderCount >= s.leaderLimit:
		return 1
	}
	return 0
}

// New returns the layout of placements on stores, which it modifies.
func New(stores []*Store, placements []protocol.ShardPlacement) *Layout {
	byID := make(map[protocol.NodeID]*Store, len(stores))
	for _, store := range stores {
		byID[store.ID] = store
		store.leaderLimit = math.MaxInt
		if store.LeaderShare < 1 {
			store.leaderLimit = int(store.LeaderShare * float64(len(placements)) / float64(len(stores)))
		}
	}
	l := &Layout{stores: stores, byID: byID, shards: make([]shardState, len(placements))}
	for index, placement := range placements {
		shard := &l.shards[index]
		for _, id := range placement.Stores {
			shard.addReplica(byID[id])
		}
		shard.setLeader(byID[placement.PreferredLeader])
	}
	return l
}

// GetPlacement returns the current placement of a shard.
func (l *Layout) GetPlacement(id protocol.ShardID) protocol.ShardPlacement {
	s := &l.shards[id]
	placement := protocol.ShardPlacement{PreferredLeader: s.leader.ID}
	for _, store := range s.stores {
		placement.Stores = append(placement.Stores, store.ID)
	}
	slices.Sort(placement.Stores)
	return placement
}

func (s *shardState) addReplica(store *Store) {
	s.stores = append(s.stores, store)
	store.replicaCount++
}

func (s *shardState) removeReplica(store *Store) {
	s.stores = s.listOtherStores(store)
	store.replicaCount--
	if s.leader == store {
		s.setLeader(s.findBestLeader())
	}
}

func (s *shardState) listOtherStores(store *Store) []*Store {
	return slicesx.Filter(s.stores, func(other *Store) bool { return other != store })
}

func (s *shardState) setLeader(store *Store) {
	if s.leader != nil {
		s.leader.leaderCount--
	}
	s.leader = store
	if store != nil {
		store.leaderCount++
	}
}

func (s *shardState) findBestLeader() *Store {
	return slices.MinFunc(s.stores, func(a, b *Store) int {
		return cmp.Or(cmp.Compare(a.Condition, b.Condition), cmp.Compare(a.getLeaderRank(), b.getLeaderRank()), cmp.Compare(a.leaderCount, b.leaderCount))
	})
}

// measureOverlap scores the failure domains that store shares with the other
// replicas. One shared machine outweighs any number of shared zones.
func measureOverlap(store *Store, replicas []*Store) (overlap int) {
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
func (l *Layout) findBestTarget(id protocol.ShardID, staying []*Store) *Store {
	var best *Store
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

// RepairShard gives a shard its full number of replicas on stores that are not
// retired, and reports whether it changed. A retired replica stays until it has a
// replacement, because its store may return.
func (l *Layout) RepairShard(id protocol.ShardID) (isChanged bool) {
	shard, targetCount := &l.shards[id], DataReplicaCount
	if id == protocol.SystemShard && len(l.stores)-slicesx.Count(l.stores, (*Store).isRetired) >= systemReplicaCount {
		targetCount = systemReplicaCount
	}
	for len(shard.stores)-slicesx.Count(shard.stores, (*Store).isRetired) < targetCount {
		target := l.findBestTarget(id, slices.DeleteFunc(slices.Clone(shard.stores), (*Store).isRetired))
		if target == nil {
			break
		}
		shard.addReplica(target)
		isChanged = true
	}
	for len(shard.stores) > targetCount {
		shard.removeReplica(slices.MaxFunc(shard.stores, func(a, b *Store) int {
			return cmp.Or(cmp.Compare(a.Condition, b.Condition), cmp.Compare(measureOverlap(a, shard.stores), measureOverlap(b, shard.stores)))
		}))
		isChanged = true
	}
	return isChanged
}

// AbandonMove takes a shard away from a full store that has not become one of its voters, and reports whether
// it did. The replica stays on the voter that it was leaving, or goes to another store if that voter is retired.
func (l *Layout) AbandonMove(id protocol.ShardID, voters []protocol.NodeID) bool {
	shard := &l.shards[id]
	index := slices.IndexFunc(shard.stores, func(s *Store) bool { return s.isFull() && !slices.Contains(voters, s.ID) })
	if index < 0 {
		return false
	}
	full := shard.stores[index]
	target := l.findBestTarget(id, shard.listOtherStores(full))
	for _, voter := range voters {
		if source := l.byID[voter]; source != nil && !source.isRetired() && !slices.Contains(shard.stores, source) {
			target = source
		}
	}
	if target != nil {
		shard.addReplica(target)
		shard.removeReplica(full)
	}
	return target != nil
}

// BalanceReplicas moves at most one replica of a shard, to separate failure
// domains or else to even out replica counts, and reports whether it did.
func (l *Layout) BalanceReplicas(id protocol.ShardID) bool {
	return l.moveBestReplica(id, l.shards[id].stores)
}

// MoveFullReplica is like [Layout.BalanceReplicas], but moves only the replica on source, and only if that store is full.
// It suits a shard in which that replica lags, because the other replicas keep the quorum.
func (l *Layout) MoveFullReplica(id protocol.ShardID, source protocol.NodeID) bool {
	return l.moveBestReplica(id, slicesx.Filter(l.shards[id].stores, func(s *Store) bool { return s.ID == source && s.isFull() }))
}

func (l *Layout) moveBestReplica(id protocol.ShardID, sources []*Store) bool {
	shard := &l.shards[id]
	if slices.ContainsFunc(shard.stores, func(s *Store) bool { return s.Condition >= Unavailable }) {
		return false
	}
	var bestSource, bestTarget *Store
	bestOverlapGain, bestCountGain := 0, 1
	for _, source := range sources {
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

// ReplaceDegradedLeader prefers another replica to a degraded one, and reports whether it found one.
// If all available replicas are degraded, it spreads their leaderships.
func (l *Layout) ReplaceDegradedLeader(id protocol.ShardID) bool {
	shard := &l.shards[id]
	best := shard.findBestLeader()
	if !shard.leader.IsDegraded || !best.isAvailable() || best.IsDegraded && best.leaderCount+1 >= shard.leader.leaderCount {
		return false
	}
	shard.setLeader(best)
	return true
}
