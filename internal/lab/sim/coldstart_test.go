package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// recordFault is the state in which a controller finds its disk after a power loss.
type recordFault string

const (
	recordIntact  recordFault = "intact"
	recordEmpty   recordFault = "empty"
	recordCorrupt recordFault = "corrupt"
	recordOld     recordFault = "old"
)

func (s recoveryScenario) powerOffMachines() {
	for _, m := range s.cluster.machines {
		m.powerOff()
	}
	s.world.RunFor(time.Second)
}

func (s recoveryScenario) takeBackups(names ...string) {
	for _, name := range names {
		s.cluster.findMachine(name).disk.takeBackup()
	}
}

func (s recoveryScenario) restoreBackups(names ...string) {
	for _, name := range names {
		s.cluster.findMachine(name).disk.restoreBackup()
	}
}

func (s recoveryScenario) confirmDisks() {
	s.t.Helper()
	_, err := callOperator(s, admin.ConfirmDisks, admin.ConfirmDisksRequest{})
	require.NoError(s.t, err)
	s.world.RunFor(3 * time.Second)
}

func (s recoveryScenario) injectRecordFaults(faults []recordFault) {
	for index, m := range s.cluster.listMachines(protocol.RoleController) {
		switch faults[index] {
		case recordIntact:
		case recordEmpty:
			m.disk.eraseFiles()
		case recordCorrupt:
			m.disk.flipBit(recordPath, 0.5)
		case recordOld:
			m.disk.restoreBackup()
		}
	}
}

// forEachRecordFault runs test with each combination of faults of three controllers.
func forEachRecordFault(t *testing.T, test func(s recoveryScenario, faults []recordFault)) {
	kinds := []recordFault{recordEmpty, recordCorrupt, recordOld, recordIntact}
	for first := range kinds {
		for second := first; second < len(kinds); second++ {
			for third := second; third < len(kinds); third++ {
				faults := []recordFault{kinds[first], kinds[second], kinds[third]}
				t.Run(fmt.Sprint(faults), func(t *testing.T) { test(startRecoveryScenario(t), faults) })
			}
		}
	}
}

func TestPowerLossNeedsAnOperatorOnlyIfNoControllerHasARecord(t *testing.T) {
	forEachRecordFault(t, func(s recoveryScenario, faults []recordFault) {
		s.writeKey("first")
		s.takeBackups(s.listNodes(protocol.RoleController)...)
		s.writeKey("second")
		s.powerOffMachines()
		s.injectRecordFaults(faults)
		s.startNodes(s.listNodes(allRoles...)...)
		if !slices.Contains(faults, recordIntact) && !slices.Contains(faults, recordOld) {
			s.requireBoardUnavailable("only 0 of the 3 controllers have answered with a record")
			s.confirmDisks()
		}
		require.Contains(s.t, s.writeKey("third").Entries, "second")

		// Every controller has a current record again, so any two suffice.
		s.powerOffMachines()
		s.startNodes(slices.DeleteFunc(s.listNodes(allRoles...), func(name string) bool { return name == "controller-2" })...)
		require.Contains(s.t, s.joinBoard().Entries, "third")
	})
}

// The images are from during the outage of store-2, so even old records expose them.
func TestTwoOldDisksNeverServeAfterAPowerLoss(t *testing.T) {
	forEachRecordFault(t, func(s recoveryScenario, faults []recordFault) {
		s.killNodes("store-2")
		s.writeKey("kept")
		s.takeBackups(s.listNodes(protocol.RoleController, protocol.RoleStore)...)
		s.writeKey("lost")
		s.world.RunFor(time.Second)
		s.powerOffMachines()
		s.restoreBackups("store-0", "store-1")
		s.injectRecordFaults(faults)
		s.startNodes(s.listNodes(allRoles...)...)
		s.requireBoardUnavailable("roomd confirm-disks")
		if slices.Contains(faults, recordIntact) {
			s.confirmDisks()
			s.requireBoardUnavailable("a disk is old")
		}
	})
}

func TestPowerLossWaitsForAMajorityOfControllers(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.powerOffMachines()
	s.startNodes(append(s.listNodes(protocol.RoleStore, protocol.RoleGateway), "controller-0")...)
	s.confirmDisks()
	s.requireBoardUnavailable("1 of the 3 controllers have answered; it needs 2")
	s.startNodes("controller-1")
	require.Contains(t, s.joinBoard().Entries, "kept")
}

func TestConfirmationResumesTwoStoresWhoseThirdIsLost(t *testing.T) {
	s := startRecoveryScenario(t)
	epoch := s.writeKey("kept").Epoch
	s.powerOffMachines()
	s.startNodes(slices.DeleteFunc(s.listNodes(allRoles...), func(name string) bool { return name == "store-2" })...)
	s.requireBoardUnavailable("no answer from [store-2]")

	_, err := callOperator(s, admin.ConfirmDisks, admin.ConfirmDisksRequest{Stores: []protocol.NodeID{"store-0", "store-2"}})
	require.ErrorContains(t, err, `store "store-2" is not running`)
	s.requireBoardUnavailable("roomd confirm-disks")
	s.confirmDisks()
	client := s.writeKey("later")
	require.Contains(t, client.Entries, "kept")
	require.Equal(t, epoch+1, client.Epoch, "no recovery was forced")
}

func TestConfirmationDoesNotRestartReplicasThatARecordedRecoveryExcludes(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.killNodes("store-0", "store-1")
	s.forceAllShards("store-2")
	s.writeKey("later")
	s.powerOffMachines()
	s.startNodes(slices.DeleteFunc(s.listNodes(allRoles...), func(name string) bool { return name == "store-2" })...)
	s.confirmDisks()
	s.requireBoardUnavailable("a later forced recovery")
	s.startNodes("store-2")
	require.Contains(t, s.joinBoard().Entries, "later")
}

// The second history compacts its log and restarts before the only witness of the first one returns.
func TestLateControllerStopsAShardThatResumedFromOldDisks(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	restored := []string{"store-0", "store-1", "controller-0", "controller-1"}
	s.takeBackups(restored...)
	s.killNodes("store-2")
	s.writeKey("lost")
	s.world.RunFor(time.Second)
	s.powerOffMachines()
	s.restoreBackups(restored...)
	others := slices.DeleteFunc(s.listNodes(allRoles...), func(name string) bool { return name == "controller-2" })
	s.startNodes(others...)
	for index := range 5 {
		s.writeKey(fmt.Sprint("second history ", index))
	}
	s.world.RunFor(70 * time.Second) // until a checkpoint
	s.powerOffMachines()
	s.startNodes(others...)
	s.writeKey("after the restart")

	s.startNodes("controller-2")
	s.killNodes(s.listNodes(protocol.RoleHost)...)
	s.requireBoardUnavailable("two histories")
}

func TestConfirmationAfterTheLossOfAWholeMachineMustRuleOutAForcedRecovery(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.powerOffMachines()
	s.startNodes(slices.DeleteFunc(s.listNodes(allRoles...), func(name string) bool { return name == "store-2" || name == "controller-2" })...)
	s.confirmDisks()
	s.requireBoardUnavailable("roomd confirm-disks --no-forced-recovery")

	_, err := callOperator(s, admin.ConfirmDisks, admin.ConfirmDisksRequest{IsRecoveryRuledOut: true})
	require.NoError(t, err)
	s.world.RunFor(3 * time.Second)
	require.Contains(t, s.writeKey("later").Entries, "kept")
}

func TestForcedRecoveryNeedsTheDiskOfEveryRunningController(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.killNodes("store-0", "store-1")
	s.world.RunFor(3 * time.Second)
	disk := s.cluster.findMachine("controller-1").disk
	disk.setFull(true)
	_, err := s.forceRecovery(admin.ForceRecoverRequest{})
	require.ErrorContains(t, err, "[controller-1:7000] have not recorded")
	_, err = s.forceRecovery(admin.ForceRecoverRequest{})
	require.ErrorContains(t, err, "[controller-1:7000] cannot write their records")

	disk.setFull(false)
	s.world.RunFor(3 * time.Second)
	s.forceAllShards("store-2")
	require.Contains(t, s.joinBoard().Entries, "kept")
}
