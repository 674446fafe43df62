package flow

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEventLimitKeepsTheReceiverBusyDuringCommitsAtTheLowestCredit(t *testing.T) {
	var limit EventLimit
	limit.RecordAnswer(InitialEventLimit, InitialEventLimit, 0)
	require.Greater(t, limit.GetLimit(), InitialEventLimit)
	for range 100 {
		limit.RecordAnswer(1, limit.GetLimit(), TargetDelay)
	}
	require.Equal(t, InitialEventLimit, limit.GetLimit())
}
