package roomstate_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

func isInTable(t *testing.T, fileSystem vfs.FS, data []byte) (isFound bool) {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			file, err := fileSystem.Open(fileSystem.PathJoin(directory, name))
			require.NoError(t, err)
			content, err := io.ReadAll(file)
			require.NoError(t, err)
			require.NoError(t, file.Close())
			isFound = isFound || bytes.Contains(content, data)
		}
	}
	return isFound
}

func TestErasureReachesTheKeysOfADroppedShard(t *testing.T) {
	fileSystem := vfs.NewMem()
	f := openFixture(t, fileSystem, 1)
	eraseRoom := func() { // Pebble deletes files in real time, and the fixture polls in virtual time.
		require.Eventually(t, func() bool {
			var results []error
			f.machine.EraseRoom(2, "t/a", false, func(err error) { results = append(results, err) })
			return f.world.RunUntil(time.Minute, func() bool { return len(results) > 0 }) && results[0] == nil
		}, 20*time.Second, time.Millisecond)
	}
	var values [4][256]byte
	var positions []replication.Position
	for shard := range protocol.ShardID(len(values)) {
		rand.Read(values[shard][:])
		f.createRoom(shard, "t/a", protocol.Write{Key: []byte("key"), Value: values[shard][:]})
		positions = append(positions, replication.Position{Shard: shard, Encoded: []byte("position")})
	}
	require.NoError(t, f.runOperation(func(done func(error)) { f.machine.Checkpoint(positions, done) }))
	eraseRoom() // moves the table to the last level
	require.NoError(t, f.runOperation(func(done func(error)) { f.machine.Drop(2, done) }))
	require.True(t, isInTable(t, fileSystem, values[2][100:116]))

	eraseRoom()
	require.False(t, isInTable(t, fileSystem, values[2][100:116]))
	for _, shard := range []protocol.ShardID{0, 1, 3} {
		entries, err := f.loadRoom(shard, "t/a")
		require.NoError(t, err)
		require.Equal(t, values[shard][:], entries[0].Value)
	}
}

func TestErasureWaitsForAnIncomingSnapshot(t *testing.T) {
	f, request := openFixture(t, vfs.NewMem(), 1), &protocol.EraseRequest{Shard: 2, Room: "t/a", Epoch: 2, CommitSeq: 2}
	require.NoError(t, f.machine.CheckApplied(request))
	writer := f.machine.BeginRestore(request.Shard)
	require.ErrorContains(t, f.machine.CheckApplied(request), "receiving a copy")

	writer.Abort()
	require.True(t, f.world.RunUntil(time.Minute, func() bool { return f.machine.CheckApplied(request) == nil }))
	require.EqualValues(t, 1, f.machine.GetCopyCount(request.Shard))
}

// An owner can commit and release under its epoch, so a pruning that was planned before would remove a room with data.
func TestOnlyAReleasedEmptyRoomIsPrunedAtOnceAndThenLeavesTheChangeIndex(t *testing.T) {
	const room = "t/a"
	f := openFixture(t, vfs.NewMem(), 1)
	planPruning := func(commands ...protocol.Command) (plan protocol.PrunePlan) {
		f.applyCommands(1, commands...)
		require.NoError(t, f.writeCheckpoint(1))
		require.NoError(t, f.runOperation(func(done func(error)) {
			f.machine.PlanRoomPruning(1, room, func(result protocol.PrunePlan, err error) {
				plan = result
				done(err)
			})
		}))
		return plan
	}
	findChange := func() (logIndex uint64) {
		require.NoError(t, f.runOperation(func(done func(error)) {
			f.machine.FindPrunedChange(1, room, func(result uint64, _ bool, err error) {
				logIndex = result
				done(err)
			})
		}))
		return logIndex
	}
	newCommit := func(commitSeq uint64, kind protocol.WriteKind) protocol.Command {
		writes := []protocol.Write{{Kind: kind, Key: []byte("key")}}
		return protocol.Command{Room: room, Epoch: 1, CommitSeq: commitSeq, Batch: protocol.Batch{Writes: writes}}
	}
	require.Zero(t, planPruning(protocol.Command{Operation: protocol.OpAcquire, Room: room, Owner: 7}, newCommit(1, protocol.WritePut)))
	require.Equal(t, protocol.PrunePlan{NeedsRelease: true}, planPruning(newCommit(2, protocol.WriteDelete)))
	plan := planPruning(protocol.Command{Operation: protocol.OpRelease, Room: room, Epoch: 1, CommitSeq: 2})
	require.Zero(t, findChange(), "the room still exists")

	require.Zero(t, planPruning(*plan.Prune))
	require.Equal(t, f.appliedIndex, findChange())
	planPruning(protocol.Command{Operation: protocol.OpExpireChanges, Room: "t/other", CommitSeq: findChange()})
	require.Zero(t, findChange())
}
