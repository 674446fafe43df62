package roomstate_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

// unreadableFixture has stored room, and fails to read tables while fault is on.
type unreadableFixture struct {
	*fixture
	fileSystem vfs.FS
	fault      *errorfs.Toggle
}

func openUnreadableFixture(t *testing.T, errno syscall.Errno) *unreadableFixture {
	f := &unreadableFixture{fault: newFault(errorfs.OpFileReadAt, errno)}
	f.fileSystem = errorfs.Wrap(vfs.NewMem(), f.fault)
	f.fixture = openFixture(t, f.fileSystem, 1)
	writes, _ := generateWrites(2000, 500)
	f.createRoom(1, room, writes...)
	f.createRoom(1, room+"/"+protocol.RoomID(make([]byte, 100)), writes...)
	require.NoError(t, f.writeCheckpoint(1))
	f.restartMachine()
	f.fault.On()
	return f
}

func (f *unreadableFixture) restartMachine() {
	f.machine.Close()
	f.fixture = openFixture(f.TB, f.fileSystem, 1)
	f.isOnlyCopy, f.format = true, protocol.Format7
}

func (f *unreadableFixture) replaceValues(commitSeq uint64, value string) {
	writes := []protocol.Write{{Kind: protocol.WriteDeleteRange}, {Key: []byte("key"), Value: []byte(value)}}
	results := f.applyCommands(1, protocol.Command{Room: room, Epoch: 1, CommitSeq: commitSeq, Batch: protocol.Batch{Writes: writes}})
	require.Equal(f, protocol.StatusNotLeader, results[0].Status)
}

func (f *unreadableFixture) requireValue(value string) {
	_, err := f.machine.GetHeader(1, room) // A load follows a check of the header.
	require.NoError(f, err)
	f.requireEntries([]protocol.Entry{{Key: []byte("key"), Value: []byte(value)}})
}

func TestPostponedCommandsApplyInOrderOnceTheReadErrorEnds(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOMEM} {
		f := openUnreadableFixture(t, errno)
		f.replaceValues(2, "second")
		f.replaceValues(3, "third")
		f.fault.Off()
		request := &protocol.ExportRequest{Shard: 1}
		_, err := f.machine.OpenExport(request)
		require.ErrorContains(t, err, "is unreadable", "the stored room is stale")

		f.world.RunFor(2 * time.Second)
		export, err := f.machine.OpenExport(request)
		require.NoError(t, err)
		export.Close()
		f.requireValue("third")
		require.NoError(t, f.writeCheckpoint(1))
		require.Empty(t, f.damagedShards)
		f.restartMachine()
		f.requireValue("third")
	}
}

func TestPostponedCommandsSurviveARestartAndASnapshot(t *testing.T) {
	f := openUnreadableFixture(t, syscall.EIO)
	f.replaceValues(2, "second")
	f.fault.Off()
	require.NoError(t, f.writeCheckpoint(1))
	receiver := &unreadableFixture{fixture: openFixture(t, vfs.NewMem(), 1)}
	receiver.restoreSnapshot(replication.Position{Shard: 1, Encoded: []byte("position")}, f.readSnapshot(1))
	receiver.requireValue("second")
	f.restartMachine()
	f.requireValue("second")
}

func TestForcedRecoveryIncludesPostponedCommandsThatItCanApply(t *testing.T) {
	f := openUnreadableFixture(t, syscall.ENOMEM)
	f.replaceValues(2, "second")
	position, fence := replication.Position{Shard: 1, Encoded: []byte("position")}, newFence(1, protocol.LatestFormat)
	require.ErrorIs(t, f.commitRecovery(position, fence), syscall.ENOMEM)
	f.fault.Off()
	require.NoError(t, f.commitRecovery(position, fence))
	f.requireValue("second")
}

func TestCommandsThatCannotWaitEndTheReplica(t *testing.T) {
	commit := protocol.Command{Room: room, Epoch: 1, CommitSeq: 2}
	for name, apply := range map[string]func(*unreadableFixture){
		"an earlier format": func(f *unreadableFixture) {
			f.format = protocol.Format6
			f.applyCommands(1, commit)
		},
		"too many bytes": func(f *unreadableFixture) {
			large := commit
			large.Batch.Writes = []protocol.Write{{Key: []byte("key"), Value: make([]byte, 9<<20)}}
			f.applyCommands(1, large, large)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := openUnreadableFixture(t, syscall.EIO)
			apply(f)
			require.Equal(t, []protocol.ShardID{1}, f.damagedShards)
		})
	}
}

// See journal/bugs/corrupt-header-block-ends-whole-unreplicated-shard.md.
func TestPruningOfAnUnreadableRoomKeepsTheReplica(t *testing.T) {
	if knownissue.ExpectFailure(t, "the replica has stopped") {
		return
	}
	f := openUnreadableFixture(t, syscall.EIO)
	f.applyCommands(1, protocol.Command{Operation: protocol.OpPrune, Room: room, Epoch: 1})
	require.Empty(t, f.damagedShards, "the replica has stopped")
}
