package roomstate_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestPruningKeepsARoomWithARevocation(t *testing.T) {
	f := openFixture(t, vfs.NewMem(), 1)
	f.runPrunePass()
	f.visitRoom("t/empty", "a")
	f.visitRoom("t/revoked", "a", app.RevocationKeyPrefix+"subject")
	f.runPrunePass()
	pruned, _ := f.runPrunePass()
	require.Equal(t, []protocol.RoomID{"t/empty"}, pruned)
}
