package roomstate_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/replication"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

const restoreOwner protocol.Incarnation = 9

// fenceTime is that of every forced recovery.
var fenceTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func newFence(number uint32, format protocol.Format) protocol.ShardFence {
	return protocol.NewShardFence(protocol.ForcedRecovery{Shard: 1, Number: number}, format, fenceTime, time.Time{})
}

// createRoomsToFence creates an owned, a released and a restoring room in shard 1, whose IDs end with suffix.
func (f *fixture) createRoomsToFence(suffix protocol.RoomID) {
	writes := []protocol.Write{{Key: []byte(app.SessionKeyPrefix + "1")}, {Key: []byte("key"), Value: []byte("value")}}
	f.createRoom(1, "t/owned"+suffix, writes...)
	f.createRoom(1, "t/released"+suffix, writes...)
	batch := protocol.Batch{Streams: []protocol.StreamState{{Gateway: 5, ID: 1}}, Metadata: &protocol.RoomMetadata{AlarmTime: 7}}
	f.applyCommands(1,
		protocol.Command{Room: "t/owned" + suffix, Epoch: 1, CommitSeq: 2, Batch: batch},
		protocol.Command{Operation: protocol.OpRelease, Room: "t/released" + suffix, Epoch: 1, CommitSeq: 1},
		protocol.Command{Operation: protocol.OpRestore, Room: "t/restoring" + suffix, Owner: restoreOwner, NextEpoch: 1})
}

func (f *fixture) listRoomsOfOwner(owner protocol.Incarnation) (rooms []protocol.RoomID) {
	require.NoError(f, f.runOperation(func(done func(error)) {
		isOwner := func(other protocol.Incarnation) bool { return other == owner }
		if !f.machine.ScanOwners(1, isOwner, roomstate.IndexEntry{}, 100, func(entries []roomstate.IndexEntry, err error) {
			for _, entry := range entries {
				rooms = append(rooms, entry.Room)
			}
			done(err)
		}) {
			done(nil)
		}
	}))
	return rooms
}

func (f *fixture) requireFencedRooms(roomEpoch, absentEpoch protocol.Epoch) {
	getHeader := func(shard protocol.ShardID, room protocol.RoomID) *protocol.RoomHeader {
		header, err := f.machine.GetHeader(shard, room)
		require.NoError(f, err)
		return header
	}
	for _, suffix := range []protocol.RoomID{"-dirty", "-stored"} {
		for _, room := range []protocol.RoomID{"t/owned" + suffix, "t/released" + suffix} {
			require.Equal(f, roomEpoch, getHeader(1, room).Epoch)
			entries, err := f.loadRoom(1, room)
			require.NoError(f, err)
			require.Equal(f, []protocol.Entry{{Key: []byte("key"), Value: []byte("value")}}, entries)
		}
		require.EqualValues(f, uint64(protocol.RevokedSeq), getHeader(1, "t/owned"+suffix).Streams[0].TrimmedSeq)
		require.Zero(f, getHeader(1, "t/released"+suffix).Owner)
		require.True(f, getHeader(1, "t/restoring"+suffix).IsRestoring())
		require.Equal(f, roomEpoch, getHeader(1, "t/restoring"+suffix).Epoch)
	}
	require.Equal(f, absentEpoch, getHeader(1, "t/absent").Epoch)
	require.False(f, getHeader(1, "t/absent").Exists())
	require.Zero(f, getHeader(2, "t/absent").Epoch)
	require.Empty(f, f.listRoomsOfOwner(1))
	require.Equal(f, []protocol.RoomID{"t/owned-dirty", "t/owned-stored"}, f.listRoomsOfOwner(protocol.FencedOwner))
	require.Equal(f, []protocol.RoomID{"t/restoring-dirty", "t/restoring-stored"}, f.listRoomsOfOwner(restoreOwner))
	require.NoError(f, f.runOperation(func(done func(error)) {
		f.machine.ScanAlarms(1, 7, roomstate.IndexEntry{}, 100, func(entries []roomstate.IndexEntry, err error) {
			require.Len(f, entries, 2)
			done(err)
		})
	}))
}

func TestCheckpointFencesStoredChangedAndAbsentRooms(t *testing.T) {
	for format, epochs := range map[protocol.Format]struct{ room, absent protocol.Epoch }{
		protocol.FormatRollouts:      {protocol.NewEpoch(1, 1), protocol.NewEpoch(1, 0)},
		protocol.FormatEpochPrefixes: {protocol.NewEpoch(1, 1), protocol.NewEpoch(1, 0)},
		protocol.Format6:             {protocol.NewClockEpoch(fenceTime), protocol.NewClockEpoch(fenceTime)},
	} {
		t.Run(fmt.Sprint("format=", format), func(t *testing.T) {
			fileSystem := vfs.NewCrashableMem()
			f := openFixture(t, fileSystem, 1)
			f.createRoomsToFence("-stored")
			require.NoError(t, f.writeCheckpoint(1))
			f.createRoomsToFence("-dirty")
			f.applyCommands(1, protocol.Command{Room: "t/owned-stored", Epoch: 1, CommitSeq: 3})

			fence := newFence(1, format)
			position := replication.Position{Shard: 1, Encoded: []byte("position")}
			require.NoError(t, f.commitRecovery(position, fence))
			f.requireFencedRooms(epochs.room, epochs.absent)
			require.True(t, f.hasPrunedFormat)

			openFixture(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), 1).requireFencedRooms(epochs.room, epochs.absent)
			follower := openFixture(t, vfs.NewMem(), 1)
			follower.restoreSnapshot(position, f.readSnapshot(1))
			follower.requireFencedRooms(epochs.room, epochs.absent)
		})
	}
}

func TestFenceBelowFormat6RecordsTheLostPeriod(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f := openFixture(t, fileSystem, 1)
	const lastEntryTime = 1234
	f.appliedIndex++
	f.machine.Apply(1, f.appliedIndex, roomstate.AppendTimeMark(roomstate.BeginEntry(nil), new(wire.Codec), time.UnixMilli(lastEntryTime)), nil)
	require.NoError(t, f.writeCheckpoint(1))
	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	f = openFixture(t, fileSystem, 1)

	fence := newFence(1, protocol.FormatEpochPrefixes)
	position := replication.Position{Shard: 1, Encoded: []byte("position")}
	require.NoError(t, f.commitRecovery(position, fence))
	follower := openFixture(t, vfs.NewMem(), 1)
	follower.restoreSnapshot(position, f.readSnapshot(1))
	for _, replica := range []*fixture{openFixture(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), 1), follower, f} {
		var periods []protocol.LostPeriod
		acquisition := encodeEntry(protocol.Command{Operation: protocol.OpAcquire, Room: "t/absent", Owner: 1})
		replica.machine.Apply(1, replica.appliedIndex+1, acquisition, func(result protocol.Result) { periods = result.LostPeriods })
		require.Len(t, periods, 1)
		require.EqualValues(t, lastEntryTime, periods[0].StartTime)
		require.Greater(t, periods[0].EndTime, periods[0].StartTime)
		require.Equal(t, fence.Number, periods[0].EpochPrefix)
	}
}
