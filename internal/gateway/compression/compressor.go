// Package compression compresses the output of one event loop for permessage-deflate: small data at once, large data
// in jobs, and equal data of one room only once.
//
// The invariant is that the loop never compresses more than maxInlineSize bytes at a time, and that about
// maxPendingBytes at most wait for a job. Output beyond that is not compressed, so a lack of CPU costs bandwidth, not latency.
//
// Suppose that 5,000 clients join a board. Each snapshot has a header of its own, followed by chunks that all of them share.
// The first socket starts a job for each chunk, and the others get the same [Segment] from the cache.
package compression

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/scheduler"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

const (
	// MinSize is the size below which compression saves less than it costs, and no packet.
	MinSize = 1 << 10
	// maxInlineSize takes about as long to compress as a job takes to start and finish.
	maxInlineSize = 8 << 10
	// maxPendingBytes takes one core about 30 ms.
	maxPendingBytes = 4 << 20
)

// Compressor belongs to one loop.
type Compressor struct {
	loop         env.Loop
	cache        segmentCache
	pendingBytes int
	statistics   Statistics
}

// Statistics counts the bytes that a Compressor has compressed, and those that they became. A shared segment counts once.
type Statistics struct{ InputBytes, OutputBytes uint64 }

// NewCompressor returns a compressor whose cache holds up to maxCachedBytes.
func NewCompressor(loop env.Loop, maxCachedBytes int) *Compressor {
	return &Compressor{loop: loop, cache: segmentCache{maxBytes: maxCachedBytes}}
}

// TakeStatistics returns the counts since its last call.
func (c *Compressor) TakeStatistics() (statistics Statistics) {
	statistics, c.statistics = c.statistics, Statistics{}
	return statistics
}

// ExpireSegments removes the cached segments that have not been used recently.
func (c *Compressor) ExpireSegments() { c.cache.evictSegments(c.loop.Now()) }

// Segment is a segment of package deflate, which a job may still be compressing.
type Segment struct {
	data    []byte // nil until it is ready
	waiters []func()
}

// GetData returns the immutable bytes of the segment, or nil if it is not ready.
func (s *Segment) GetData() []byte { return s.data }

// NotifyWhenReady calls callback once the segment is ready, which may be at once.
func (s *Segment) NotifyWhenReady(callback func()) {
	if s.data != nil {
		callback()
	} else {
		s.waiters = append(s.waiters, callback)
	}
}

// CompressChunk returns the segment of a chunk of a large message in room. data must be immutable.
func (c *Compressor) CompressChunk(room protocol.StreamID, data []byte, window deflate.Window) *Segment {
	if segment := c.findOrStartSegment(room, data, window); segment != nil {
		return segment
	}
	return &Segment{data: deflate.StoreSegment(data)}
}

// IsSaturated reports whether further large data would not be compressed.
func (c *Compressor) IsSaturated() bool { return c.pendingBytes >= maxPendingBytes }

// findOrStartSegment returns nil if data needs a job and too many bytes wait for one.
func (c *Compressor) findOrStartSegment(room protocol.StreamID, data []byte, window deflate.Window) *Segment {
	if len(data) <= maxInlineSize {
		return c.startSegment(data, window)
	}
	key := newCacheKey(room, data, window)
	segment := c.cache.findSegment(key, data, c.loop.Now())
	if segment == nil && !c.IsSaturated() {
		segment = c.startSegment(data, window)
		c.cache.addSegment(key, data, segment, c.loop.Now())
	}
	return segment
}

func (c *Compressor) startSegment(data []byte, window deflate.Window) *Segment {
	segment := new(Segment)
	if len(data) <= maxInlineSize {
		c.finishSegment(segment, len(data), deflate.CompressSegment(data, window))
		return segment
	}
	var result []byte
	c.pendingBytes += len(data)
	c.loop.Compute(&scheduler.Job{
		Work: func() { result = deflate.CompressSegment(data, window) },
		Done: func() {
			c.pendingBytes -= len(data)
			c.finishSegment(segment, len(data), result)
		},
	})
	return segment
}

func (c *Compressor) finishSegment(segment *Segment, inputSize int, data []byte) {
	c.statistics.InputBytes += uint64(inputSize)
	c.statistics.OutputBytes += uint64(len(data))
	waiters := segment.waiters
	segment.data, segment.waiters = data, nil
	for _, callback := range waiters {
		callback()
	}
}
