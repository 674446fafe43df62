package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEachLivenessTimeoutDoublesTheNextUntilAllMessagesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor livenessMonitor
		monitor.isReading.Store(true)
		measureTimeout := func() time.Duration {
			startTime := time.Now()
			require.Equal(t, errLivenessTimeout, monitor.waitForTimeout(t.Context(), 30*time.Second, nil))
			return time.Since(startTime)
		}
		for _, expected := range []time.Duration{30 * time.Second, time.Minute, 2 * time.Minute} {
			require.Equal(t, expected, measureTimeout())
		}
		monitor.resetTimeout()
		require.Equal(t, 30*time.Second, measureTimeout())
	})
}
