package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A leader takes up to a second to report that a follower has discarded its replica.
func TestShardIsNotHealthyWhileAVoterReportsThatItCannotVote(t *testing.T) {
	for state, expectedState := range map[protocol.ReplicaState]admin.ShardState{
		protocol.ReplicaFollower:   admin.ShardHealthy,
		protocol.ReplicaDamaged:    admin.ShardDegraded,
		protocol.ReplicaRecovering: admin.ShardDegraded,
		protocol.ReplicaDiverged:   admin.ShardDegraded,
		protocol.ReplicaLearner:    admin.ShardDegraded,
	} {
		voters := []protocol.NodeID{"a", "b", "c"}
		cluster := clusterState{view: membership.NewView(&protocol.View{Shards: []protocol.ShardPlacement{{Stores: voters}}})}
		leader := &addReplicaStore(&cluster, "a", protocol.ReplicaLeader, 10).store.Replicas[0]
		leader.Voters, leader.CurrentVoters = voters, voters
		addReplicaStore(&cluster, "b", protocol.ReplicaFollower, 10)
		addReplicaStore(&cluster, "c", state, 10)

		shards := cluster.describeShards()
		require.Equal(t, expectedState, shards[0].State, "replica state %v", state)
		require.Equal(t, expectedState == admin.ShardHealthy, len(listShardProblems(shards)) == 0, "replica state %v", state)
	}
}
