package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

func TestOnlyARecordedRewindPutsStoredWorkInDoubt(t *testing.T) {
	const storedEpoch, clockEpoch = 5, MinClockEpoch + 1e9
	readHistory := func(header RoomHeader) *RoomHistory {
		state, err := header.Metadata.DecodeHostState()
		require.NoError(t, err)
		return new(state.GetHistory(nil))
	}
	header := RoomHeader{Epoch: storedEpoch}
	header.ApplyCommand(&Command{Operation: OpRestore, NextEpoch: clockEpoch})
	require.False(t, readHistory(header).WasRewoundSince(storedEpoch, header.Epoch), "only the epoch has risen")

	header = ShardFence{Number: 1, ClockEpoch: clockEpoch + 1}.FenceHeader(header)
	require.True(t, readHistory(header).WasRewoundSince(clockEpoch, header.Epoch), "a recovery counts, however small its step")
	require.False(t, readHistory(header).WasRewoundSince(header.Epoch, header.Epoch+1e9))

	header.EditProvenance(func(provenance *Provenance) { provenance.RewindEpoch = 0 })
	require.True(t, readHistory(header).WasRewoundSince(storedEpoch, header.Epoch), "release 0.6.0 has made the recovery")
	require.False(t, readHistory(header).WasRewoundSince(header.Epoch, header.Epoch+1))

	require.True(t, (&RoomHistory{RestoreEpoch: storedEpoch + 1}).WasRewoundSince(storedEpoch, storedEpoch+1))
	counted := RoomHistory{LostPeriods: []LostPeriod{{EpochPrefix: 1}}}
	require.True(t, counted.WasRewoundSince(storedEpoch, NewEpoch(1, storedEpoch)))
	require.False(t, counted.WasRewoundSince(NewEpoch(1, storedEpoch), clockEpoch))
}

func TestForcedRecoveryRevokesTheStreamOfSuspendedSockets(t *testing.T) {
	state := HostState{Replay: ReplayState{IsEnabled: true, HasSuspendedSockets: true}}
	header := ShardFence{Number: 1, ClockEpoch: MinClockEpoch}.FenceHeader(RoomHeader{Epoch: 1, Metadata: RoomMetadata{HostState: wire.Append(nil, &state)}})
	expected := SuspensionStream
	expected.TrimmedSeq = RevokedSeq
	require.Equal(t, []StreamState{expected}, header.Streams)
	require.Equal(t, FencedOwner, header.Owner)
}
