package roomstate_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRoomLoadsBesideACorruptBlockThatHasNoneOfItsKeys(t *testing.T) {
	if knownissue.ExpectFailure(t, "checksum mismatch") {
		return
	}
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
	f = openFixture(t, fileSystem, 1)
	f.isOnlyCopy = true
	corruptBlocks(t, fileSystem, value[:16])

	_, err := f.loadRoom(1, "t/m5")
	require.NoError(t, err)
}
