package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

const (
	directedWorkload = "{duration: 30s, classes: [{rooms: 2, sockets: 2, edit_rate: 40, edit_size: 16, keys: 4}]}"
	// lostEditCount edits are acknowledged before a disk loses them. That takes longer than an election.
	lostEditCount = 100
	// staleQuorumDuration is several times what a stale quorum needs to elect a leader, and its clients to reconnect.
	staleQuorumDuration = 10 * time.Second
)

// directedScenario is a cluster under load, with a fault that only one safeguard keeps
// from violating a promise. Random schedules produce such a fault once in hundreds of seeds.
type directedScenario struct {
	*countedCluster
	t         *testing.T
	generator *loadgen.Generator
}

var directedFaults = map[safeguard.Name]struct {
	promise history.Promise
	inject  func(directedScenario)
}{
	safeguard.Fsync:           {history.Durability, directedScenario.dropUnsyncedWrites},
	safeguard.GatewayFencing:  {history.OutputFencing, directedScenario.deliverOutputLate},
	safeguard.ReplicaRecovery: {history.StaleDisks, directedScenario.restoreDiskAfterAReboot},
	continuity.LogMarkCheck:   {history.StaleDisks, directedScenario.restoreDiskBesideCurrentMemory},
	safeguard.LineageCheck:    {history.StaleDisks, directedScenario.returnToTheOriginalMachine},
}

func TestSafeguardsWithstandTheirDirectedFaults(t *testing.T) {
	t.Parallel()
	for name, fault := range directedFaults {
		t.Run(string(name), func(t *testing.T) {
			report := runDirectedScenario(t, fault.inject)
			require.NoError(t, report.Err())
			require.Zero(t, report.IncompleteRoomCount)
			require.Greater(t, report.GetVerdict(history.Durability).EvidenceCount, int64(4*lostEditCount), "edits did not resume after the fault")
		})
	}
}

// runDirectedScenario returns the verdicts on the clients' history.
func runDirectedScenario(t *testing.T, injectFault func(directedScenario)) *history.Report {
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 2, gatewayCount: 1, disablesRelaying: true})
	checker := history.NewChecker(history.Options{})
	generator := must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{
		Workload: must(workload.Parse([]byte(directedWorkload))), Gateways: c.listGatewayURLs(), OnRecord: checker.Observe,
	}))
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	generator.BeginLoad(0)
	s := directedScenario{countedCluster: c, t: t, generator: generator}
	s.waitForEdits()
	injectFault(s)
	// Replicas whose logs have diverged can exchange messages for minutes, so the first violation ends the run.
	hasVerdict := func() bool { return generator.IsDone() || generator.GetProgress().ViolatedRoomCount > 0 }
	require.True(t, c.world.RunUntil(recoveryTimeout, hasVerdict), c.cluster.describeProblems())
	report := checker.Finish()
	report.AddStaleDisks(c.faults.staleDiskCount)
	return report
}

func (s directedScenario) waitForEdits() {
	expectedCount := s.generator.GetProgress().DeliveryCount + lostEditCount
	require.True(s.t, s.world.RunUntil(10*time.Second, func() bool { return s.generator.GetProgress().DeliveryCount >= expectedCount }))
}

// dropUnsyncedWrites cuts the power of all stores, some edits after their kernels have written back the log.
// Without that writeback and without syncs, the stores would lose their shards, and show clients nothing at all.
func (s directedScenario) dropUnsyncedWrites() {
	for _, m := range s.cluster.listMachines(protocol.RoleStore) {
		for _, path := range m.disk.listFiles(logDirectory) {
			m.disk.overwriteBytes(path, 0, nil) // syncs the file
		}
	}
	s.waitForEdits()
	for _, m := range s.cluster.listMachines(protocol.RoleStore) {
		syncedFiles := m.disk.cloneSyncedState()
		m.powerOff()
		m.disk.files = syncedFiles
	}
	s.restartHostsAndGateways()
	for _, m := range s.cluster.listMachines(protocol.RoleStore) {
		m.startProcess()
	}
}

// deliverOutputLate kills a host whose committed output is still in the network, and delivers that output after edits of the next epoch.
func (s directedScenario) deliverOutputLate() {
	const editInterval = 50 * time.Millisecond
	owner := s.cluster.findMachine(s.lastCommitter.Machine())
	heal := s.blockRoutes(func(from, to *machine) bool { return from == owner && to.role == protocol.RoleGateway })
	s.world.RunFor(5 * editInterval)
	owner.killProcess()
	s.world.RunFor(12 * editInterval) // less than the timeout of a silent link
	heal()
	owner.startProcess()
}

func (s directedScenario) restoreDiskAfterAReboot() {
	m := s.cluster.findMachine("store-0")
	m.disk.takeBackup()
	s.startOldDiskBesideLaggingPeer(m, &continuity.Buffer{})
}

// restoreDiskBesideCurrentMemory leaves every token valid, so only the log mark shows that the disk is old.
func (s directedScenario) restoreDiskBesideCurrentMemory() {
	m := s.cluster.findMachine("store-0")
	m.disk.takeBackup()
	s.startOldDiskBesideLaggingPeer(m, m.memory)
}

// returnToTheOriginalMachine runs a copy of a disk elsewhere. The original disk still matches
// the original memory, so only the tokens show that it is old.
func (s directedScenario) returnToTheOriginalMachine() {
	m := s.cluster.findMachine("store-0")
	m.killProcess()
	m.disk.takeBackup()
	originalMemory := m.memory
	m.memory = &continuity.Buffer{}
	m.startProcess()
	require.True(s.t, s.world.RunUntil(10*time.Second, s.cluster.isHealthy), s.cluster.describeProblems())
	s.startOldDiskBesideLaggingPeer(m, originalMemory)
}

// startOldDiskBesideLaggingPeer lets m commit with store-2 alone. It then starts the backup of m
// with memory, where it reaches only store-1, which lacks the same writes.
func (s directedScenario) startOldDiskBesideLaggingPeer(m *machine, memory *continuity.Buffer) {
	isolateStore := func(name string) (heal func()) {
		return s.blockRoutes(func(from, to *machine) bool { return from.name == name || to.name == name })
	}
	heal := isolateStore("store-1")
	s.waitForEdits()
	s.stopStaleStore(m)
	m.disk.restoreBackup()
	m.memory = memory
	s.restartHostsAndGateways()
	// The reset discards the appends that the isolation has held.
	s.world.Network.ResetConnections(func(dialer, listener *simenv.Process) bool {
		return s.isStoreProcess(dialer) && s.isStoreProcess(listener)
	})
	heal()
	s.world.AfterFunc(staleQuorumDuration, isolateStore("store-2"))
	m.startProcess()
}

// restartHostsAndGateways discards the caches and the retained events, which could hide a loss.
func (s directedScenario) restartHostsAndGateways() {
	for _, m := range s.cluster.listMachines(protocol.RoleHost, protocol.RoleGateway) {
		m.killProcess()
		m.startProcess()
	}
}
