package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBriefTurnsAreMeasuredOnlyAfterASlowOne(t *testing.T) {
	var meter waitMeter
	meter.recordBatch(2*time.Millisecond, 0, MaxBatchEvents)
	require.False(t, meter.needsCPUTime())
	require.Zero(t, meter.lastWaitTime)

	meter.recordBatch(100*time.Millisecond, 0, 1)
	require.Equal(t, 100*time.Millisecond-maxBatchDuration, meter.lastWaitTime)
	meter.recordBatch(100*time.Millisecond, 30*time.Millisecond, 1)
	require.Equal(t, 70*time.Millisecond, meter.lastWaitTime)

	measuredCount := 0
	for ; meter.needsCPUTime(); measuredCount++ {
		meter.recordBatch(10*time.Microsecond, 10*time.Microsecond, 1)
	}
	require.Equal(t, 800, measuredCount)
}
