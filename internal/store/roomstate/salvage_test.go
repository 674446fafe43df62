package roomstate_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

// corruptBlocks flips a bit at every occurrence of each of patterns in the oldest table.
func corruptBlocks(t *testing.T, fileSystem vfs.FS, patterns ...[]byte) {
	corruptBlocksOfTable(t, fileSystem, 0, patterns...)
}

func corruptBlocksOfTable(t *testing.T, fileSystem vfs.FS, tableIndex int, patterns ...[]byte) {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	slices.Sort(names)
	table := slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") })[tableIndex]
	file, err := fileSystem.OpenReadWrite(fileSystem.PathJoin(directory, table), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	for _, pattern := range patterns {
		for offset := bytes.Index(data, pattern); offset >= 0; offset = bytes.Index(data, pattern) {
			data[offset] ^= 1
			_, err = file.WriteAt([]byte{data[offset]}, int64(offset))
			require.NoError(t, err)
		}
	}
}

func TestFenceCoversEveryReadableRoomOfACorruptShard(t *testing.T) {
	fileSystem, random := vfs.NewCrashableMem(), rand.NewChaCha8([32]byte{})
	f := openFixture(t, fileSystem, 1)
	var rooms []protocol.RoomID
	var values [][]byte
	for index := range 1000 {
		data := make([]byte, 200)
		_, _ = random.Read(data)
		rooms = append(rooms, protocol.RoomID(fmt.Sprintf("t/%04d%x", index, data[:100])))
		values = append(values, data[100:])
		f.createRoom(1, rooms[index], protocol.Write{Key: []byte(app.SessionKeyPrefix + "1")}, protocol.Write{Key: []byte("key"), Value: values[index]})
	}
	require.NoError(t, f.writeCheckpoint(1))
	// A newer table has this header, in the key range of a corrupt block.
	f.applyCommands(1, protocol.Command{Room: rooms[301], Epoch: 1, CommitSeq: 2})
	require.NoError(t, f.writeCheckpoint(1))
	fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
	f = openFixture(t, fileSystem, 1)
	f.isOnlyCopy = true
	corruptBlocks(t, fileSystem, []byte(rooms[300][100:116]), []byte(rooms[700][100:116]))

	fence := newFence(1, protocol.LatestFormat)
	position := replication.Position{Shard: 1, Encoded: []byte("position")}
	require.NoError(t, f.commitRecovery(position, fence))
	for _, index := range []int{0, 301, 500, 999} {
		header, err := f.machine.GetHeader(1, rooms[index])
		require.NoError(t, err)
		require.Equal(t, fence.ClockEpoch, header.Epoch, "room %d", index)
	}
	for _, index := range []int{300, 700} {
		_, err := f.machine.GetHeader(1, rooms[index])
		require.Error(t, err, "a lost room must not look absent")
	}
	for _, room := range rooms {
		if header, err := f.machine.GetHeader(1, room); err == nil {
			require.Equal(t, protocol.FencedOwner, header.Owner)
		}
	}
	entries, err := f.loadRoom(1, rooms[999])
	require.NoError(t, err)
	require.Equal(t, []protocol.Entry{{Key: []byte("key"), Value: values[999]}}, entries)
}

func TestReplacedDatabaseIsNoLongerUnrepairable(t *testing.T) {
	f, flipBit := openFixtureWithTable(t, vfs.NewMem())
	f.isOnlyCopy = true
	flipBit()
	f.world.RunFor(7 * time.Hour)
	require.True(t, f.machine.IsUnrepairable())
	f.isOnlyCopy = false
	f.world.RunFor(2 * time.Second)
	require.Equal(t, []protocol.ShardID{1}, f.damagedShards)
	require.False(t, f.machine.IsUnrepairable())
}

func TestFenceEndsSessionsBesideACorruptBlockOfValues(t *testing.T) {
	fileSystem := vfs.NewMem()
	f := openFixture(t, fileSystem, 1)
	f.isOnlyCopy = true
	var values [][]byte
	random := rand.NewChaCha8([32]byte{})
	for index := range 10 {
		values = append(values, make([]byte, 20_000))
		_, _ = random.Read(values[index])
		f.createRoom(1, protocol.RoomID(fmt.Sprint("t/", index)),
			protocol.Write{Key: []byte(app.SessionKeyPrefix + "1")}, protocol.Write{Key: []byte("key"), Value: values[index]})
	}
	require.NoError(t, f.writeCheckpoint(1))
	corruptBlocks(t, fileSystem, values[5][100:116])

	fence := newFence(1, protocol.LatestFormat)
	position := replication.Position{Shard: 1, Encoded: []byte("position")}
	require.NoError(t, f.commitRecovery(position, fence))
	entries, err := f.loadRoom(1, "t/9")
	require.NoError(t, err)
	require.Equal(t, []protocol.Entry{{Key: []byte("key"), Value: values[9]}}, entries)
}
