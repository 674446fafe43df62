package shardlayout

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// Shards with the same stores form a replica set. If one store leads all of them, their commits share packets and
// syncs, and the third store rarely wakes. That store's loop then does the work of three, so it depends on the load.
//
// Concentration lowers the sum of the loads. It begins only while one store could carry that whole sum
// below minSpreadLoad, so it cannot cause its own reversal. See journal/cheaper-commits.md.
const (
	// maxConcentrationLoad is the highest sum of [Store.LoadPermille] at which a replica set moves to one leader.
	maxConcentrationLoad = 500
	// minSpreadLoad is the [Store.LoadPermille] of any store at which a replica set spreads its leaderships.
	minSpreadLoad = 600
)

// BalanceLeader moves the leadership of a shard toward the ideal of its replica set, and reports whether it did.
func (l *Layout) BalanceLeader(id protocol.ShardID) bool {
	shard := &l.shards[id]
	totalLoad := 0
	for _, store := range shard.stores {
		if !store.allowsConcentration() {
			return l.spreadLeader(shard)
		}
		totalLoad += store.LoadPermille
	}
	replicaSet := slicesx.Filter(l.shards, shard.hasSameStores)
	switch previous := shard.leader; {
	case len(replicaSet) > 1 && totalLoad <= maxConcentrationLoad:
		shard.setLeader(l.chooseSetLeader(replicaSet))
		return shard.leader != previous
	case len(replicaSet) > 1 && previous.leaderCount <= len(replicaSet):
		return false
	}
	return l.spreadLeader(shard)
}

// allowsConcentration is false for a store whose load is unknown, high or about to rise, or that has or recently had a fault.
func (s *Store) allowsConcentration() bool {
	hasLowLoad := s.LoadPermille > 0 && s.LoadPermille < minSpreadLoad && !s.ExpectsLoad
	return s.isAvailable() && !s.IsDegraded && s.LeaderShare >= 1 && hasLowLoad
}

func (s *shardState) hasSameStores(other shardState) bool {
	return len(s.stores) == len(other.stores) &&
		!slices.ContainsFunc(s.stores, func(store *Store) bool { return !slices.Contains(other.stores, store) })
}

// spreadLeader prefers a replica that leads clearly fewer shards, and reports whether it found one.
func (l *Layout) spreadLeader(shard *shardState) bool {
	best, leader := shard.findBestLeader(), shard.leader
	if leader == nil {
		shard.setLeader(best)
		return true
	}
	canRelieve := func(store *Store) bool {
		return store.isAvailable() && !store.IsDegraded && store.leaderCount+1 < leader.leaderCount
	}
	if best.getLeaderRank() == 0 && canRelieve(best) {
		shard.setLeader(best)
	} else if index := slices.IndexFunc(shard.stores, canRelieve); index >= 0 && l.isOverburdened(leader) {
		shard.setLeader(shard.stores[index])
	}
	return shard.leader != leader
}

// isOverburdened reports whether store leads clearly more than 1.5 times the mean, which is half of a replica set.
//
// Suppose that a zone is cut off while another store of the set is degraded. The third store then leads three times the
// mean. When the zone heals, all rejoins wait for that store, so the zone's store must relieve it at once.
func (l *Layout) isOverburdened(store *Store) bool {
	return 2*(store.leaderCount-1)*len(l.stores) >= 3*len(l.shards)
}

// chooseSetLeader returns the store that should lead all shards of replicaSet. It spreads the sets over stores, and
// then over zones, so that the loss of a zone starts no more elections than with leaders that are spread.
func (l *Layout) chooseSetLeader(replicaSet []shardState) *Store {
	countOutsideSet := func(store *Store) int {
		return store.leaderCount - slicesx.Count(replicaSet, func(shard shardState) bool { return shard.leader == store })
	}
	countInZone := func(store *Store) (count int) {
		for _, other := range l.stores {
			if other.Zone == store.Zone {
				count += countOutsideSet(other)
			}
		}
		return count
	}
	return slices.MinFunc(replicaSet[0].stores, func(a, b *Store) int {
		return cmp.Or(
			cmp.Compare(countOutsideSet(a), countOutsideSet(b)),
			cmp.Compare(countInZone(a), countInZone(b)),
			cmp.Compare(a.ID, b.ID),
		)
	})
}
