package engine

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// A room's loads are sequential, and each first waits for the preceding commit. The records of its senders are
// scattered among those of all sockets, so a room without a cache would need a load for nearly every sender.
//
// Suppose that a room has 5,000 sockets, of which 50 edit. Their records span about 15 pages, so with a round trip of
// 70 ms to the store the last editor would wait beyond the handoff deadline. One prefetch loads those records instead.

const (
	// prefetchMissCount is the miss that starts the prefetch. A room that wakes for one frame of a plain socket has only one.
	prefetchMissCount = 2
	// clientRecordsEnd follows all keys with socketPrefix or sessionPrefix, which are adjacent.
	clientRecordsEnd = "e"
)

// readClientRecord is readRecord for the key of a socket or a session. An instance prefetches at most once, so evictions cannot repeat that.
func (r *room) readClientRecord(key string, record wire.Value) (found bool) {
	if r.clientRecordMissCount < prefetchMissCount && r.cache.NeedsLoad(key) {
		if r.clientRecordMissCount++; r.clientRecordMissCount == prefetchMissCount {
			r.cache.Prefetch(socketPrefix, clientRecordsEnd)
		}
	}
	return r.readRecord(key, record)
}
