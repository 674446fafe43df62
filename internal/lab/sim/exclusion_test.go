package sim

import (
	"slices"
	"strings"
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

func TestForcedRecoveryNeedsNoGatewayThatIsListedAsStopped(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	gateways := s.listNodes(protocol.RoleGateway)
	s.killNodes("store-1", "store-2")
	s.killNodes(gateways[0])
	s.partitionMachines(gateways[1:]...)
	var stopped []protocol.NodeID
	for _, name := range gateways {
		stopped = append(stopped, protocol.NodeID(name))
	}
	_, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: 1, StoppedGateways: stopped[1:]})
	require.ErrorContains(t, err, "the gateways ["+gateways[0]+"] have not confirmed")
	_, err = s.forceRecovery(admin.ForceRecoverRequest{Shard: 1, StoppedGateways: stopped})
	require.NoError(t, err)
}

// Without the controllers' records, only the store's identity file lists the gateways.
func TestForcedRecoveryNeedsAGatewayAfterEveryReachableNodeHasRestarted(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.cluster.addMachines(protocol.RoleGateway, 1)
	gateways := s.listNodes(protocol.RoleGateway)
	s.startNodes(gateways[len(gateways)-1])
	s.world.RunFor(2 * time.Second)
	s.partitionMachines(append(s.listNodes(protocol.RoleHost, protocol.RoleGateway), "store-1", "store-2")...)
	s.killNodes(append(s.listNodes(protocol.RoleController), "store-0")...)
	s.replaceDisks(s.listNodes(protocol.RoleController)...)
	s.startNodes("store-0")
	s.world.RunFor(2 * time.Second)
	_, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: 1})
	require.ErrorContains(t, err, "the gateways ["+strings.Join(gateways, ",")+"] have not confirmed")
}
