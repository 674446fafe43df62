package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// stopWithUnprovenDivergence ends the process after the last record that release 0.6.0 writes for [errDiverged].
func (s *testStore) stopWithUnprovenDivergence() {
	g := s.node.groups[0]
	s.process.Resume()
	s.node.continuity.DiscardEvidence(0)
	g.stopRaft(phaseInstalling) // Unlike phaseDamaged, it sends no report.
	s.node.disk.wal.Append(&record{
		kind: recordDamaged, replica: g.id, hardState: g.hardState, previous: g.log.getEnd(), recordFindings: recordFindings{isDiverged: true},
	})
	s.cluster.world.RunFor(10 * time.Millisecond)
	s.kill()
}

func TestUnprovenDivergenceEndsWithAConfirmationAndLosesNothing(t *testing.T) {
	cluster, stale, commits := pauseLeaderBeforeApply(t)
	cluster.commitValues(0, 3)
	for _, s := range cluster.stores {
		s.stopWithUnprovenDivergence()
	}
	cluster.healAll()
	cluster.checkpointStores()
	cluster.requireWaitAcrossRestarts("release 0.6.0 stopped the replica", cluster.stores...)
	for _, s := range cluster.stores {
		s.node.AddAcknowledgedCommits(commits)
	}
	cluster.confirmDisks()
	cluster.waitUntilSettled()
	require.Zero(t, stale.node.groups[0].getOwnGeneration())
	cluster.requireUnattendedColdStart()
}

func TestUnprovenDivergenceOfOneReplicaNeedsNoOperator(t *testing.T) {
	cluster, stale, _ := pauseLeaderBeforeApply(t)
	stale.stopWithUnprovenDivergence()
	report := stale.node.buildReport(protocol.ReplicaQuery{})
	report.IsDamaged, report.IsDiverged = true, true
	for _, s := range cloneWithout(cluster.stores, stale) {
		s.node.onReport(s.node.peers.findPeer(stale.id), report)
	}
	cluster.commitValues(0, 3)
	cluster.healAll()
	cluster.waitUntilSettled()
}

func TestConfirmationDoesNotOverruleADivergenceThatIsProvenAgain(t *testing.T) {
	cluster, lostCommits := resumeFromOldDisks(t)
	for _, s := range cluster.stores {
		s.stopWithUnprovenDivergence()
		s.start()
		s.node.AddAcknowledgedCommits(lostCommits)
	}
	cluster.confirmDisks()
	cluster.requireWaitAcrossRestarts(errDiverged.Error(), cluster.stores...)
	cluster.confirmDisks()
	cluster.requireUnavailable(0)
}

// Disks that are slow or full lose nothing, so they are no reason for a durable verdict either.
func TestRandomFaultsDamageNoReplicaWithAnIntactDisk(t *testing.T) {
	runQuarterOfSeeds(t, func(c *testCluster) {
		c.runFaultRounds(func(r *faultRound) {
			r.diskFault = diskIntact
			r.injectFault()
			for shard := range protocol.ShardID(len(c.view.Shards)) {
				c.relayLastCommit(shard)
			}
			for _, s := range c.stores {
				for _, g := range s.node.sortedGroups {
					require.NoError(c.t, g.damage, "%s, shard %d", s.id, g.shard)
				}
			}
		})
	})
}

// relayLastCommit acts like a host that reaches every store before any peer does.
func (c *testCluster) relayLastCommit(shard protocol.ShardID) {
	leader := c.findLeader(shard)
	if leader == nil {
		return
	}
	var commits protocol.AcknowledgedCommits
	commits.RaiseEntry(shard, leader.node.GetLastCommit(shard))
	for _, s := range c.stores {
		if node := s.node; !s.process.IsDead() {
			s.process.Post(func() { node.AddAcknowledgedCommits(&commits) })
		}
	}
}

// The state machine would otherwise keep those entries in memory, and request checkpoints without end.
func TestCheckpointStoresWhatADivergedReplicaHasApplied(t *testing.T) {
	cluster, lostCommits := resumeFromOldDisks(t)
	leader := cluster.findLeader(0)
	leader.node.AddAcknowledgedCommits(lostCommits)
	cluster.checkpointStores()
	require.Equal(t, cluster.history[0], leader.disk.shards[0].values)
	cluster.requireWaitAcrossRestarts(errDiverged.Error(), cluster.stores...)
}
