package turnqueue

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMeanDurationCoversOnlyRecentTurns(t *testing.T) {
	var mean meanDuration
	addTurns := func(count int, duration time.Duration) {
		for range count {
			mean.addTurn(duration)
		}
	}
	require.Zero(t, mean.computeMean())
	addTurns(2, 100*millisecond)
	addTurns(23, 0)
	require.Equal(t, 8*millisecond, mean.computeMean(), "the mean of a mix")
	addTurns(2*maxGroupTurnCount, 0)
	require.Zero(t, mean.computeMean(), "the mean after two groups of cheap turns")
	addTurns(7, 100*millisecond)
	require.Equal(t, 100*millisecond, mean.computeMean(), "the mean after 0.7 s of costly turns")
}
