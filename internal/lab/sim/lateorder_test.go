package sim

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

func TestForcedRecoveryThatTimedOutBeforeItsStoreReadItNeverTakesEffect(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.killNodes("store-2")
	s.writeKey("missed by the source")
	s.killNodes("store-0", "store-1")
	s.startNodes("store-2")

	source := s.cluster.findMachine("store-2").process
	s.world.AfterFunc(2900*time.Millisecond, source.Pause) // The controller sends the order after 3 s.
	_, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: 1})
	require.Error(t, err)

	s.startNodes("store-0", "store-1")
	source.Resume()
	s.world.RunFor(5 * time.Second)
	require.Contains(t, s.readStoredKeys(), "missed by the source")
}

func TestForcedRecoveryThatTimedOutAfterItsStoreAcceptedItNeverTakesEffect(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.killNodes("store-2")
	s.writeKey("missed by the source")
	s.killNodes("store-0", "store-1")

	// The source is paused as soon as it reports that it has accepted the order to prepare.
	source := s.cluster.findMachine("store-2")
	hasAccepted := false
	s.world.Network.Tap = func(dialer, _ *simenv.Process) (toListener, toDialer func([]byte)) {
		return func(data []byte) {
			if !hasAccepted && dialer == source.process && bytes.Contains(data, []byte("is pending")) {
				hasAccepted = true
				s.world.AfterFunc(0, source.process.Pause)
			}
		}, func([]byte) {}
	}
	s.startNodes("store-2")
	_, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: 1})
	require.True(t, hasAccepted)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	s.startNodes("store-0", "store-1")
	source.process.Resume()
	s.world.RunFor(5 * time.Second)
	keys := s.readStoredKeys()
	require.Contains(t, keys, "kept")
	require.Contains(t, keys, "missed by the source", "the recovery took effect after its command had failed")
}

// The source reads the commit only after its lease has ended.
func TestForcedRecoveryWhoseSourceIsPausedBeforeTheCommitNeverTakesEffect(t *testing.T) {
	s := startRecoveryScenario(t)
	s.writeKey("kept")
	s.killNodes("store-2")
	s.writeKey("missed by the source")
	s.killNodes("store-0", "store-1")

	source := s.cluster.findMachine("store-2")
	isPaused := false
	s.world.Network.Tap = func(_, _ *simenv.Process) (toListener, toDialer func([]byte)) {
		return func(data []byte) {
			if !isPaused && bytes.Contains(data, []byte(admin.CommitRecovery.Name)) {
				isPaused = true
				source.process.Pause()
				s.world.AfterFunc(5*time.Second, source.process.Resume)
			}
		}, nil
	}
	s.startNodes("store-2")
	_, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: 1})
	require.True(t, isPaused)
	require.ErrorContains(t, err, "has been canceled")

	s.startNodes("store-0", "store-1")
	s.world.RunFor(5 * time.Second)
	result, err := s.forceRecovery(admin.ForceRecoverRequest{Shard: 1})
	require.NoError(t, err)
	require.NotEqualValues(t, "store-2", result.Store)
	s.world.RunFor(5 * time.Second)
	require.Contains(t, s.readStoredKeys(), "missed by the source")
}
