package roomstate_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestCorruptionIsKnownAfterACrashUntilTheDatabaseIsReplaced(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f, flipBit := openFixtureWithTable(t, fileSystem)
	syncParentDirectory(t, fileSystem)
	f.isOnlyCopy = true
	flipBit()
	_, err := f.loadRoom(1, room)
	require.Error(t, err)
	flipBit() // No scrub can find the corruption again.

	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	f = openFixture(t, fileSystem, 1)
	require.Len(t, f.positions, 1)
	require.True(t, f.machine.IsUnrepairable())
	f.world.RunFor(2 * time.Second)
	require.Equal(t, []protocol.ShardID{1}, f.damagedShards)
	f.machine.Close()
	require.False(t, openFixture(t, fileSystem, 1).machine.IsUnrepairable())
}

func TestFailedWriteOfTheCorruptionMarkerIsRepeated(t *testing.T) {
	fileSystem, fault := vfs.NewMem(), newFault(errorfs.OpCreate, syscall.ENOSPC)
	f, flipBit := openFixtureWithTable(t, fileSystem)
	f.machine.Close()
	flipBit()
	f = openFixture(t, errorfs.Wrap(fileSystem, fault), 1)
	f.isOnlyCopy = true
	fault.On()
	f.world.RunFor(3 * time.Second)
	require.True(t, f.machine.IsUnrepairable())
	fault.Off()
	f.world.RunFor(2 * time.Second)
	f.machine.Close()
	require.True(t, openFixture(t, fileSystem, 1).machine.IsUnrepairable())
}

func TestOnlyReadErrorsEndWithoutARepair(t *testing.T) {
	fileSystem, fault := vfs.NewMem(), newFault(errorfs.OpFileReadAt, syscall.EIO)
	f, flipBit := openFixtureWithTable(t, fileSystem)
	restart := func() {
		f.machine.Close()
		f = openFixture(t, errorfs.Wrap(fileSystem, fault), 1)
		f.isOnlyCopy = true
	}
	restart()
	fault.On()
	f.world.RunFor(2 * time.Minute)
	require.True(t, f.machine.IsUnrepairable())
	fault.Off()
	restart()
	require.True(t, f.machine.IsUnrepairable())
	f.world.RunFor(time.Minute)
	require.False(t, f.machine.IsUnrepairable())
	restart()
	require.False(t, f.machine.IsUnrepairable())

	flipBit()
	f.world.RunFor(2 * time.Second)
	flipBit()
	f.world.RunFor(2 * time.Minute)
	require.True(t, f.machine.IsUnrepairable(), "a disk that has returned wrong content must be replaced")
}

// syncParentDirectory makes the database's directory survive a crash of fileSystem.
func syncParentDirectory(t *testing.T, fileSystem vfs.FS) {
	parent, err := fileSystem.OpenDir(fileSystem.PathDir(directory))
	require.NoError(t, err)
	require.NoError(t, parent.Sync())
	require.NoError(t, parent.Close())
}
