package roomstate_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

func (f *fixture) writeFence(t *testing.T, number uint32) {
	f.writeFenceAtFormat(t, number, protocol.LatestFormat)
}

func (f *fixture) writeFenceAtFormat(t *testing.T, number uint32, format protocol.Format) {
	fence := newFence(number, format)
	position := replication.Position{Shard: 1, Encoded: []byte("position")}
	require.NoError(t, f.commitRecovery(position, fence))
}

// fenceUnreadableRoom fences shard 1 while the header and the values of room are unreadable, and returns a disk on which they are readable again.
func fenceUnreadableRoom(t *testing.T, format protocol.Format) (fileSystem *vfs.MemFS, room protocol.RoomID) {
	fileSystem = vfs.NewCrashableMem()
	f, random := openFixture(t, fileSystem, 1), rand.NewChaCha8([32]byte{})
	for index := range 1000 {
		data := make([]byte, 100)
		_, _ = random.Read(data)
		id := protocol.RoomID(fmt.Sprintf("t/%04d%x", index, data))
		f.createRoom(1, id, protocol.Write{Key: []byte(app.SessionKeyPrefix + "1")}, protocol.Write{Key: []byte("key"), Value: []byte("value")})
		if index == 300 {
			room = id
		}
	}
	require.NoError(t, f.writeCheckpoint(1))
	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	f = openFixture(t, fileSystem, 1)
	f.isOnlyCopy = true
	pattern := []byte(room[100:116])
	corruptBlocks(t, fileSystem, pattern)
	f.writeFenceAtFormat(t, 1, format)
	_, err := f.machine.GetHeader(1, room)
	require.Error(t, err)

	pattern[0] ^= 1
	corruptBlocks(t, fileSystem, pattern) // This reverts the flipped bits.
	return fileSystem.CrashClone(vfs.CrashCloneCfg{}), room
}

func TestFenceCoversARoomWhoseCorruptBlockBecomesReadable(t *testing.T) {
	clockEpoch := protocol.NewClockEpoch(fenceTime)
	testDeferredFence(t, protocol.Format6, clockEpoch, clockEpoch, clockEpoch+2*protocol.LostEpochGap)
	testDeferredFence(t, protocol.FormatEpochPrefixes, protocol.NewEpoch(1, 1), protocol.NewEpoch(1, 0), protocol.NewEpoch(2, 1))
}

// testDeferredFence expects roomEpoch and absentEpoch after one fence, and secondEpoch after another.
func testDeferredFence(t *testing.T, format protocol.Format, roomEpoch, absentEpoch, secondEpoch protocol.Epoch) {
	fileSystem, room := fenceUnreadableRoom(t, format)
	requireEpoch := func(f *fixture, id protocol.RoomID, expected protocol.Epoch) {
		t.Helper()
		header, err := f.machine.GetHeader(1, id)
		require.NoError(t, err)
		require.Equal(t, expected, header.Epoch)
	}
	source, follower := openFixture(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), 1), openFixture(t, vfs.NewCrashableMem(), 1)
	follower.restoreSnapshot(replication.Position{Shard: 1, Encoded: []byte("position")}, source.readSnapshot(1))
	for _, f := range []*fixture{source, follower} {
		results := f.applyCommands(1,
			protocol.Command{Room: room, Epoch: 1, CommitSeq: 2},
			protocol.Command{Operation: protocol.OpAcquire, Room: room, Owner: 7, View: 2, Activation: 1, Replace: protocol.FencedOwner},
			protocol.Command{Operation: protocol.OpAcquire, Room: "t/new", Owner: 7, View: 2, Activation: 1})
		require.Equal(t, protocol.StatusFenced, results[0].Status, "the earlier owner has committed")
		require.Equal(t, protocol.StatusOK, results[1].Status)
		require.NoError(t, f.writeCheckpoint(1))
		entries, err := f.loadRoom(1, room)
		require.NoError(t, err)
		require.Equal(t, []protocol.Entry{{Key: []byte("key"), Value: []byte("value")}}, entries)

		f.machine.RevertShard(1) // The stored headers are not fenced twice.
		requireEpoch(f, room, roomEpoch+1)
		requireEpoch(f, "t/new", absentEpoch+1)
	}

	f := openFixture(t, fileSystem, 1)
	f.writeFenceAtFormat(t, 2, format)
	requireEpoch(f, room, secondEpoch)
}

func TestFenceBelowFormat5CoversARoomWhoseCorruptBlockBecomesReadable(t *testing.T) {
	fileSystem, room := fenceUnreadableRoom(t, protocol.FormatRollouts)
	results := openFixture(t, fileSystem, 1).applyCommands(1, protocol.Command{Room: room, Epoch: 1, CommitSeq: 2})
	require.Equal(t, protocol.StatusFenced, results[0].Status, "the earlier owner has committed")
}
