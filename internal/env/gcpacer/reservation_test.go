package gcpacer

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservationLowersTheLimitButNotToTheLiveHeap(t *testing.T) {
	const initialLimit, totalBytes, liveBytes = 768 << 20, 1 << 30, 64 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(initialLimit))
	defer runtime.KeepAlive(make([]byte, liveBytes))
	runtime.GC()
	reservation := NewReservation(totalBytes)
	reservation.SetBytes(totalBytes / 2)
	require.EqualValues(t, totalBytes/2, debug.SetMemoryLimit(-1))
	reservation.SetBytes(totalBytes)
	require.Greater(t, debug.SetMemoryLimit(-1), int64(liveBytes+minReservedHeadroomBytes))
	reservation.SetBytes(0)
	require.EqualValues(t, initialLimit, debug.SetMemoryLimit(-1))
}
