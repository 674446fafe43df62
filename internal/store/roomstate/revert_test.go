package roomstate_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRevertShardKeepsOnlyTheCheckpointedRooms(t *testing.T) {
	f := openFixture(t, vfs.NewMem(), 1)
	write := protocol.Write{Key: []byte("key"), Value: []byte("value")}
	f.createRoom(1, "t/stored", write)
	require.NoError(t, f.writeCheckpoint(1))
	f.applyCommands(1, protocol.Command{Operation: protocol.OpRelease, Room: "t/stored", Epoch: 1, CommitSeq: 1})
	for _, shard := range []protocol.ShardID{1, 2} { // Shard 2 has no checkpoint.
		f.createRoom(shard, "t/dirty", write)
		f.machine.RevertShard(shard)
		header, err := f.machine.GetHeader(shard, "t/dirty")
		require.NoError(t, err)
		require.False(t, header.Exists())
	}
	require.Equal(t, []protocol.RoomID{"t/stored"}, f.listRoomsOfOwner(1))
	require.Zero(t, f.machine.GetDirtyBytes())
	require.Empty(t, f.damagedShards)
}
