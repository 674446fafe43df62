package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBriefTurnsAreMeasuredOnlyAfterASlowOne(t *testing.T) {
	var meter waitMeter
	requireShare := func(expectedShare float64, isKnownExpected bool) {
		t.Helper()
		share, isKnown := meter.getShare()
		require.Equal(t, []any{expectedShare, isKnownExpected}, []any{share, isKnown})
	}
	meter.recordBatch(2*time.Millisecond, waitEstimate{}, MaxBatchEvents)
	require.False(t, meter.needsMeasurement())
	requireShare(0, true)

	meter.recordBatch(100*time.Millisecond, waitEstimate{}, 1)
	requireShare(0, false)
	meter.recordBatch(100*time.Millisecond, waitEstimate{0.7, true}, 1)
	requireShare(0.7, true)

	measuredCount := 0
	for ; meter.needsMeasurement(); measuredCount++ {
		meter.recordBatch(10*time.Microsecond, waitEstimate{}, 1)
	}
	require.Equal(t, measuredTurnCount, measuredCount)
}
