package roomstate_test

import (
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// openFixtureWithTable returns a function that damages a block which only a load of the room would read.
func openFixtureWithTable(t *testing.T, fileSystem *vfs.MemFS) (_ *fixture, flipBit func()) {
	f := openFixture(t, fileSystem, 1)
	writes, _ := generateWrites(2000, 500)
	f.createRoom(1, room, writes...)
	require.NoError(t, f.writeCheckpoint(1))
	path := findTablePath(t, fileSystem)
	return f, func() {
		file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer file.Close()
		info, err := file.Stat()
		require.NoError(t, err)
		value := make([]byte, 1)
		_, err = file.ReadAt(value, info.Size()/2)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{value[0] ^ 1}, info.Size()/2)
		require.NoError(t, err)
	}
}

func TestDamageInUnreadDataIsFoundAtStartup(t *testing.T) {
	fileSystem := vfs.NewMem()
	f, flipBit := openFixtureWithTable(t, fileSystem)
	f.machine.Close()
	flipBit()
	f = openFixture(t, fileSystem, 1)
	require.Len(t, f.positions, 1)
	f.world.RunFor(time.Second)
	require.Equal(t, []protocol.ShardID{1}, f.damagedShards)
}

func TestDamageInUnreadDataIsFoundWhileRunning(t *testing.T) {
	f, flipBit := openFixtureWithTable(t, vfs.NewMem())
	f.world.RunFor(7 * time.Hour)
	require.Empty(t, f.damagedShards)
	flipBit()
	f.world.RunFor(7 * time.Hour)
	require.Equal(t, []protocol.ShardID{1}, f.damagedShards)
}

func TestDamageInTheOnlyCopyLeavesOtherRoomsAvailable(t *testing.T) {
	const otherRoom = "board/other"
	f, flipBit := openFixtureWithTable(t, vfs.NewMem())
	f.isOnlyCopy = true
	writes, _ := generateWrites(10, 500)
	f.createRoom(1, otherRoom, writes...)
	require.NoError(t, f.writeCheckpoint(1))
	flipBit()
	f.world.RunFor(7 * time.Hour)
	require.Equal(t, 1, f.unrepairableCount)

	loadRoom := func(id protocol.RoomID) (page protocol.Page, err error) {
		f.machine.Load(1, id, protocol.KeyRange{MaxBytes: 4 << 20}, func(loaded protocol.Page, loadError error) { page, err = loaded, loadError })
		f.world.RunFor(5 * time.Second)
		return page, err
	}
	_, err := loadRoom(room)
	require.Error(t, err)
	page, err := loadRoom(otherRoom)
	require.NoError(t, err)
	require.Len(t, page.Entries, len(writes))
	f.createRoom(1, "board/new", writes...)
	require.NoError(t, f.writeCheckpoint(1))
	require.Empty(t, f.damagedShards)
}

// BenchmarkScrubPass measures the CPU cost of a pass. The tables are in memory.
func BenchmarkScrubPass(b *testing.B) {
	const entryCount, valueSize = 64 << 10, 1 << 10
	f := openFixture(b, vfs.NewMem(), 1)
	writes, _ := generateWrites(entryCount, valueSize)
	f.createRoom(1, room, writes...)
	require.NoError(b, f.writeCheckpoint(1))
	b.SetBytes(entryCount * valueSize)
	for b.Loop() {
		passCount := f.machine.GetScrubPassCount()
		require.True(b, f.world.RunUntil(7*time.Hour, func() bool { return f.machine.GetScrubPassCount() > passCount }))
	}
}

func findTablePath(t *testing.T, fileSystem vfs.FS) string {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	return fileSystem.PathJoin(directory, names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") })])
}

func TestScrubFindsAMissingTable(t *testing.T) {
	fileSystem := vfs.NewMem()
	f, _ := openFixtureWithTable(t, fileSystem)
	f.world.RunFor(time.Minute)
	require.NoError(t, fileSystem.Remove(findTablePath(t, fileSystem)))
	f.world.RunFor(7 * time.Hour)
	require.Equal(t, []protocol.ShardID{1}, f.damagedShards)
}

// truncatedFS makes the open tables end at offset 0 once isTruncated is set. A [vfs.MemFS] cannot truncate a file.
type truncatedFS struct {
	vfs.FS
	isTruncated *atomic.Bool
}

func (f truncatedFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || !strings.HasSuffix(path, ".sst") {
		return file, err
	}
	return truncatedFile{file, f.isTruncated}, nil
}

type truncatedFile struct {
	vfs.File
	isTruncated *atomic.Bool
}

func (f truncatedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.isTruncated.Load() {
		return 0, io.EOF
	}
	return f.File.ReadAt(buffer, offset)
}

func TestLoadFromATruncatedTableReportsCorruption(t *testing.T) {
	fileSystem := truncatedFS{vfs.NewMem(), &atomic.Bool{}}
	f := openFixture(t, fileSystem, 1)
	writes, _ := generateWrites(2000, 500)
	f.createRoom(1, room, writes...)
	require.NoError(t, f.writeCheckpoint(1))
	f.world.RunFor(time.Minute)
	fileSystem.isTruncated.Store(true)
	f.machine.Load(1, room, protocol.KeyRange{MaxBytes: 4 << 20}, func(_ protocol.Page, err error) { require.Error(t, err) })
	f.world.RunFor(5 * time.Second)
	require.Equal(t, []protocol.ShardID{1}, f.damagedShards)
}
