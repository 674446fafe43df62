package roomstate_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/replication"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

// visitRoom acquires and releases room, and returns its epoch.
func (f *fixture) visitRoom(room protocol.RoomID, keys ...string) protocol.Epoch {
	var writes []protocol.Write
	for _, key := range keys {
		writes = append(writes, protocol.Write{Key: []byte(key)})
	}
	return f.writeValues(room, writes...)
}

// writeValues is like visitRoom, with values.
func (f *fixture) writeValues(room protocol.RoomID, writes ...protocol.Write) protocol.Epoch {
	header := f.applyCommands(1, protocol.Command{Operation: protocol.OpAcquire, Room: room, Owner: 1})[0].Header
	commit := protocol.Command{Room: room, Epoch: header.Epoch, CommitSeq: header.CommitSeq + 1, Batch: protocol.Batch{Writes: writes}}
	f.applyCommands(1, commit, protocol.Command{Operation: protocol.OpRelease, Room: room, Epoch: header.Epoch, CommitSeq: commit.CommitSeq})
	return header.Epoch
}

// runPrunePass examines one room per step, up to the sweep, in a cluster below format 6.
func (f *fixture) runPrunePass() (pruned []protocol.RoomID, examinedCount int) {
	return f.runPrunePassAtFormat(0)
}

func (f *fixture) runPrunePassAtFormat(format protocol.Format) (pruned []protocol.RoomID, examinedCount int) {
	var cursor roomstate.PruneCursor
	for ; ; examinedCount++ {
		require.Less(f, examinedCount, 100)
		var commands []protocol.Command
		require.NoError(f, f.runOperation(func(done func(error)) {
			f.machine.PlanPruning(1, cursor, 1, func(planned []protocol.Command, next roomstate.PruneCursor, err error) {
				commands, cursor = planned, next
				done(err)
			})
		}))
		for index := range commands {
			commands[index].Format = format
		}
		for index, result := range f.applyCommands(1, commands...) {
			if commands[index].Operation == protocol.OpSweep {
				require.NoError(f, f.writeCheckpoint(1))
				return pruned, examinedCount
			}
			if result.Status == protocol.StatusOK {
				pruned = append(pruned, commands[index].Room)
			}
		}
	}
}

func TestPruningExaminesEachReleasedRoomOnceAfterAWholeGeneration(t *testing.T) {
	f := openFixture(t, vfs.NewMem(), 1)
	requirePass := func(expectedCount int, expectedRooms ...protocol.RoomID) {
		t.Helper()
		pruned, examinedCount := f.runPrunePass()
		require.Equal(t, expectedRooms, pruned)
		require.Equal(t, expectedCount, examinedCount)
	}
	f.visitRoom("t/data", "a", "oa", "odk")
	f.visitRoom("t/earlier", "a", "oa")
	f.createRoom(1, "t/owned")
	f.applyCommands(1, protocol.Command{Operation: protocol.OpRestore, Room: "t/restored", Owner: 1, NextEpoch: protocol.RestoreEpochGap},
		protocol.Command{Operation: protocol.OpRelease, Room: "t/restored", Epoch: protocol.RestoreEpochGap})
	requirePass(0)

	for _, room := range []protocol.RoomID{"t/empty", "t/revisited", "t/written"} {
		f.visitRoom(room, "a", "oa", "dsession")
	}
	requirePass(4, "t/earlier")

	f.visitRoom("t/revisited")
	require.NoError(t, f.writeCheckpoint(1))
	f.visitRoom("t/written", "odk") // the checkpoint has it as empty
	requirePass(3, "t/empty")
	requirePass(2, "t/revisited")
	requirePass(0)
	require.NotRegexp(t, "earlier|empty|revisited", string(f.readSnapshotAfterRetention()[0]))
	require.EqualValues(t, 3, f.visitRoom("t/revisited"))
}

func TestPruningKeepsTheRecordsOfDeletionsAfterAForcedRecoveryUntilFormat6(t *testing.T) {
	for isRecovered, expectedRooms := range map[bool][]protocol.RoomID{false: {"t/command", "t/empty", "t/handler"}, true: {"t/empty"}} {
		f := openFixture(t, vfs.NewMem(), 1)
		f.runPrunePass()
		f.visitRoom("t/empty", "a", "oa")
		f.writeValues("t/handler", newRecordWrite("", protocol.LifetimeRecord{LegacyDeletionTime: 1234}))
		metadata := protocol.RoomMetadata{HostState: wire.Append(nil, &protocol.HostState{LastRestore: protocol.RestoreRecord{Writer: 1, Epoch: 1}})}
		f.applyCommands(1, protocol.Command{Operation: protocol.OpRestore, Room: "t/command", Owner: 1, NextEpoch: 1},
			protocol.Command{Room: "t/command", Epoch: 1, CommitSeq: 1, Batch: protocol.Batch{Metadata: &metadata}},
			protocol.Command{Operation: protocol.OpRelease, Room: "t/command", Epoch: 1, CommitSeq: 1})
		position := replication.Position{Shard: 1, Encoded: []byte("position")}
		if isRecovered {
			f.writeFenceAtFormat(t, 1, protocol.FormatEpochPrefixes)
		} else {
			require.NoError(t, f.runOperation(func(done func(error)) { f.machine.Checkpoint([]replication.Position{position}, done) }))
		}
		f.runPrunePass()
		pruned, _ := f.runPrunePass()
		require.Equal(t, expectedRooms, pruned)
		if isRecovered {
			f.runPrunePassAtFormat(protocol.Format6)
			pruned, _ = f.runPrunePassAtFormat(protocol.Format6)
			require.Equal(t, []protocol.RoomID{"t/command", "t/handler"}, pruned)
			require.EqualValues(t, 1, f.readProvenance("t/command").Pruned.Deletion.Epoch)
			require.EqualValues(t, 1234, f.readProvenance("t/handler").Pruned.LegacyDeletionTime)
		}
	}
}

func TestPrunedRoomKeepsItsEpochFencedOnAReplicaFromASnapshot(t *testing.T) {
	const room = "t/a"
	source := openFixture(t, vfs.NewMem(), 1)
	source.createRoom(1, room, protocol.Write{Key: []byte("a")})
	streams := []protocol.StreamState{{Gateway: 9, GatewayView: 5, ID: 7, Ended: true}}
	source.applyCommands(1, protocol.Command{Room: room, Epoch: 1, CommitSeq: 2, Batch: protocol.Batch{Streams: streams}})
	require.NoError(t, source.writeCheckpoint(1))
	prune := protocol.Command{Operation: protocol.OpPrune, Room: room, Epoch: 1, Batch: protocol.Batch{
		Writes: []protocol.Write{{Kind: protocol.WriteDelete, Key: []byte("a")}},
	}}
	release := protocol.Command{Operation: protocol.OpRelease, Room: room, Epoch: 1, CommitSeq: 2}
	results := source.applyCommands(1, prune, release, prune)
	require.Equal(t, protocol.StatusFenced, results[0].Status, "the room has an owner")
	require.Equal(t, protocol.StatusOK, results[2].Status)

	require.Empty(t, source.readLastExportReply(&protocol.ExportRequest{Shard: 1}).Parts)

	require.NoError(t, source.writeCheckpoint(1))
	chunks := source.readSnapshotAfterRetention()
	require.EqualValues(t, roomstate.PrunedFormatVersion, chunks[0][0])
	require.NotContains(t, string(chunks[0]), room)
	target := openFixture(t, vfs.NewMem(), 2)
	require.False(t, target.hasPrunedFormat)
	target.restoreSnapshot(replication.Position{Shard: 1, Encoded: []byte("position")}, chunks)

	for _, f := range []*fixture{source, target} {
		require.True(t, f.hasPrunedFormat)
		release.Epoch, release.CommitSeq = 2, 0
		results := f.applyCommands(1, protocol.Command{Room: room, Epoch: 1, CommitSeq: 1},
			protocol.Command{Operation: protocol.OpAcquire, Room: room, Owner: 3}, release, prune)
		require.Equal(t, protocol.StatusFenced, results[0].Status, "a delayed commit")
		require.EqualValues(t, 2, results[1].Header.Epoch)
		require.Equal(t, streams, results[1].Tombstone.Streams)
		require.Equal(t, protocol.StatusFenced, results[3].Status, "a delayed prune")
	}
}
