package sim

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// recoveryScenario is one whiteboard on three stores, whose operator forces recoveries.
type recoveryScenario struct {
	countedRoom
	t *testing.T
}

// boardClient has joined the whiteboard, and received the fields of its snapshot.
type boardClient struct {
	*recordingClient `json:"-"`
	Epoch            protocol.Epoch `json:"epoch"`
	Entries          map[string]any `json:"entries"`
}

func startRecoveryScenario(t *testing.T) recoveryScenario {
	t.Parallel()
	return recoveryScenario{startCountedRoom(t), t}
}

func callOperator[Request, Result any](s recoveryScenario, method admin.Method[Request, Result], request Request) (result Result, err error) {
	isDone := false
	admin.Start(s.cluster.operator, method, request, 20*time.Second, func(received Result, failure error) { result, err, isDone = received, failure, true })
	require.True(s.t, s.world.RunUntil(time.Minute, func() bool { return isDone }))
	return result, err
}

func (s recoveryScenario) forceRecovery(request admin.ForceRecoverRequest) (admin.ForceRecoverResult, error) {
	return s.runRecovery(&admin.ForcedRecovery{Request: request})
}

func (s recoveryScenario) runRecovery(recovery *admin.ForcedRecovery) (result admin.ForceRecoverResult, err error) {
	isDone := false
	recovery.Client, recovery.Timeout = s.cluster.operator, 20*time.Second
	recovery.Start(func(received admin.ForceRecoverResult, failure error) { result, err, isDone = received, failure, true })
	require.True(s.t, s.world.RunUntil(time.Minute, func() bool { return isDone }))
	return result, err
}

func (s recoveryScenario) killNodes(names ...string) {
	for _, name := range names {
		s.cluster.findMachine(name).killProcess()
	}
	s.world.RunFor(time.Second)
}

func (s recoveryScenario) startNodes(names ...string) {
	for _, name := range names {
		s.cluster.findMachine(name).startProcess()
	}
	s.world.RunFor(3 * time.Second)
}

func (s recoveryScenario) listNodes(roles ...protocol.Role) (names []string) {
	for _, m := range s.cluster.listMachines(roles...) {
		names = append(names, m.name)
	}
	return names
}

func (s recoveryScenario) replaceDisks(names ...string) {
	for _, name := range names {
		s.cluster.findMachine(name).disk.eraseFiles()
	}
	s.startNodes(names...)
}

// forceAllShards lets the controller choose the source, which must be expectedStore.
func (s recoveryScenario) forceAllShards(expectedStore protocol.NodeID) {
	s.t.Helper()
	for _, shard := range []protocol.ShardID{protocol.SystemShard, 1} {
		result, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: shard})
		require.NoError(s.t, err)
		require.Equal(s.t, expectedStore, result.Store)
	}
	s.world.RunFor(2 * time.Second)
}

func (s recoveryScenario) joinBoard() *boardClient {
	s.t.Helper()
	client := &boardClient{recordingClient: s.dialClient("")}
	require.True(s.t, s.world.RunUntil(5*time.Second, func() bool { return len(client.messages) > 0 }), s.cluster.describeProblems())
	require.NoError(s.t, json.Unmarshal([]byte(client.messages[0]), client))
	return client
}

func (s recoveryScenario) writeKey(key string) *boardClient {
	s.t.Helper()
	client := s.joinBoard()
	s.putKey(s.t, client.recordingClient, key)
	s.world.RunFor(time.Second)
	return client
}

// readStoredKeys restarts the hosts first, so that no cache answers.
func (s recoveryScenario) readStoredKeys() map[string]any {
	s.t.Helper()
	s.killNodes(s.listNodes(protocol.RoleHost)...)
	s.startNodes(s.listNodes(protocol.RoleHost)...)
	return s.joinBoard().Entries
}

func TestForcedRecoveryEndsEveryEarlierOwnershipAndSocket(t *testing.T) {
	for _, isRoomLost := range []bool{false, true} {
		for _, idleTime := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprintf("isRoomLost=%v,idleTime=%v", isRoomLost, idleTime), func(t *testing.T) {
				s := startRecoveryScenario(t)
				if !isRoomLost {
					s.writeKey("kept")
				}
				s.killNodes("store-2")
				viewer := s.writeKey("lost")
				s.world.RunFor(idleTime)
				s.killNodes("store-0", "store-1")
				s.startNodes("store-2")
				s.forceAllShards("store-2")
				require.Equal(t, protocol.CloseTryAgainLater, viewer.closeCode)

				s.gatewayIndex = 1
				editor := s.writeKey("later")
				require.Greater(t, editor.Epoch, viewer.Epoch)
				require.NotContains(t, editor.Entries, "lost")

				// The recovery takes effect once, although new processes learn of it again.
				s.replaceDisks("store-0", "store-1")
				s.killNodes(s.listNodes(protocol.RoleController)...)
				s.startNodes(s.listNodes(protocol.RoleController)...)
				require.Zero(t, editor.closeCode)
				require.Contains(t, s.readStoredKeys(), "later")
			})
		}
	}
}

func TestEpochsAndViewsRisePastThoseThatNoProcessRemembers(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.killNodes("store-2")
	for range 3 {
		s.readStoredKeys()
	}
	lostEpoch, lostView := s.joinBoard().Epoch, s.cluster.status.View
	s.cluster.killMachines()
	s.startNodes(append(s.listNodes(protocol.RoleController, protocol.RoleHost, protocol.RoleGateway), "store-2")...)
	s.forceAllShards("store-2")

	room, err := callOperator(s, admin.Inspect, admin.InspectRequest{Room: "whiteboard/a"})
	require.NoError(t, err)
	require.NotEmpty(t, room.Owner, "the close events need an owner, although no client asks for one")
	require.Greater(t, s.joinBoard().Epoch, lostEpoch)
	require.Greater(t, s.cluster.status.View, lostView)
}

func TestExcludedReplicasStopWhenTheyReachAController(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	heal := s.partitionMachines("store-1", "store-2")
	s.world.RunFor(2 * time.Second)
	s.forceAllShards("store-0")
	s.killNodes("store-0")
	// Only the hosts and gateways can tell the new controllers.
	s.killNodes(s.listNodes(protocol.RoleController)...)
	s.startNodes(s.listNodes(protocol.RoleController)...)
	heal()
	s.world.RunFor(10 * time.Second)

	client := s.dialClient("")
	s.world.RunFor(5 * time.Second)
	require.Empty(t, client.messages)
	require.Contains(t, s.cluster.describeProblems(), "a later forced recovery has excluded the replica")
	s.startNodes("store-0")
	require.Contains(t, s.readStoredKeys(), "kept")
}

func TestExcludedReplicasServeNoHostThatKnowsOfTheRecovery(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	heal := s.partitionMachines("store-1", "store-2")
	s.world.RunFor(2 * time.Second)
	s.forceAllShards("store-0")
	s.killNodes(append(s.listNodes(protocol.RoleController), "store-0")...)
	heal()
	s.world.RunFor(10 * time.Second)

	client := s.dialClient("")
	s.world.RunFor(5 * time.Second)
	require.Empty(t, client.messages)
}

func TestForcedRecoveryPrefersTheLaterGenerationToTheHigherTerm(t *testing.T) {
	s := startRecoveryScenario(t)
	s.killNodes("store-2")
	for range 6 {
		s.killNodes("store-0")
		s.startNodes("store-0")
	}
	s.killNodes("store-0", "store-1")
	s.startNodes("store-2")
	s.forceAllShards("store-2")
	s.replaceDisks("store-1")
	s.writeKey("later")

	s.killNodes("store-1")
	s.startNodes("store-0")
	s.forceAllShards("store-2")
	require.Contains(t, s.readStoredKeys(), "later")
}

// forceUnrelatedRecoveries recovers from store-0, and then from store-1 while no process knows of that. store-0 returns at the end.
func (s recoveryScenario) forceUnrelatedRecoveries(secondClockOffset time.Duration) {
	s.killNodes("store-1", "store-2")
	s.forceAllShards("store-0")
	s.writeKey("first")
	s.cluster.killMachines()
	s.injectRecordFaults([]recordFault{recordEmpty, recordEmpty, recordEmpty})
	s.startNodes(append(s.listNodes(protocol.RoleController, protocol.RoleHost, protocol.RoleGateway), "store-1")...)
	s.cluster.findMachine("store-1").process.ClockOffset = secondClockOffset
	s.forceAllShards("store-1")
	s.replaceDisks("store-2")
	s.writeKey("second")
	s.startNodes("store-0")
	s.world.RunFor(5 * time.Second)
	require.Contains(s.t, s.cluster.describeProblems(), "from two forced recoveries")
}

func TestEarlierForcedRecoveryDoesNotEraseALaterOne(t *testing.T) {
	s := startRecoveryScenario(t)
	s.forceUnrelatedRecoveries(0)
	require.Contains(t, s.readStoredKeys(), "second")
	require.ErrorContains(t, s.cluster.findMachine("store-0").checkReady(), "keeps its data")

	s.killNodes("store-0")
	s.replaceDisks("store-0")
	require.True(t, s.world.RunUntil(time.Minute, s.cluster.isHealthy), s.cluster.describeProblems())
}

func TestOperatorChoosesBetweenRecoveriesThatAWrongClockHasMisordered(t *testing.T) {
	for store, expectedKey := range map[protocol.NodeID]string{"store-0": "first", "store-1": "second"} {
		t.Run(string(store), func(t *testing.T) {
			s := startRecoveryScenario(t)
			s.forceUnrelatedRecoveries(-time.Hour)
			for _, shard := range []protocol.ShardID{protocol.SystemShard, 1} {
				_, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: shard})
				require.ErrorContains(t, err, "choose one with --from")
				_, err = s.forceRecovery(admin.ForceRecoverRequest{Shard: shard, Store: store})
				require.NoError(t, err)
			}
			require.True(t, s.world.RunUntil(time.Minute, s.cluster.isHealthy), s.cluster.describeProblems())
			require.Contains(t, s.readStoredKeys(), expectedKey)
		})
	}
}
