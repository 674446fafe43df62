package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestExcludedReplicasThatAreCutOffAcknowledgeNoWrite(t *testing.T) {
	if knownissue.ExpectFailure(t, `an excluded replica committed the join`) {
		return
	}
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.partitionMachines(append(s.listNodes(protocol.RoleHost, protocol.RoleGateway), "store-1", "store-2")...)
	s.world.RunFor(2 * time.Second)
	s.forceAllShards("store-0")
	s.world.RunFor(10 * time.Second)

	client := s.dialClient("")
	s.world.RunFor(5 * time.Second)
	require.Empty(t, client.messages, "an excluded replica committed the join")
}
