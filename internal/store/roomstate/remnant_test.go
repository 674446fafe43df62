package roomstate_test

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

func newRecordWrite(pathHash string, record protocol.LifetimeRecord) protocol.Write {
	return protocol.Write{Key: []byte(app.DeletionKeyPrefix + pathHash), Value: wire.Append(nil, &record)}
}

// readProvenance visits room.
func (f *fixture) readProvenance(room protocol.RoomID) protocol.Provenance {
	f.visitRoom(room)
	header, err := f.machine.GetHeader(1, room)
	require.NoError(f, err)
	state, err := header.Metadata.DecodeHostState()
	require.NoError(f, err)
	require.Equal(f, state.Provenance.RecordedEpoch != 0, state.Provenance.RewindEpoch != 0, "each room of a recovered shard records its last rewind")
	state.Provenance.RewindEpoch = 0
	return state.Provenance
}

// pruneReleasedRooms runs the passes after which every empty room is pruned.
func (f *fixture) pruneReleasedRooms() (pruned []protocol.RoomID) {
	for range 3 {
		rooms, _ := f.runPrunePassAtFormat(protocol.Format6)
		pruned = append(pruned, rooms...)
	}
	return pruned
}

// listReplicas returns f, its store after a crash, and a replica from its snapshot.
func (f *fixture) listReplicas(t *testing.T, fileSystem *vfs.MemFS) []*fixture {
	follower := openFixture(t, vfs.NewMem(), 1)
	follower.restoreSnapshot(replication.Position{Shard: 1, Encoded: []byte("position")}, f.readSnapshot(1))
	return []*fixture{openFixture(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), 1), follower, f}
}

func TestDeletedYjsRoomIsPrunedAfterAForcedRecovery(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f := openFixture(t, fileSystem, 1)
	f.writeFence(t, 1)
	deletion := protocol.RoomPosition{Epoch: protocol.NewClockEpoch(fenceTime) + 1, DeletionCount: 1}
	rootRecord := protocol.LifetimeRecord{Deletion: deletion, LastDeletion: deletion}
	f.writeValues("t/deleted", newRecordWrite("", rootRecord))
	f.writeValues("t/parent", newRecordWrite("", protocol.LifetimeRecord{LastDeletion: deletion}), newRecordWrite("child", protocol.LifetimeRecord{Deletion: deletion}))
	f.visitRoom("t/empty", "a", "oa")
	require.Equal(t, []protocol.RoomID{"t/deleted", "t/empty", "t/parent"}, f.pruneReleasedRooms())

	for _, replica := range f.listReplicas(t, fileSystem) {
		for range 2 { // The successor passes the remnant on.
			require.Equal(t, protocol.Provenance{RecordedEpoch: 1, Pruned: rootRecord}, replica.readProvenance("t/deleted"))
			require.Equal(t, protocol.LifetimeRecord{LastDeletion: deletion}, replica.readProvenance("t/parent").Pruned)
			require.Equal(t, protocol.Provenance{RecordedEpoch: 1}, replica.readProvenance("t/empty"))
			require.Len(t, replica.pruneReleasedRooms(), 3)
		}
	}
	require.NotRegexp(t, "deleted|parent|empty", string(f.readSnapshotAfterRetention()[0]))
}

func TestRoomThatExistsAtAForcedRecoveryKeepsItsOwnRecordedEpoch(t *testing.T) {
	f := openFixture(t, vfs.NewMem(), 1)
	for range 5 {
		f.visitRoom("t/pruned")
	}
	f.visitRoom("t/existing", "odk")
	require.Equal(t, []protocol.RoomID{"t/pruned"}, f.pruneReleasedRooms())
	f.writeFence(t, 1)
	f.writeFence(t, 2)
	require.EqualValues(t, 6, f.readProvenance("t/pruned").RecordedEpoch)
	require.EqualValues(t, 1, f.readProvenance("t/existing").RecordedEpoch)

	f.writeValues("t/existing", protocol.Write{Kind: protocol.WriteDelete, Key: []byte("odk")})
	require.Len(t, f.pruneReleasedRooms(), 2)
	require.EqualValues(t, 1, f.readProvenance("t/existing").RecordedEpoch)
}

func TestVisitOutlastsPruningUntilADeletion(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f := openFixture(t, fileSystem, 1)
	record := protocol.LifetimeRecord{Visit: protocol.Visit{Position: protocol.RoomPosition{Epoch: 1}, Client: 7}}
	f.writeValues("t/visited", newRecordWrite("", record))
	require.Len(t, f.pruneReleasedRooms(), 1)
	for _, replica := range f.listReplicas(t, fileSystem) {
		require.Equal(t, protocol.Provenance{Pruned: record}, replica.readProvenance("t/visited"))
	}

	f.writeValues("t/visited", newRecordWrite("", protocol.LifetimeRecord{Deletion: protocol.RoomPosition{Epoch: 3, DeletionCount: 1}}))
	require.Len(t, f.pruneReleasedRooms(), 1)
	for _, replica := range f.listReplicas(t, fileSystem) {
		require.Zero(t, replica.readProvenance("t/visited"))
	}
}

func TestPrunedRoomContinuesAboveItsLastTaskID(t *testing.T) {
	f := openFixture(t, vfs.NewMem(), 1)
	clockEpoch := protocol.NewClockEpoch(fenceTime)
	f.applyCommands(1, protocol.Command{Operation: protocol.OpRaiseTombstone, Room: "shard/0", NextEpoch: clockEpoch})
	lastTaskID := clockEpoch + 1000
	require.Equal(t, clockEpoch+1, f.writeValues("t/a", protocol.Write{Key: []byte(app.LastTaskIDKey), Value: binary.AppendUvarint(nil, uint64(lastTaskID))}))
	require.Equal(t, []protocol.RoomID{"t/a"}, f.pruneReleasedRooms())
	require.Equal(t, lastTaskID+1, f.visitRoom("t/a"))
	require.Equal(t, protocol.Provenance{ClusterRestoreEpoch: clockEpoch}, f.readProvenance("t/a"))
}

func TestEmptyRoomWithACountedRestoreIsPrunedAtFormat6(t *testing.T) {
	const epoch = 20 * protocol.RestoreEpochGap
	f := openFixture(t, vfs.NewMem(), 1)
	f.applyCommands(1, protocol.Command{Operation: protocol.OpRestore, Room: "t/restored", Owner: 1, NextEpoch: epoch},
		protocol.Command{Operation: protocol.OpRelease, Room: "t/restored", Epoch: epoch})
	require.Len(t, f.pruneReleasedRooms(), 1)
	require.Equal(t, protocol.MinClockEpoch+1, f.visitRoom("t/other"))
}

func TestDeletionOfALegacyMarkerOutlastsPruningButNoErasure(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f := openFixture(t, fileSystem, 1)
	record := protocol.LifetimeRecord{Deletion: protocol.RoomPosition{Epoch: 1, DeletionCount: 1}}
	writes := []protocol.Write{newRecordWrite("", record), newRecordWrite("m", protocol.LifetimeRecord{HadLegacyMarker: true})}
	f.writeValues("t/deleted", writes...)
	require.Len(t, f.pruneReleasedRooms(), 1)
	record.HadLegacyMarker = true
	for _, replica := range f.listReplicas(t, fileSystem) {
		require.Equal(t, protocol.Provenance{Pruned: record}, replica.readProvenance("t/deleted"))
	}

	f.writeValues("t/erased", writes...)
	f.runPrunePassAtFormat(protocol.Format6)
	require.NoError(t, f.runOperation(func(done func(error)) {
		f.machine.PlanRoomPruning(1, "t/erased", func(plan protocol.PrunePlan, err error) {
			require.Nil(t, plan.Prune.Remnant)
			done(err)
		})
	}))
}
