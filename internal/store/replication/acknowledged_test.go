package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (c *testCluster) getLastCommits() *protocol.AcknowledgedCommits {
	return &protocol.AcknowledgedCommits{Entries: []protocol.CommittedEntry{c.findLeader(0).node.GetLastCommit(0)}}
}

func (c *testCluster) checkpointStores() {
	for _, s := range c.stores {
		s.node.RequestCheckpoint()
	}
	c.world.RunFor(time.Second)
}

func TestAcknowledgedCommitStopsNoReplicaThatMerelyLags(t *testing.T) {
	cluster, _, _, _ := startTripleWithTokens(t)
	cluster.commitValues(0, 1)
	earliest, deposed := cluster.getLastCommits(), cluster.findLeader(0)
	cluster.switchIsolation(deposed)
	cluster.world.RunFor(2 * time.Second)
	cluster.commitValues(0, 3)
	latest := cluster.getLastCommits()
	cluster.checkpointStores()
	for _, s := range cluster.stores {
		s.node.AddAcknowledgedCommits(latest)
		s.node.AddAcknowledgedCommits(earliest)
	}
	cluster.healAll()
	cluster.waitUntilSettled()
	for _, s := range cluster.stores {
		require.NoError(t, s.node.groups[0].damage)
	}
}

func TestAcknowledgedCommitOfALaterTermOnlyDeposesALeader(t *testing.T) {
	cluster, _, _, _ := startTripleWithTokens(t)
	cluster.commitValues(0, 1)
	leader, commits := cluster.findLeader(0), cluster.getLastCommits()
	cluster.switchIsolation(leader)
	commits.Entries[0].Term++
	commits.Entries[0].Index += 2
	leader.node.AddAcknowledgedCommits(commits)
	require.False(t, leader.node.IsLeader(0))
	require.NoError(t, leader.node.groups[0].damage)
}

// pauseLeaderBeforeApply returns a paused leader whose last entry its successor has committed, and the commit that this reports to clients.
func pauseLeaderBeforeApply(t *testing.T) (cluster *testCluster, stale *testStore, commits *protocol.AcknowledgedCommits) {
	cluster, stale, b, c := startTripleWithTokens(t)
	cluster.blockRoute(b, stale)
	cluster.blockRoute(c, stale)
	require.NoError(t, stale.propose(0).err)
	cluster.world.RunFor(100 * time.Millisecond)
	stale.process.Pause()
	cluster.waitUntil(2*time.Second, "another store leads", func() bool { return cluster.findLeader(0) != nil })
	cluster.world.RunFor(2 * time.Second)
	commits = cluster.getLastCommits()
	require.Equal(t, stale.node.GetTerm(0), commits.Entries[0].Term)
	return cluster, stale, commits
}

func TestLeaderStepsDownIfItsSuccessorHasCommittedItsLastEntry(t *testing.T) {
	cluster, stale, commits := pauseLeaderBeforeApply(t)
	stale.process.Resume()
	stale.node.AddAcknowledgedCommits(commits)
	require.NoError(t, stale.node.groups[0].damage)
	require.False(t, stale.node.IsLeader(0))
	cluster.healAll()
	cluster.waitUntilSettled()
}

// resumeFromOldDisks returns a shard that has overwritten the index of a lost commit before it learns of that.
func resumeFromOldDisks(t *testing.T) (cluster *testCluster, lostCommits *protocol.AcknowledgedCommits) {
	cluster, a, b, c := startTripleWithTokens(t)
	imageA, imageB, keptCount := a.disk.clone(), b.disk.clone(), len(cluster.history[0])
	c.kill()
	cluster.commitValues(0, 1)
	lostCommits = cluster.getLastCommits()
	a.kill()
	b.kill()
	a.disk, b.disk, cluster.history[0] = imageA, imageB, cluster.history[0][:keptCount]
	cluster.rollBackWitnesses()
	cluster.cycleAllPower()
	cluster.waitUntilSettled()
	cluster.commitValues(0, 3)
	return cluster, lostCommits
}

func TestLeaderWithAnotherEntryAtAnAcknowledgedIndexStopsItsShard(t *testing.T) {
	cluster, lostCommits := resumeFromOldDisks(t)
	cluster.findLeader(0).node.AddAcknowledgedCommits(lostCommits)
	cluster.requireUnavailable(0)
	for _, s := range cluster.stores {
		require.True(t, s.node.groups[0].isDiverged())
	}
}

func TestLeaderThatHasCompactedAnAcknowledgedIndexStopsItsShard(t *testing.T) {
	cluster, lostCommits := resumeFromOldDisks(t)
	cluster.checkpointStores()
	cluster.findLeader(0).node.AddAcknowledgedCommits(lostCommits)
	cluster.requireUnavailable(0)
}

func TestLeaderThatHasRestartedSinceAnAcknowledgedIndexStopsItsShard(t *testing.T) {
	cluster, lostCommits := resumeFromOldDisks(t)
	cluster.checkpointStores()
	cluster.cycleAllPower()
	cluster.waitUntilSettled()
	cluster.findLeader(0).node.AddAcknowledgedCommits(lostCommits)
	require.True(t, cluster.findLeader(0) == nil, "the second history still serves")
}

func TestNextLeaderDecidesAboutAnAcknowledgedEntryBeyondTheLog(t *testing.T) {
	cluster, _, _, _ := startTripleWithTokens(t)
	commits := cluster.getLastCommits()
	commits.Entries[0].Index += 10
	for _, s := range cluster.stores {
		s.node.AddAcknowledgedCommits(commits)
	}
	cluster.requireWait(cluster.stores[0], errDiverged.Error())
}
