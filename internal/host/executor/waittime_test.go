package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBriefTurnsAreMeasuredOnlyAfterASlowOne(t *testing.T) {
	var meter waitMeter
	meter.recordBatch(2*time.Millisecond, 0, MaxBatchEvents)
	require.False(t, meter.needsMeasurement())

	meter.recordBatch(100*time.Millisecond, 0, 1)
	require.Zero(t, meter.waitShare, "an unmeasured slow turn counts as computing")
	meter.recordBatch(100*time.Millisecond, 0.7, 1)
	require.Equal(t, 0.7, meter.waitShare)

	measuredCount := 0
	for ; meter.needsMeasurement(); measuredCount++ {
		meter.recordBatch(10*time.Microsecond, 0, 1)
	}
	require.Equal(t, measuredTurnCount, measuredCount)
}
