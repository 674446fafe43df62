package roomstate_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestCorruptBlockFailsBeforePebbleSearchesIt(t *testing.T) {
	fileSystem, value := vfs.NewMem(), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	f := openFixture(t, fileSystem, 1)
	f.isOnlyCopy = true
	f.createRoom(1, "t/a", protocol.Write{Key: []byte("key"), Value: value})
	require.NoError(t, f.writeCheckpoint(1))
	pattern := []byte(string(value[500_000:][:16]))
	corruptBlocks(t, fileSystem, pattern)

	_, err := f.loadRoom(1, "t/a")
	require.True(t, pebble.IsCorruptionError(err))
	require.ErrorContains(t, err, "has a checksum mismatch in the", "Pebble has verified the block itself")
	require.True(t, f.machine.IsUnrepairable())

	pattern[0] ^= 1
	corruptBlocks(t, fileSystem, pattern) // This reverts the flipped bit.
	entries, err := f.loadRoom(1, "t/a")
	require.NoError(t, err)
	require.Equal(t, []protocol.Entry{{Key: []byte("key"), Value: value}}, entries)
}
