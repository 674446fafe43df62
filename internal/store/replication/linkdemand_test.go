package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startReplicaSets returns nine stores. Shard i is on the stores from 3i to 3i+2.
func startReplicaSets(t *testing.T) *testCluster {
	c := newCluster(t, 1, 9, 3, 3)
	for shard := range c.view.Shards {
		c.view.Shards[shard] = newPlacement(c.stores[3*shard : 3*shard+3])
	}
	c.bootstrap()
	c.world.RunFor(5 * time.Second)
	return c
}

// listLinkedStores returns the indexes of the stores to which s has links.
func (s *testStore) listLinkedStores() (indexes []int) {
	for index, other := range s.cluster.stores {
		if p := s.node.peers.findPeer(other.id); p != nil && (p.control != nil || p.heartbeatLink != nil) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// requireMinimalLinks checks the links of [startReplicaSets] for several seconds.
func (c *testCluster) requireMinimalLinks() {
	c.t.Helper()
	for range 50 {
		require.Equal(c.t, []int{1, 2}, c.stores[0].listLinkedStores())
		require.Equal(c.t, []int{4, 5}, c.stores[3].listLinkedStores())
		require.Equal(c.t, []int{6, 7}, c.stores[8].listLinkedStores())
		for _, s := range c.stores {
			require.Empty(c.t, s.node.ListAbsentStores(), s.id)
		}
		c.world.RunFor(100 * time.Millisecond)
	}
}

func TestLinksFollowThePlacement(t *testing.T) {
	c := startReplicaSets(t)
	c.requireMinimalLinks()
	c.setPlacement(1, c.stores[3], c.stores[4], c.stores[8])
	c.waitUntilSettled()
	c.world.RunFor(5 * time.Second)
	assert.Equal(t, []int{4, 8}, c.stores[3].listLinkedStores())
	assert.Empty(t, c.stores[5].listLinkedStores())
	c.setPlacement(1, c.stores[3:6]...)
	c.waitUntilSettled()
	c.world.RunFor(5 * time.Second)
	c.requireMinimalLinks()
}

func TestAbsenceOfAnUnlinkedStoreEndsWithItsReturn(t *testing.T) {
	c := startReplicaSets(t)
	require.Error(t, c.stores[8].node.RequestStop(), "the peers have not agreed yet")
	c.world.RunFor(time.Second)
	c.stores[8].kill()
	c.world.RunFor(5 * time.Second)
	require.Len(t, c.stores[3].node.ListAbsentStores(), 1)
	c.stores[8].start()
	c.world.RunFor(5 * time.Second)
	c.requireMinimalLinks()
}

func TestOnlyAStopOfAllReplicaSetsIsAShutdown(t *testing.T) {
	c := startReplicaSets(t)
	// stopStores ends each process as soon as its stop is granted, and returns the number of those that still run.
	stopStores := func(stores []*testStore) int {
		for range 100 {
			for _, s := range stores {
				if s.isRunning() && s.node.RequestStop() == nil {
					c.world.RunFor(5 * time.Millisecond)
					s.kill()
				}
			}
			c.world.RunFor(20 * time.Millisecond)
		}
		return len(slices.DeleteFunc(slices.Clone(stores), func(s *testStore) bool { return !s.isRunning() }))
	}
	assert.Equal(t, 2, stopStores(c.stores[6:]))
	assert.Zero(t, stopStores(c.stores))
}

// The first store has no replica any more, and its image has two shards. The controllers' records are as old.
func TestOldSoleVoterIsFoundByStoresThatShareNoShard(t *testing.T) {
	c := newCluster(t, 1, 7, 2, 1)
	first := c.stores[0]
	c.view.Shards[1] = newPlacement(c.stores[:1])
	c.bootstrap()
	image, imageView := first.disk.clone(), *c.view
	imageView.Members = imageView.Members[:1]
	for shard := range protocol.ShardID(2) {
		c.setPlacement(shard, c.stores[1+3*shard:4+3*shard]...)
		c.waitUntilSettled()
	}
	c.world.RunFor(5 * time.Second)

	for _, s := range c.stores[1:] {
		s.isCutOffFromWitnesses = true
	}
	c.rollBackWitnesses()
	first.savedView, first.growthRecord = &imageView, nil
	first.restartWithDisk(image)
	require.False(t, c.world.RunUntil(5*time.Second, func() bool { return first.node.IsLeader(0) || first.node.IsLeader(1) }))
}

func TestOldSoleVoterOfAForcedRecoveryIsFoundByAddedStores(t *testing.T) {
	c := startReplicaSets(t)
	source := c.stores[3]
	c.stores[4].kill()
	c.stores[5].kill()
	require.NoError(t, source.node.ForceRecover(1))
	c.commitValues(1, 1)
	image, imageView := source.disk.clone(), *c.view
	imageView.Members = imageView.Members[:6]
	c.healAll()
	c.waitUntilSettled()
	c.setPlacement(1, c.stores[6:]...)
	c.waitUntilSettled()
	c.world.RunFor(5 * time.Second)

	for _, s := range c.stores {
		s.isCutOffFromWitnesses = s != source
	}
	c.rollBackWitnesses()
	source.savedView, source.growthRecord = &imageView, nil
	source.restartWithDisk(image)
	require.False(t, c.world.RunUntil(5*time.Second, func() bool { return source.node.IsLeader(1) }))
}
