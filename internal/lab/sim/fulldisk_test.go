package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

// setFreeSpace waits until the stores treat the level as lasting.
func (r countedRoom) setFreeSpace(freeBytes uint64) {
	for _, m := range r.cluster.listMachines(protocol.RoleStore) {
		m.disk.files.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: diskSize, AvailBytes: freeBytes, UsedBytes: diskSize - freeBytes})
	}
	r.world.RunFor(5 * time.Second)
}

func TestMoveOnExhaustedDisksFailsPromptly(t *testing.T) {
	t.Parallel()
	r := startCountedRoom(t)
	r.fillBoard(1)
	r.setFreeSpace(0)
	var moveError error
	admin.Start(r.cluster.operator, admin.Move, admin.MoveRequest{Room: "whiteboard/a"}, time.Minute, func(_ admin.MoveResult, err error) { moveError = err })
	r.world.RunFor(time.Second)
	require.Error(t, moveError)
}

// Below the reserve, stores accept a transfer and refuse a put.
func TestMoveBehindARefusedCommitDoesNotStopTheRoom(t *testing.T) {
	t.Parallel()
	r := startCountedRoom(t)
	r.fillBoard(1)
	viewer, writer := r.dialClient(""), r.dialClient("")
	r.world.RunFor(3 * time.Second)
	r.setFreeSpace(store.DefaultDiskReserveBytes - 1)

	source, leader := r.lastCommitter.Machine(), string(r.cluster.status.Shards[1].Leader)
	r.world.Network.SetBlocked(leader, source, true) // the refusal arrives after the transfer was submitted
	writer.Send([]byte(`{"op":"put","id":1,"key":"k","value":1}`), false)
	r.world.RunFor(10 * time.Millisecond)
	admin.Start(r.cluster.operator, admin.Move, admin.MoveRequest{Room: "whiteboard/a"}, time.Second, func(admin.MoveResult, error) {})
	r.world.RunFor(50 * time.Millisecond)
	r.world.Network.SetBlocked(leader, source, false)
	r.world.RunFor(time.Second)

	reader := r.dialClient("")
	r.world.RunFor(time.Second)
	require.NotEmpty(t, reader.messages, "the room sent no snapshot")
	require.Equal(t, protocol.CloseTryAgainLater, writer.closeCode)
	require.Zero(t, viewer.closeCode)
}
