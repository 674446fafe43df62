package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
)

func TestOwnershipEndsShortlyAfterTheLastConfirmation(t *testing.T) {
	const start = env.Instant(time.Hour)
	var contact contactState
	contact.recordControllerTimes(start, 0, start)
	now := start.Add(isolationTimeout + tickInterval)
	require.Equal(t, start.Add(minTakeoverDelay), contact.getOwnershipTime(now))
	require.True(t, contact.mayBeRemoved(now))

	contact.recordConfirmation(start.Add(time.Second), 0)
	require.Equal(t, start.Add(time.Second), contact.getOwnershipTime(now))
	require.False(t, contact.mayBeRemoved(now))
}

func TestOnlyTheActiveControllerRefutesEvidenceOfRemoval(t *testing.T) {
	contact := contactState{removalTime: 2}
	contact.recordControllerTimes(1, 3, 3)
	contact.recordConfirmation(3, 0)
	require.True(t, contact.mayBeRemoved(3))
	contact.recordControllerTimes(3, 0, 3)
	require.False(t, contact.mayBeRemoved(3))
}
