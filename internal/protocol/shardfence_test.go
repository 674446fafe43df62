package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

var recoveryTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

func fenceEpoch(epoch protocol.Epoch, number uint32, format protocol.Format, now, missedTime time.Time) protocol.Epoch {
	fence := protocol.NewShardFence(protocol.ForcedRecovery{Shard: 1, Number: number}, format, now, missedTime)
	return fence.FenceHeader(protocol.RoomHeader{Epoch: epoch}).Epoch
}

func TestFenceBelowFormat5ExceedsTheEpochOfALostRestore(t *testing.T) {
	require.Greater(t, fenceEpoch(5, 1, protocol.FormatRollouts, recoveryTime, time.Time{}), protocol.Epoch(5+protocol.RestoreEpochGap))
}

func TestFenceExceedsTheEpochOfALostRestoreFromAnotherCluster(t *testing.T) {
	fenced := fenceEpoch(5, 1, protocol.LatestFormat, recoveryTime, time.Time{})
	require.Greater(t, fenced, protocol.NewEpoch(3, 5+protocol.RestoreEpochGap), "a counted restore, after three recoveries")
	require.Greater(t, fenced, protocol.NewClockEpoch(recoveryTime.Add(-time.Second))+1000)
}

func TestFenceExceedsAKnownRecoveryWhateverTheClock(t *testing.T) {
	for _, storedEpoch := range []protocol.Epoch{5, protocol.NewClockEpoch(recoveryTime.Add(time.Hour))} {
		const lostCount = 1_000_000
		first := fenceEpoch(storedEpoch, 1, protocol.LatestFormat, recoveryTime, time.Time{})
		require.Greater(t, first, storedEpoch+lostCount)
		for _, now := range []time.Time{recoveryTime, recoveryTime.Add(-1000 * time.Hour), time.Unix(0, 0)} {
			require.Greater(t, fenceEpoch(first, 2, protocol.LatestFormat, now, time.Time{}), first+lostCount, "the replica has the first")
			require.Greater(t, fenceEpoch(storedEpoch, 2, protocol.LatestFormat, now, recoveryTime), first+lostCount, "the replica lacks the first")
		}
	}
}

func TestClockEpochsFitJavaScriptWhateverTheClock(t *testing.T) {
	for _, year := range []int{1, 1970, 2020, 2027, 2088, 2090, 9999} {
		epoch := protocol.NewClockEpoch(time.Date(year, 6, 1, 0, 0, 0, 0, time.UTC))
		require.False(t, epoch.IsCounted(), year)
		require.LessOrEqual(t, epoch, protocol.MaxRestorableEpoch, year)
		require.Equal(t, 2020 <= year && year <= 2088, epoch > protocol.MinClockEpoch, year)
	}
}

func TestFirstClockEpochKeepsTheCounterOfACompletedRestore(t *testing.T) {
	const restoredEpoch = protocol.RestoreEpochGap + 5
	header := protocol.RoomHeader{Epoch: restoredEpoch}
	header.ApplyCommand(&protocol.Command{Operation: protocol.OpRestore, Owner: 1, NextEpoch: protocol.NewClockEpoch(recoveryTime)})
	fence := protocol.ShardFence{Number: 1, ClockEpoch: protocol.NewClockEpoch(recoveryTime)}
	for _, raised := range []protocol.RoomHeader{header, fence.FenceHeader(header), fence.FenceHeader(protocol.RoomHeader{Epoch: restoredEpoch})} {
		state, err := raised.Metadata.DecodeHostState()
		require.NoError(t, err)
		require.EqualValues(t, restoredEpoch, state.Provenance.LastCountedEpoch)
	}
}

func TestValuesWithoutFormat6FieldsKeepTheirEncoding(t *testing.T) {
	require.Equal(t, []byte{7}, wire.Append(nil, &protocol.ShardFence{Number: 7}))
	require.Equal(t, []byte{0, 0, 0, 0, 0, 0, 1, 2}, wire.Append(nil, &protocol.LifetimeRecord{LegacyDeletionTime: 0x102}))
	require.Equal(t, []byte{1, 2, 3, 0, 0}, wire.Append(nil, &protocol.StoredTombstone{Revision: 1, Generation: 2, Epoch: 3}))
}
