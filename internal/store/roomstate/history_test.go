package roomstate_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestHistoryOfAFollowerDoesNotDisplaceThatOfALeader(t *testing.T) {
	const followedShard = changeShard + 1
	f := openFixture(t, vfs.NewMem(), 1)
	f.createRoom(changeShard, "t/led")
	f.createRoom(followedShard, "t/empty")
	base := f.exportChanges(protocol.ExportIncrement, nil, func() {})
	f.machine.RenewHistoryLease(1, protocol.ShardPosition{Shard: followedShard, Index: f.appliedIndex}, false)
	f.createRoom(followedShard, "t/followed", protocol.Write{Key: []byte("key"), Value: make([]byte, 10<<20)})
	for range 60 {
		f.putValue("t/led", "key", make([]byte, 1<<20))
	}
	require.True(t, f.exportChanges(protocol.ExportIncrement, &base.Position, func() {}).Parts[0].IsDelta)
}
