package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The task IDs of a counted epoch follow from its compact form.
func TestFenceBelowFormat6ExceedsTheTaskIDsOfALostRestore(t *testing.T) {
	if knownissue.ExpectFailure(t, "the task IDs have fallen") {
		return
	}
	stored := protocol.RoomHeader{Epoch: 1}
	lostEpoch := stored.Epoch + protocol.RestoreEpochGap
	fence := protocol.NewShardFence(protocol.ForcedRecovery{Shard: 1, Number: 1}, protocol.FormatEpochPrefixes, time.Time{}, time.Time{})
	require.Greater(t, fence.FenceHeader(stored).Epoch.Compact(), lostEpoch.Compact(), "the task IDs have fallen")
}
