package cpusteal

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBurstsAddUpToTheShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var total, longest time.Duration
		isStopped := false
		WithholdCPU(ctx, Config{Share: 0.4, Burst: DefaultBurst, StopProcesses: func() func() {
			start := time.Now()
			isStopped = true
			return func() {
				total, longest, isStopped = total+time.Since(start), max(longest, time.Since(start)), false
			}
		}})
		require.InDelta(t, 0.4, total.Minutes(), 0.02)
		require.InDelta(t, 2*DefaultBurst, longest, float64(time.Millisecond))
		require.False(t, isStopped)
	})
}
