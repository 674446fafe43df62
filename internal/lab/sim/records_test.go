package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func isController(_ *simulation, m *machine) bool { return m.role == protocol.RoleController }

// damagedRecordFault hits only the first of several controllers, because a cluster without any record needs an operator.
var damagedRecordFault = fault{
	"damaged record",
	func(s *simulation, m *machine) bool {
		controllers := s.cluster.listMachines(protocol.RoleController)
		return len(controllers) > 1 && m == controllers[0]
	},
	func(s *simulation, m *machine) func() {
		m.powerOff()
		m.disk.restoreBackup()
		switch chooseRandom(s.random, recordOld, recordEmpty, recordCorrupt) {
		case recordEmpty:
			m.disk.eraseFiles()
		case recordCorrupt:
			m.disk.flipBit(recordPath, s.random.Float64())
		default:
		}
		return m.startProcess
	},
}

func TestRandomFaultsOfControllerDisks(t *testing.T) {
	t.Parallel()
	recordProfile := profile{
		name: "records", roles: []protocol.Role{protocol.RoleController, protocol.RoleStore},
		faults: []fault{
			damagedRecordFault, powerLossFault, totalPowerLossFault,
			{"slow controller disk", isController, slowDiskFault.inject},
			{"full controller disk", isController, fullDiskFault.inject},
		},
	}
	for offset := range (*SeedCount + 7) / 8 {
		seed := *FirstSeed + offset
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			require.NoError(t, runSeed(t.Context(), seed, GetTraceOutput(t), []profile{recordProfile}).Err)
		})
	}
}
