package compression

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

const testChunkSize = 64 << 10

func newChunk(value int) []byte { return bytes.Repeat([]byte{byte(value)}, testChunkSize) }

func TestCacheIsSharedOnlyWithinRoomAndWindowUntilItsTimeout(t *testing.T) {
	world := simenv.NewWorld(1)
	c := NewCompressor(world.NewProcess("gateway"), 1<<20)
	first := c.CompressChunk(1, newChunk(1), deflate.FullWindow)
	assert.Nil(t, first.GetData(), "the loop has compressed a large chunk")
	assert.Same(t, first, c.CompressChunk(1, newChunk(1), deflate.FullWindow))
	assert.NotSame(t, first, c.CompressChunk(2, newChunk(1), deflate.FullWindow))
	assert.NotSame(t, first, c.CompressChunk(1, newChunk(1), deflate.SmallWindow))
	world.RunFor(cacheTimeout)
	c.ExpireSegments()
	assert.Zero(t, c.cache.bytes+len(c.cache.elements))
}

func TestCacheIgnoresCollisionAndStaysWithinItsLimit(t *testing.T) {
	cache := segmentCache{maxBytes: 4 * testChunkSize}
	for index := range 5 {
		cache.addSegment(cacheKey{hash: uint64(index)}, newChunk(index), new(Segment), 1)
	}
	assert.Len(t, cache.elements, 2)
	assert.NotNil(t, cache.findSegment(cacheKey{hash: 4}, newChunk(4), 1))
	assert.Nil(t, cache.findSegment(cacheKey{hash: 4}, newChunk(3), 1))
}

func TestSaturatedCompressorDelaysNoFurtherOutput(t *testing.T) {
	world := simenv.NewWorld(1)
	c := NewCompressor(world.NewProcess("gateway"), 1<<20)
	var large, excess Payloads
	c.CompressBroadcast(&large, make([]byte, maxPendingBytes), deflate.FullWindow)
	c.CompressBroadcast(&excess, newChunk(1), deflate.FullWindow)
	assert.False(t, excess.first.IsPending() || excess.first.IsCompressed())
	assert.Equal(t, deflate.StoreSegment(newChunk(2)), c.CompressChunk(1, newChunk(2), deflate.FullWindow).GetData())
	world.RunFor(time.Second)
	assert.True(t, !large.first.IsPending() && large.first.IsCompressed())
	assert.False(t, c.IsSaturated())
}
