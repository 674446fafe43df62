package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRecoveryExceedsTheEpochsOfOneThatNoProcessRemembers(t *testing.T) {
	s := startRecoveryScenario(t)
	s.killNodes("store-1", "store-2")
	s.forceAllShards("store-0")
	s.writeKey("first")
	s.readStoredKeys() // The room gets another owner.
	firstEpoch := s.joinBoard().Epoch

	s.cluster.killMachines()
	s.injectRecordFaults([]recordFault{recordEmpty, recordEmpty, recordEmpty})
	s.startNodes(append(s.listNodes(protocol.RoleController, protocol.RoleHost, protocol.RoleGateway), "store-1")...)
	s.forceAllShards("store-1")
	require.Greater(t, s.joinBoard().Epoch, firstEpoch, "the epoch must exceed that of the first recovery")
}
