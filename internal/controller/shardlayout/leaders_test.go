package shardlayout

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

type testFleet struct {
	t          *testing.T
	members    []protocol.Member
	placements []protocol.ShardPlacement
}

func newTestFleet(t *testing.T, storeCount, zoneCount, dataShardCount int) *testFleet {
	f := &testFleet{t: t}
	for index := range storeCount {
		f.members = append(f.members, protocol.Member{ID: protocol.NodeID(fmt.Sprintf("store-%02d", index)), Zone: fmt.Sprint(index % zoneCount)})
	}
	f.placements = PlanInitialPlacement(f.members, dataShardCount)
	return f
}

// balanceLeaders moves four leaderships per step, as a controller does, until none moves. It returns the number of moves.
// configure gets each store, with the number of shards that it leads.
func (f *testFleet) balanceLeaders(configure func(store *Store, leaderCount int)) (moveCount int) {
	for previousCount := -1; moveCount != previousCount; {
		require.Less(f.t, moveCount, 3*len(f.placements), "the leaderships do not converge")
		previousCount = moveCount
		var stores []*Store
		for index, member := range f.members {
			stores = append(stores, &Store{Member: &f.members[index], LeaderShare: 1})
			configure(stores[index], f.countLeaderships()[member.ID])
		}
		l := New(stores, f.placements)
		for id := range protocol.ShardID(len(f.placements)) {
			if moveCount < previousCount+4 && l.BalanceLeader(id) {
				f.placements[id] = l.GetPlacement(id)
				moveCount++
			}
		}
	}
	return moveCount
}

func (f *testFleet) countLeaderships() map[protocol.NodeID]int {
	counts := map[protocol.NodeID]int{}
	for _, placement := range f.placements {
		counts[placement.PreferredLeader]++
	}
	return counts
}

func (f *testFleet) getMaxLeaderCount() int {
	return slices.Max(slices.Collect(maps.Values(f.countLeaderships())))
}

func setLoad(permille int) func(*Store, int) {
	return func(store *Store, _ int) { store.LoadPermille = permille }
}

func TestLeadershipsFollowTheLoad(t *testing.T) {
	f := newTestFleet(t, 3, 3, 29)
	// setShardLoad gives a leader permille for each of its shards.
	setShardLoad := func(permille int) func(*Store, int) {
		return func(store *Store, leaderCount int) { store.LoadPermille = 10 + permille*leaderCount }
	}
	assert.Zero(t, f.balanceLeaders(setLoad(0)), "the load is unknown")
	assert.Zero(t, f.balanceLeaders(setShardLoad(18)), "one store would have little headroom")
	assert.Equal(t, 20, f.balanceLeaders(setShardLoad(15)))
	assert.Equal(t, 30, f.getMaxLeaderCount())
	assert.Zero(t, f.balanceLeaders(setShardLoad(18)))

	f.balanceLeaders(setShardLoad(30))
	assert.Less(t, 10+30*f.getMaxLeaderCount(), minSpreadLoad)
	f.balanceLeaders(setShardLoad(90))
	assert.Equal(t, 10, f.getMaxLeaderCount())
}

func TestFaultSpreadsTheLeaderships(t *testing.T) {
	f := newTestFleet(t, 3, 3, 29)
	f.balanceLeaders(setLoad(10))
	f.balanceLeaders(func(store *Store, _ int) {
		store.LoadPermille, store.IsDegraded = 10, store.ID == "store-02"
	})
	assert.Equal(t, map[protocol.NodeID]int{"store-00": 15, "store-01": 15}, f.countLeaderships())
}

func TestConcentratedLeadersAreSpreadOverStoresAndZones(t *testing.T) {
	for _, test := range []struct{ storeCount, shardCount int }{{4, 16}, {5, 16}, {6, 16}, {9, 72}, {10, 64}, {36, 144}, {50, 256}, {51, 16}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			f := newTestFleet(t, test.storeCount, 3, test.shardCount)
			f.balanceLeaders(setLoad(10))
			assert.LessOrEqual(t, f.getMaxLeaderCount(), 3*(test.shardCount+1)/test.storeCount+1)
			if test.storeCount%9 != 0 {
				return
			}
			assert.Len(t, f.countLeaderships(), test.storeCount/3+1, "one store leads each set, and one the system shard")
			zoneCounts := map[string]int{}
			for _, member := range f.members {
				zoneCounts[member.Zone] += f.countLeaderships()[member.ID]
			}
			for zone, count := range zoneCounts {
				assert.InDelta(t, test.shardCount/3, count, 1, zone)
			}
		})
	}
}

func TestLoadMeterIgnoresOneSpike(t *testing.T) {
	var meter LoadMeter
	assert.Zero(t, meter.AddSample("a", 0, 5000))
	assert.Equal(t, 200, meter.AddSample("a", 200, 0))
	assert.Equal(t, 400, meter.AddSample("a", 1000, 0))
	assert.Equal(t, 400, meter.AddSample("a", 0, 0), "a restarted store has not reported yet")
	assert.Equal(t, 700, meter.AddSample("b", 10, 70<<10))
}

func TestReturningStoreRelievesTheOnlyOtherLeaderOfItsReplicaSet(t *testing.T) {
	f := newTestFleet(t, 9, 3, 36)
	f.balanceLeaders(setLoad(10))
	replicaSet := f.placements[1]
	others := slices.DeleteFunc(slices.Clone(replicaSet.Stores), func(id protocol.NodeID) bool { return id == replicaSet.PreferredLeader })
	f.balanceLeaders(func(store *Store, _ int) {
		store.LoadPermille, store.IsDegraded = 10, store.ID == others[0]
		if store.ID == others[1] {
			store.LeaderShare = 0
		}
	})
	counts := f.countLeaderships()
	assert.LessOrEqual(t, counts[replicaSet.PreferredLeader], 7)
	assert.Zero(t, counts[others[0]])
}
