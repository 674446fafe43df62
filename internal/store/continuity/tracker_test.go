package continuity

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

var testReplica = Replica{ID: 1, Members: []protocol.Replica{{ID: 2, Node: "peer"}}}

// process is one run of the store "subject", or of its peer.
type process struct {
	*Tracker
	session uint64
}

func startProcess(memory Memory, diskMark protocol.LogMark) process {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	session := random.Uint64()
	return process{Open(memory, diskMark, session, nil, random, slog.New(slog.DiscardHandler)), session}
}

// serveWith exchanges heartbeats with peer, syncs batch number sequence, and returns the end of the log.
func (p process) serveWith(peer process, sequence uint64) protocol.LogMark {
	toPeer, fromPeer := &protocol.PeerHeartbeat{Session: p.session}, &protocol.PeerHeartbeat{Session: peer.session}
	p.FillHeartbeat("peer", toPeer)
	peer.OnHeartbeat("subject", toPeer)
	peer.FillHeartbeat("subject", fromPeer)
	p.OnHeartbeat("peer", fromPeer)
	p.RecordSync(sequence)
	p.RecordVerified([]Replica{testReplica})
	return protocol.LogMark{Lineage: p.GetLineage(), Sequence: sequence}
}

func (p process) isConfirmedBy(peer process) bool {
	report := &protocol.ReplicaReport{Query: protocol.ReplicaQuery{Nonce: p.session, Lineage: p.GetLineage()}}
	peer.FillReport("subject", report)
	return p.HasCurrentToken(testReplica.ID, "peer", report)
}

func TestMemoryVouchesOnlyForTheWholeLog(t *testing.T) {
	for sequence, expected := range map[uint64]bool{6: false, 7: true, 8: true} {
		memory, peer := &Buffer{}, startProcess(nil, protocol.LogMark{})
		mark := startProcess(memory, protocol.LogMark{}).serveWith(peer, 7)
		mark.Sequence = sequence
		require.Equal(t, expected, startProcess(memory, mark).isConfirmedBy(peer), "sequence %d", sequence)
	}
}

// Two processes are killed after writing a batch and before recording it. A copy of the
// disk from before those batches then acknowledges other content under the same numbers.
func TestUnrecordedBatchesDoNotStandInForThoseOfACopy(t *testing.T) {
	memory, peer := &Buffer{}, startProcess(nil, protocol.LogMark{})
	copied := startProcess(memory, protocol.LogMark{}).serveWith(peer, 7)
	original := copied
	original.Sequence++
	startProcess(memory, original)
	original.Sequence++

	startProcess(memory, copied).serveWith(peer, original.Sequence)
	require.False(t, startProcess(memory, original).isConfirmedBy(peer))
}

func TestRunWithOtherMemoryInvalidatesTheToken(t *testing.T) {
	memory, peer := &Buffer{}, startProcess(nil, protocol.LogMark{})
	mark := startProcess(memory, protocol.LogMark{}).serveWith(peer, 7)
	require.False(t, startProcess(&Buffer{}, mark).isConfirmedBy(peer))
	require.False(t, startProcess(memory, mark).isConfirmedBy(peer))
}

func TestRestartOfThePeerInvalidatesTheToken(t *testing.T) {
	memory, peerMemory := &Buffer{}, &Buffer{}
	peer := startProcess(peerMemory, protocol.LogMark{})
	mark := startProcess(memory, protocol.LogMark{}).serveWith(peer, 7)
	restartedPeer := startProcess(peerMemory, protocol.LogMark{Lineage: peer.GetLineage()})
	require.Equal(t, peer.GetLineage(), restartedPeer.GetLineage())
	require.False(t, startProcess(memory, mark).isConfirmedBy(restartedPeer))
}

type failingMemory struct {
	Buffer
	isFull bool
}

func (m *failingMemory) WriteAt(data []byte, offset int64) (int, error) {
	if m.isFull {
		return 0, syscall.ENOSPC
	}
	return m.Buffer.WriteAt(data, offset)
}

func TestFailedWriteErasesTheMemory(t *testing.T) {
	memory, peer := &failingMemory{}, startProcess(nil, protocol.LogMark{})
	first := startProcess(memory, protocol.LogMark{})
	mark := first.serveWith(peer, 7)
	memory.isFull = true
	first.RecordSync(8)
	require.False(t, startProcess(memory, mark).isConfirmedBy(peer))
}

func TestSharedMemoryIsExclusiveAndPrivate(t *testing.T) {
	cluster := protocol.ClusterID(rand.Uint64())
	file, err := OpenSharedMemory(cluster, "store-0")
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(func() { require.NoError(t, os.Remove(file.Name())) })
	_, err = OpenSharedMemory(cluster, "store-0")
	require.ErrorIs(t, err, syscall.EWOULDBLOCK)
	require.NoError(t, file.Chmod(0o666))
	require.NoError(t, file.Close())
	_, err = OpenSharedMemory(cluster, "store-0")
	require.ErrorContains(t, err, "not private")
}
