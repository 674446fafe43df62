package roomstate_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestListOmitsARoomThatHasDeletedItsRoot(t *testing.T) {
	f, roomRecord := openFixture(t, vfs.NewMem(), 1), protocol.Write{Key: []byte("a"), Value: []byte("record")}
	f.createRoom(1, "t/deleted", roomRecord)
	f.createRoom(1, "t/deleted-by-a-message", roomRecord, protocol.Write{Key: []byte(app.ReceiptKeyPrefix + "t/sender")},
		protocol.Write{Key: append([]byte("b12345678"), app.TimerReceiptSweep)}, protocol.Write{Key: []byte(app.TaskKeyPrefix + "1")})
	f.createRoom(1, "t/kept", roomRecord, protocol.Write{Key: []byte(app.RootRecordKey), Value: []byte("value")})
	for _, state := range []string{"in memory", "after a checkpoint"} {
		export, err := f.machine.OpenExport(&protocol.ExportRequest{Shard: 1, Content: protocol.ExportIDs, MaxRooms: 10})
		require.NoError(t, err)
		var summaries []protocol.RoomSummary
		require.NoError(t, f.runOperation(func(done func(error)) {
			export.Read(func(reply *protocol.ExportReply, err error) {
				summaries = reply.Summaries
				done(err)
			})
		}))
		export.Close()
		require.Equal(t, []protocol.RoomSummary{{Room: "t/kept"}}, summaries, state)
		require.NoError(t, f.writeCheckpoint(1))
	}
}
