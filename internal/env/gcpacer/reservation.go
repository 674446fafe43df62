package gcpacer

import (
	"runtime/debug"
	"runtime/metrics"
)

// minReservedHeadroomBytes is the least garbage that a reservation allows between collections.
const minReservedHeadroomBytes = 16 << 20

// Reservation lowers the collector's memory limit, so that garbage leaves memory for other processes.
type Reservation struct {
	// totalBytes is the memory of this process and the others together.
	totalBytes int64
	// initialLimit is the collector's limit without a reservation.
	initialLimit, currentLimit int64
}

// NewReservation returns an empty reservation within totalBytes. It never raises the collector's present limit.
func NewReservation(totalBytes int64) *Reservation {
	limit := debug.SetMemoryLimit(-1)
	return &Reservation{totalBytes: totalBytes, initialLimit: limit, currentLimit: limit}
}

// SetBytes replaces the reserved size. It must be called periodically, because the limit
// stays an eighth above the live heap: a lower one would make the collector run continuously.
func (r *Reservation) SetBytes(reservedBytes int) {
	limit := min(max(r.totalBytes-int64(reservedBytes), measureMinLimit()), r.initialLimit)
	// Each change stops the world, so small ones are skipped.
	change := max(limit-r.currentLimit, r.currentLimit-limit)
	if change > limit/64 || change > 0 && limit == r.initialLimit {
		r.currentLimit = limit
		debug.SetMemoryLimit(limit)
	}
}

func measureMinLimit() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	liveBytes, overheadBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	for _, heapSample := range samples[2:] {
		overheadBytes -= heapSample.Value.Uint64()
	}
	return int64(overheadBytes + liveBytes + max(liveBytes/8, minReservedHeadroomBytes))
}
