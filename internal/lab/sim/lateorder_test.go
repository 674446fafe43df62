package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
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
	_, err := callOperator(s, admin.ForceRecover, admin.ForceRecoverRequest{Shard: 1})
	require.Error(t, err)

	s.startNodes("store-0", "store-1")
	source.Resume()
	s.world.RunFor(5 * time.Second)
	require.Contains(t, s.readStoredKeys(), "missed by the source")
}
