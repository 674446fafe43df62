package background

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitReturnsWhileALargeJobRuns(t *testing.T) {
	results := make(chan int)
	job := Start(MaxInlineSize+1, func() int { return <-results })
	_, isDone := job.Wait(time.Millisecond)
	require.False(t, isDone)
	results <- 7
	result, isDone := job.Wait(time.Minute)
	require.True(t, isDone)
	require.Equal(t, 7, result)
}

func TestPanicOfAJobReachesOnlyItsTurn(t *testing.T) {
	job := Start(MaxInlineSize+1, func() int { panic("injected") })
	require.Panics(t, func() { job.Wait(time.Minute) })
}
