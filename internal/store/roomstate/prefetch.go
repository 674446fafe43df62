package roomstate

const (
	cacheLineBytes = 64
	// These limits cover small writes. A decoder skips large values without reading them.
	prefetchedCommitBytes = 256
	prefetchedEntryBytes  = 32 << 10
)

// prefetchBytes brings up to maxBytes of data into the CPU's cache. Its loads overlap, whereas
// each load of a decoder depends on the length that the previous one has read.
//
//go:noinline
func prefetchBytes(data []byte, maxBytes int) (sum byte) { //nolint:unparam // sum keeps the compiler from removing the loads
	for offset := 0; offset < min(len(data), maxBytes); offset += cacheLineBytes {
		sum += data[offset]
	}
	return sum
}
