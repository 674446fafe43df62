package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// restartWithoutState keeps the store's log, which has the IDs of its replicas.
func (s recoveryScenario) restartWithoutState(name string) {
	s.killNodes(name)
	require.NoError(s.t, s.cluster.findMachine(name).disk.files.RemoveAll(stateDirectory))
	s.startNodes(name)
}

func TestForcedRecoveryPrefersAnExcludedReplicaToOneWithoutState(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.killNodes("store-0", "store-1")
	s.forceAllShards("store-2")
	lostEpoch := s.writeKey("lost").Epoch

	s.restartWithoutState("store-2")
	s.startNodes("store-0")
	s.cluster.findMachine("store-0").process.ClockOffset = -time.Hour // The clock must not order the recoveries.
	s.forceAllShards("store-0")
	s.startNodes("store-1")
	require.True(t, s.world.RunUntil(time.Minute, s.cluster.isHealthy), s.cluster.describeProblems())
	require.Contains(t, s.readStoredKeys(), "kept")
	require.Greater(t, s.joinBoard().Epoch, lostEpoch+minRecoveryGap)
}

func TestForcedRecoveryDoesNotChooseAReplicaWithoutStateWhileTheIntactOneIsDown(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.killNodes("store-0", "store-2")
	s.restartWithoutState("store-1")
	_, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: 1})
	require.ErrorContains(t, err, "has lost its state")

	s.startNodes("store-2")
	s.forceAllShards("store-2")
	require.Contains(t, s.readStoredKeys(), "kept")
}

// The new controllers hear from the store before any node that knows the number of the first recovery.
func TestRecoveryOfAReplicaWithoutStateExceedsTheNumberThatOnlyHostsKnow(t *testing.T) {
	s := startRecoveryScenario(t)
	s.killNodes("store-0", "store-1")
	s.forceAllShards("store-2")
	lostEpoch := s.writeKey("lost").Epoch
	lostNumber := protocol.Epoch(s.cluster.status.View).GetPrefix()

	s.killNodes(s.listNodes(protocol.RoleController, protocol.RoleGateway)...)
	s.injectRecordFaults([]recordFault{recordEmpty, recordEmpty, recordEmpty})
	heal := s.partitionMachines(s.listNodes(protocol.RoleHost)...)
	s.restartWithoutState("store-2")
	s.startNodes(s.listNodes(protocol.RoleController, protocol.RoleGateway)...)
	heal()
	s.world.RunFor(10 * time.Second)
	s.cluster.findMachine("store-2").process.ClockOffset = -time.Hour // The clock must not order the recoveries.
	for _, shard := range []protocol.ShardID{protocol.SystemShard, 1} {
		_, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: shard, Store: "store-2"})
		require.NoError(t, err)
	}
	s.world.RunFor(2 * time.Second)
	require.Greater(t, s.joinBoard().Epoch, lostEpoch+minRecoveryGap)
	require.Equal(t, lostNumber+1, protocol.Epoch(s.cluster.status.View).GetPrefix(), "view versions start with the number")
}

// minRecoveryGap is more than changes of owner add.
const minRecoveryGap = 100_000
