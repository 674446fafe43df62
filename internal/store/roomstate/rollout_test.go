package roomstate_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestErasingAnEmptyRoomOfARolloutLeavesNoTraceOfItsID(t *testing.T) {
	const room = "t/tracked"
	f := openFixture(t, vfs.NewMem(), 1)
	f.runPrunePass() // The release index begins with the second generation.
	f.applyCommands(1,
		protocol.Command{Operation: protocol.OpAcquire, Room: room, Owner: 7},
		protocol.Command{Operation: protocol.OpTransfer, Room: room, Epoch: 1, Owner: protocol.RolloutOwner},
	)
	require.NoError(t, f.writeCheckpoint(1))
	countRooms := func() int { return f.machine.CountOwnedRooms(1, func(protocol.Incarnation) bool { return true }) }
	require.Equal(t, 1, countRooms())

	var plan protocol.PrunePlan
	require.NoError(t, f.runOperation(func(done func(error)) {
		f.machine.PlanRoomPruning(1, room, func(result protocol.PrunePlan, err error) {
			plan = result
			done(err)
		})
	}))
	require.NotNil(t, plan.Prune)
	require.Equal(t, protocol.StatusOK, f.applyCommands(1, *plan.Prune)[0].Status)
	f.applyCommands(1, protocol.Command{Operation: protocol.OpExpireChanges, Room: "t/other", CommitSeq: f.appliedIndex})
	require.NoError(t, f.writeCheckpoint(1))
	require.Zero(t, countRooms())
	require.NotContains(t, string(bytes.Join(f.readSnapshot(1), nil)), room)
}
