package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startReplicaBehindUncommittedTail reboots restarted, which recovers against entries that only oldLeader has.
// It returns before the next election.
func startReplicaBehindUncommittedTail(t *testing.T) (cluster *testCluster, oldLeader, restarted *testStore) {
	cluster, oldLeader, _, restarted = startTripleWithTokens(t)
	cluster.commitValues(0, 3)
	restarted.powerOff()
	cluster.isolate(oldLeader)
	require.NoError(t, oldLeader.propose(0).err)
	cluster.world.RunFor(2 * time.Second)
	cluster.world.Network.ResetConnections(matchAllConnections)
	cluster.world.Network.Heal()
	cluster.blockRoute(oldLeader, cluster.stores[1])
	restarted.start()
	g := restarted.node.groups[0]
	require.True(t, cluster.world.RunUntil(time.Second, func() bool { return g.recovery.isComplete }))
	require.False(t, g.isLogVerified())
	return cluster, oldLeader, restarted
}

// An old disk of restarted would look the same, and the entries would then be committed.
func TestReplicaThatRecoveredAgainstALostTailWaitsForAConfirmation(t *testing.T) {
	for expectedReason, loseTail := range map[string]func(*testStore){
		"no data on [store-0]":     func(s *testStore) { s.restartWithDisk(newTestDisk()) },
		"no answer from [store-0]": (*testStore).powerOff,
	} {
		t.Run(expectedReason, func(t *testing.T) {
			cluster, oldLeader, restarted := startReplicaBehindUncommittedTail(t)
			loseTail(oldLeader)
			cluster.requireWait(restarted, expectedReason)
			require.Contains(t, restarted.getStatus(0).WaitReason, "roomd confirm-disks")
			require.Equal(t, protocol.ReplicaRecovering, restarted.getStatus(0).State, "the controller confirms only such replicas")

			restarted.node.ConfirmDisk()
			cluster.commitValues(0, 3)
			cluster.healAll()
			cluster.waitUntilSettled()
		})
	}
}

func TestConfirmationDoesNotOverruleTheCommitsOfASilentPeer(t *testing.T) {
	cluster, leader, lagging, restarted := startTripleWithTokens(t)
	oldDisk := restarted.disk.clone()
	cluster.blockRoute(leader, lagging)
	cluster.setWitnessesUnresponsive(true) // Only the leader's report shows the commits.
	cluster.commitValues(0, 3)
	restarted.restartWithDisk(oldDisk)
	g := restarted.node.groups[0]
	require.True(t, cluster.world.RunUntil(5*time.Second, func() bool { return g.recovery.isComplete }))
	leader.powerOff()

	cluster.confirmDisks()
	cluster.requireWait(restarted, "no answer from [store-0]")
	require.NotContains(t, restarted.getStatus(0).WaitReason, "confirm-disks")
	cluster.setWitnessesUnresponsive(false)
	cluster.healAll()
	cluster.waitUntilSettled()
}
