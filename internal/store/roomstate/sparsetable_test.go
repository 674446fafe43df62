package roomstate_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRoomLoadsBesideACorruptBlockThatHasNoneOfItsKeys(t *testing.T) {
	fileSystem, random := vfs.NewCrashableMem(), rand.NewChaCha8([32]byte{})
	f := openFixture(t, fileSystem, 1)
	value := make([]byte, 100)
	_, _ = random.Read(value)
	f.createRoom(1, "t/a", protocol.Write{Key: []byte("key"), Value: value})
	f.createRoom(1, "t/z", protocol.Write{Key: []byte("key"), Value: []byte("last")})
	require.NoError(t, f.writeCheckpoint(1))
	for index := range 10 {
		f.createRoom(1, protocol.RoomID(fmt.Sprint("t/m", index)), protocol.Write{Key: []byte("key"), Value: []byte("intact")})
	}
	require.NoError(t, f.writeCheckpoint(1))
	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	corruptBlocks(t, fileSystem, value[:16])
	f = openFixture(t, fileSystem, 1)
	f.isOnlyCopy = true
	require.Len(t, f.positions, 1, "the corrupt block has only an earlier position")

	entries, err := f.loadRoom(1, "t/m5")
	require.NoError(t, err)
	require.Equal(t, []protocol.Entry{{Key: []byte("key"), Value: []byte("intact")}}, entries)
	f.world.RunFor(2 * time.Second)
	require.True(t, f.machine.IsUnrepairable())

	header, err := f.machine.GetHeader(1, "t/new")
	require.NoError(t, err)
	require.False(t, header.Exists())
	for _, room := range []protocol.RoomID{"t/a", "t/z"} {
		_, err = f.loadRoom(1, room)
		require.Error(t, err, "a lost room must not look empty")
		_, err = f.machine.GetHeader(1, room)
		require.Error(t, err, "a lost room must not look absent")
	}
}

// The corrupt block has only the deletion, so a read that skipped it would return the deleted value.
func TestLoadFailsIfACorruptBlockHasADeletionOfItsRoom(t *testing.T) {
	fileSystem, value := vfs.NewCrashableMem(), make([]byte, 100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	f := openFixture(t, fileSystem, 1)
	f.createRoom(1, "t/m", protocol.Write{Key: []byte("key"), Value: []byte("deleted")})
	require.NoError(t, f.writeCheckpoint(1))
	f.createRoom(1, "t/a", protocol.Write{Key: []byte("key"), Value: value})
	deletion := protocol.Write{Kind: protocol.WriteDelete, Key: []byte("key")}
	f.applyCommands(1, protocol.Command{Room: "t/m", Epoch: 1, CommitSeq: 2, Batch: protocol.Batch{Writes: []protocol.Write{deletion}}})
	require.NoError(t, f.writeCheckpoint(1))
	f.isOnlyCopy = true
	corruptBlocksOfTable(t, fileSystem, 1, value[:16])

	_, err := f.loadRoom(1, "t/m")
	require.Error(t, err)
}
