package roomstate_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

func (f *fixture) stageRecovery(position replication.Position, fence protocol.ShardFence) (staged replication.StagedRecovery, err error) {
	err = f.runOperation(func(done func(error)) {
		f.machine.StageRecovery(position, fence, func(result replication.StagedRecovery, err error) {
			staged = result
			done(err)
		})
	})
	return staged, err
}

func (f *fixture) commitRecovery(position replication.Position, fence protocol.ShardFence) error {
	staged, err := f.stageRecovery(position, fence)
	if err != nil {
		return err
	}
	return f.runOperation(staged.Commit)
}

func TestStagedRecoveryChangesNothingUntilItsCommit(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	f := openFixture(t, fileSystem, 1)
	f.applyCommands(1, protocol.Command{Operation: protocol.OpAcquire, Room: "t/a", Owner: 7})
	require.NoError(t, f.writeCheckpoint(1))
	readDurableOwner := func() protocol.Incarnation {
		header, err := openFixture(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), 1).machine.GetHeader(1, "t/a")
		require.NoError(t, err)
		return header.Owner
	}

	fence := newFence(1, protocol.LatestFormat)
	staged, err := f.stageRecovery(replication.Position{Shard: 1, Encoded: []byte("position")}, fence)
	require.NoError(t, err)
	f.applyCommands(2, protocol.Command{Operation: protocol.OpAcquire, Room: "t/b", Owner: 7})
	require.NoError(t, f.writeCheckpoint(2))
	require.EqualValues(t, 7, readDurableOwner())

	require.NoError(t, f.runOperation(staged.Commit))
	require.Equal(t, protocol.FencedOwner, readDurableOwner())
}
