package roomstate_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

// applyLeadership applies entryCount entries of the leadership id. It returns what the reply to each one would name.
func (f *fixture) applyLeadership(id uint32, entryCount int) (prefixes []protocol.LeadershipPrefix) {
	for index := range entryCount {
		entry := roomstate.BeginEntry(nil)
		if index == 0 {
			entry = roomstate.AppendLeadershipMark(entry, new(wire.Codec), id)
		}
		entry = roomstate.AppendCommand(entry, new(wire.Codec), &protocol.Command{Operation: protocol.OpAcquire, Room: "board/a", Owner: 1})
		f.appliedIndex++
		f.machine.Apply(1, f.appliedIndex, entry, func(protocol.Result) { prefixes = append(prefixes, f.machine.GetLeadership(1)) })
	}
	return prefixes
}

func TestRestartedReplicaRecognizesEntriesOfAnotherHistoryAtTheSameIndexes(t *testing.T) {
	first := openFixture(t, vfs.NewMem(), 1)
	shortened, replaced := first.applyLeadership(10, 3), first.applyLeadership(20, 2)

	fileSystem := vfs.NewMem()
	second := openFixture(t, fileSystem, 1)
	own := append(second.applyLeadership(10, 2), second.applyLeadership(30, 5)...)
	second.writeIndexedCheckpoint()
	second.machine.Close()

	restarted := openFixture(t, fileSystem, 1).machine
	for _, prefix := range append(own, shortened[1], protocol.LeadershipPrefix{}) {
		require.False(t, restarted.HasDiverged(1, prefix), "%+v", prefix)
	}
	for _, prefix := range append(replaced, shortened[2]) {
		require.True(t, restarted.HasDiverged(1, prefix), "%+v", prefix)
	}
}
