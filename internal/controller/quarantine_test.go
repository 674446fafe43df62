package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestStatusSaysWhetherDamagedFilesMayBeDeleted(t *testing.T) {
	for name, test := range map[string]struct {
		edit           func(shard *admin.ShardStatus, follower *peer)
		expectedAdvice string
	}{
		"two intact replicas": {func(*admin.ShardStatus, *peer) {}, "is safe now"},
		"no leader":           {func(shard *admin.ShardStatus, _ *peer) { *shard = admin.ShardStatus{} }, "do not delete"},
		"lagging follower":    {func(shard *admin.ShardStatus, follower *peer) { shard.Lagging = []protocol.NodeID{follower.ID} }, "do not delete"},
		"corrupt follower":    {func(_ *admin.ShardStatus, follower *peer) { follower.hasCorruptState = true }, "do not delete"},
	} {
		t.Run(name, func(t *testing.T) {
			var cluster clusterState
			damaged := addReplicaStore(&cluster, "damaged", protocol.ReplicaDamaged, 10)
			(&session{peer: damaged}).recordReport(&protocol.Report{QuarantinedPaths: []string{"/data/room-state.corrupt-1"}})
			addReplicaStore(&cluster, "leader", protocol.ReplicaLeader, 10)
			shard := admin.ShardStatus{Leader: "leader", Voters: []protocol.NodeID{"damaged", "follower", "leader"}}
			test.edit(&shard, addReplicaStore(&cluster, "follower", protocol.ReplicaFollower, 10))
			problems := cluster.listQuarantineProblems([]admin.ShardStatus{shard})
			require.Len(t, problems, 1)
			require.Contains(t, problems[0], "/data/room-state.corrupt-1")
			require.Contains(t, problems[0], test.expectedAdvice)
		})
	}
}
