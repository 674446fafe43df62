package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The replicas that are cut off keep a quorum, so a recovery would lose what they acknowledge.
func TestForcedRecoveryIsRefusedWhileAGatewayIsCutOffWithOtherReplicas(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	heal := s.partitionMachines(append(s.listNodes(protocol.RoleHost, protocol.RoleGateway), "store-1", "store-2")...)
	s.world.RunFor(2 * time.Second)
	for _, shard := range []protocol.ShardID{protocol.SystemShard, 1} {
		_, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: shard})
		require.ErrorContains(t, err, "--stopped-gateways")
	}
	s.world.RunFor(10 * time.Second)
	s.writeKey("acknowledged afterwards")

	heal()
	s.world.RunFor(10 * time.Second)
	require.Contains(t, s.readStoredKeys(), "acknowledged afterwards")
}

// The gateways are the only nodes that reach both the controllers and the hosts.
func TestExcludedReplicasThatAreCutOffAcknowledgeNoWrite(t *testing.T) {
	s := startRecoveryScenario(t)
	editor := s.writeKey("kept")
	cutOff := append(s.listNodes(protocol.RoleHost), "store-1", "store-2")
	s.blockRoutes(func(from, to *machine) bool {
		isGatewayRoute := from.role == protocol.RoleGateway || to.role == protocol.RoleGateway
		return !isGatewayRoute && slices.Contains(cutOff, from.name) != slices.Contains(cutOff, to.name)
	})
	s.world.RunFor(2 * time.Second)
	s.putKey(t, editor.recordingClient, "lost")
	s.forceAllShards("store-0")
	require.Equal(t, protocol.CloseTryAgainLater, editor.closeCode)
	s.world.RunFor(10 * time.Second)

	client := s.dialClient("")
	s.world.RunFor(5 * time.Second)
	require.Empty(t, client.messages, "an excluded replica committed the join")
}

func TestForcedRecoveryNeedsNoGatewayThatHasExitedOrIsListedAsStopped(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	gateways := s.listNodes(protocol.RoleGateway)
	s.killNodes("store-1", "store-2")
	s.killNodes(gateways[0])
	s.partitionMachines(gateways[1:]...)
	var stopped []protocol.NodeID
	for _, name := range gateways[1:] {
		stopped = append(stopped, protocol.NodeID(name))
	}
	_, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: 1, StoppedGateways: stopped})
	require.NoError(t, err)
}
