package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/store/wal"
)

// discardingReplayer is a [wal.Replayer] that ignores all records.
type discardingReplayer struct{}

func (discardingReplayer) OnRecord([]byte) error { return nil }
func (discardingReplayer) OnGap()                {}

// readLastSequence returns the number of the last batch that is durable on the store's disk.
func (s *testStore) readLastSequence() uint64 {
	process := s.cluster.world.NewProcess("reader")
	defer process.Kill()
	log, err := wal.Open(process, wal.Options{FS: s.disk.clone().log, Directory: logDirectory}, discardingReplayer{})
	require.NoError(s.cluster.t, err)
	return log.GetNextSequence() - 1
}

// killBeforeNextMark kills the store when its next batch is durable, before the process learns that.
func (s *testStore) killBeforeNextMark() {
	sequence := s.readLastSequence()
	require.True(s.cluster.t, s.cluster.world.RunUntil(time.Second, func() bool { return s.readLastSequence() > sequence }))
	s.kill()
}

// A process can acknowledge an entry of its predecessor's unmarked batch without writing it again.
// Another copy of the disk, which is itself one batch ahead of the mark, must have no proof afterwards.
func TestCopyHasNoProofAfterAnInheritedEntryWasAcknowledged(t *testing.T) {
	cluster, a, b, c := startTripleWithTokens(t)
	b.node.SetAppendsPaused(true)
	withoutEntry := c.disk.clone()
	proposal := a.propose(0)
	c.killBeforeNextMark()
	withEntry := c.disk.clone()

	// Two startup batches take the other copy one batch ahead of withEntry. Only the first is marked.
	cluster.isolate(c)
	c.restartOn(machineState{withoutEntry, c.memory})
	c.killBeforeNextMark()
	c.start()
	c.killBeforeNextMark()
	withoutEntry = c.disk.clone()

	// On a slow disk, the recovery completes while the startup batch still accepts records.
	cluster.world.Network.ResetConnections(matchAllConnections)
	cluster.world.Network.Heal()
	c.initialDiskLatency = 300 * time.Millisecond
	c.restartOn(machineState{withEntry, c.memory})
	witness := cluster.witnesses[0] // It answers before the peers do, so the store keeps its tokens.
	c.node.OnAttestation(witness.address, new(witness.Attest(c.id, c.node.GetDiskHistory())))
	require.True(t, cluster.world.RunUntil(3*time.Second, func() bool { return proposal.isApplied }), cluster.formatStatus())
	c.kill()

	cluster.switchIsolation(a)
	b.node.SetAppendsPaused(false)
	c.initialDiskLatency = 0
	c.restartOn(machineState{withoutEntry, c.memory})
	cluster.requireUnavailable(0)
	cluster.healAll()
	cluster.waitUntilSettled()
}
