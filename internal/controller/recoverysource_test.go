package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func addReplicaStore(cluster *clusterState, id protocol.NodeID, state protocol.ReplicaState, lastIndex uint64) *peer {
	p := &peer{Member: protocol.Member{ID: id, Role: protocol.RoleStore}, session: &session{}, readableFormat: protocol.LatestFormat}
	p.RecordHeartbeat(0)
	p.store.Replicas = []protocol.ReplicaStatus{{State: state, LastTerm: min(lastIndex, 1), LastIndex: lastIndex}}
	cluster.directory.stores = append(cluster.directory.stores, p)
	return p
}

func TestForcedRecoveryChoosesNoDamagedReplicaBesideAnIntactOne(t *testing.T) {
	for name, test := range map[string]struct {
		generation, damagedIndex uint64
		// expectedStore is empty if the operator must choose.
		expectedStore protocol.NodeID
	}{
		"later generation": {generation: 7, damagedIndex: 5},
		"longer log":       {damagedIndex: 11},
		"equal log":        {damagedIndex: 10, expectedStore: "intact"},
		"shorter log":      {damagedIndex: 9, expectedStore: "intact"},
	} {
		t.Run(name, func(t *testing.T) {
			var cluster clusterState
			damaged := addReplicaStore(&cluster, "damaged", protocol.ReplicaDamaged, test.damagedIndex)
			damaged.histories = protocol.ForcedRecoveries{{Generation: test.generation}}
			source, err := cluster.chooseRecoverySource(admin.ForceRecoverRequest{})
			require.NoError(t, err, "the only replica")
			require.Same(t, damaged, source)

			addReplicaStore(&cluster, "intact", protocol.ReplicaRecovering, 10)
			source, err = cluster.chooseRecoverySource(admin.ForceRecoverRequest{})
			if test.expectedStore == "" {
				require.ErrorContains(t, err, "choose one with --from")
			} else {
				require.NoError(t, err)
				require.Equal(t, test.expectedStore, source.ID)
			}
			source, err = cluster.chooseRecoverySource(admin.ForceRecoverRequest{Store: "damaged"})
			require.NoError(t, err)
			require.Same(t, damaged, source)
		})
	}
}

func TestForcedRecoveryCountsAKeptCorruptDatabaseAsDamaged(t *testing.T) {
	var cluster clusterState
	corrupt := addReplicaStore(&cluster, "corrupt", protocol.ReplicaRecovering, 11)
	(&session{peer: corrupt}).recordReport(&protocol.Report{HasCorruptState: true})
	addReplicaStore(&cluster, "intact", protocol.ReplicaRecovering, 10)
	_, err := cluster.chooseRecoverySource(admin.ForceRecoverRequest{})
	require.ErrorContains(t, err, "choose one with --from")
}

// A replica that has lost its position reports the generation of its recovery, but not the number.
func TestRaisedNumberOfAKnownRecoveryReachesEveryNode(t *testing.T) {
	c := startCluster(t, 1, 1)
	var known protocol.ForcedRecoveries
	c.startNode(protocol.RoleGateway, "gateway-2", func(config *membership.Config) {
		config.OnForcedRecoveries = func(added protocol.ForcedRecoveries) { known, _ = known.Merge(added) }
	})
	for _, number := range []uint32{0, 3} {
		expected := protocol.ForcedRecoveries{{Shard: 1, Generation: 7, Number: number}}
		c.nodes["store-0"].editReport = func(report *protocol.Report) { report.Histories = expected }
		c.RunFor(time.Second)
		require.Equal(t, expected, known)
	}
}
