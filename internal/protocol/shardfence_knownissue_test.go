package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// journal/bugs/two-owners-acknowledge-after-forced-recovery.md says why hosts of 0.4.0 allow no larger increment.
func TestFenceBelowFormat5ExceedsTheEpochOfALostRestore(t *testing.T) {
	if knownissue.ExpectFailure(t, `the epoch must exceed that of the lost restore`) {
		return
	}
	const storedEpoch protocol.Epoch = 5
	fence := protocol.NewShardFence(protocol.ForcedRecovery{Shard: 1, Generation: 1, Number: 1}, protocol.ForcedRecovery{}, protocol.FormatRollouts)
	fenced := fence.FenceHeader(protocol.RoomHeader{Epoch: storedEpoch})
	require.Greater(t, fenced.Epoch, storedEpoch+protocol.RestoreEpochGap, "the epoch must exceed that of the lost restore")
}

// The lost restore brought the prefix of a cluster with three forced recoveries. See journal/bugs/two-owners-acknowledge-after-forced-recovery.md.
func TestFenceExceedsTheEpochOfALostRestoreFromAnotherCluster(t *testing.T) {
	const failure = "the epoch must exceed that of the lost restore"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	fence := protocol.NewShardFence(protocol.ForcedRecovery{Shard: 1, Generation: 1, Number: 1}, protocol.ForcedRecovery{}, protocol.LatestFormat)
	fenced := fence.FenceHeader(protocol.RoomHeader{Epoch: 5})
	require.Greater(t, fenced.Epoch, protocol.NewEpoch(3, 5+protocol.RestoreEpochGap), failure)
}
