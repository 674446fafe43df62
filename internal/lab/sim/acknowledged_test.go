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

const unacknowledgedPut = `{"op":"put","id":2,"key":"later","value":1}`

// rollBackTwoDisks leaves only the hosts with evidence of the key "lost". The stores and controllers are stopped.
// It returns the key's author, and the function that returns store-0 to its current disk.
func (s recoveryScenario) rollBackTwoDisks() (author *boardClient, restoreCurrentDisk func()) {
	s.writeKey("kept")
	first, second := s.cluster.findMachine("store-0"), s.cluster.findMachine("store-1")
	first.disk.takeBackup()
	second.disk.takeBackup()
	s.takeBackups(s.listNodes(protocol.RoleController)...)
	s.killNodes("store-2")
	author = s.writeKey("lost")
	for _, m := range s.cluster.listMachines(protocol.RoleStore, protocol.RoleController) {
		m.killProcess()
		m.powerOff()
	}
	currentFiles := first.disk.cloneSyncedState()
	first.disk.restoreBackup()
	second.disk.restoreBackup()
	s.restoreBackups(s.listNodes(protocol.RoleController)...)
	s.world.RunFor(time.Second)
	return author, func() {
		first.killProcess()
		first.disk.files = currentFiles
		s.startNodes(first.name)
	}
}

// requireBoardUnavailable starts the stopped hosts, which have no cache that could answer.
func (s recoveryScenario) requireBoardUnavailable(expectedProblem string) {
	s.t.Helper()
	s.startNodes(s.listNodes(protocol.RoleHost)...)
	client := s.dialClient("")
	s.world.RunFor(5 * time.Second)
	require.Empty(s.t, client.messages, "the shard serves without an acknowledged write")
	require.Contains(s.t, s.cluster.describeProblems(), expectedProblem)
}

// blockHostRoutes cuts the hosts off from the nodes with roles.
func (s recoveryScenario) blockHostRoutes(roles ...protocol.Role) (heal func()) {
	return s.blockRoutes(func(from, to *machine) bool {
		return from.role == protocol.RoleHost && slices.Contains(roles, to.role) || to.role == protocol.RoleHost && slices.Contains(roles, from.role)
	})
}

// forEachEvidenceRoute runs test with the role that the hosts do not reach, so that they must tell the other one.
func forEachEvidenceRoute(t *testing.T, test func(s recoveryScenario, blockedRole protocol.Role)) {
	for _, blockedRole := range []protocol.Role{protocol.RoleStore, protocol.RoleController} {
		t.Run(fmt.Sprintf("blockedRole=%v", blockedRole), func(t *testing.T) { test(startRecoveryScenario(t), blockedRole) })
	}
}

func TestOldDisksWaitForTheWritesThatOnlyAHostKnowsOf(t *testing.T) {
	forEachEvidenceRoute(t, func(s recoveryScenario, blockedRole protocol.Role) {
		author, restoreCurrentDisk := s.rollBackTwoDisks()
		heal := s.blockHostRoutes(blockedRole)
		author.Send([]byte(unacknowledgedPut), false)
		s.startNodes(s.listNodes(protocol.RoleStore, protocol.RoleController)...)
		s.killNodes(s.listNodes(protocol.RoleHost)...)
		heal()
		s.requireBoardUnavailable("a disk is old")

		restoreCurrentDisk()
		require.Contains(s.t, s.joinBoard().Entries, "lost")
	})
}

// With restarts, the old disks reach a higher term than that of the lost write.
func TestShardThatResumedFromOldDisksStopsOnceAHostReturns(t *testing.T) {
	for _, restartCount := range []int{0, 3} {
		t.Run(fmt.Sprintf("restartCount=%d", restartCount), func(t *testing.T) {
			forEachEvidenceRoute(t, func(s recoveryScenario, blockedRole protocol.Role) {
				author, restoreCurrentDisk := s.rollBackTwoDisks()
				heal := s.blockHostRoutes(protocol.RoleStore, protocol.RoleController)
				stores := s.listNodes(protocol.RoleStore)
				s.startNodes(s.listNodes(protocol.RoleStore, protocol.RoleController)...)
				for range restartCount {
					s.killNodes(stores...)
					s.startNodes(stores...)
				}
				heal()
				heal = s.blockHostRoutes(blockedRole)
				author.Send([]byte(unacknowledgedPut), false)
				s.world.RunFor(3 * time.Second)
				s.killNodes(s.listNodes(protocol.RoleHost)...)
				heal()
				s.requireBoardUnavailable("two histories")

				restoreCurrentDisk()
				_, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: 1, Store: "store-0"})
				require.NoError(s.t, err)
				s.world.RunFor(5 * time.Second)
				require.Contains(s.t, s.joinBoard().Entries, "lost")
			})
		})
	}
}

func TestForcedRecoveryEndsTheEvidenceOfHosts(t *testing.T) {
	s := startRecoveryScenario(t)
	s.rollBackTwoDisks()
	s.startNodes(append(s.listNodes(protocol.RoleController), "store-2")...)
	s.forceAllShards("store-2")
	s.startNodes("store-0", "store-1")
	s.writeKey("later")

	nodes := s.listNodes(protocol.RoleStore, protocol.RoleController)
	s.killNodes(nodes...)
	s.startNodes(nodes...)
	s.writeKey("after a restart")
	require.Contains(t, s.readStoredKeys(), "later")
}
