package compression

import (
	"bytes"
	"container/list"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

// cacheTimeout is how long an unused segment stays cached.
const cacheTimeout = 5 * time.Second

// cacheKey includes the room, so that the time of a reply says nothing about the data of other rooms.
type cacheKey struct {
	room   protocol.StreamID
	hash   uint64
	window deflate.Window
}

func newCacheKey(room protocol.StreamID, data []byte, window deflate.Window) cacheKey {
	return cacheKey{room: room, hash: xxhash.Sum64(data), window: window}
}

type cacheEntry struct {
	key cacheKey
	// original is compared on each hit, because a client can construct a collision of the hash.
	original []byte
	segment  *Segment
	useTime  env.Instant
}

// getSize bounds the memory of the entry, whose segment may not be ready.
func (e *cacheEntry) getSize() int { return 2 * len(e.original) }

// segmentCache finds segments by their content, and evicts the least recently used.
type segmentCache struct {
	elements        map[cacheKey]*list.Element
	entries         list.List // of *cacheEntry, oldest use first
	bytes, maxBytes int
}

func (c *segmentCache) findSegment(key cacheKey, original []byte, now env.Instant) *Segment {
	element := c.elements[key]
	if element == nil {
		return nil
	}
	entry := element.Value.(*cacheEntry)
	if !bytes.Equal(entry.original, original) {
		c.removeElement(element)
		return nil
	}
	entry.useTime = now
	c.entries.MoveToBack(element)
	return entry.segment
}

// addSegment must follow a findSegment that has returned nil.
func (c *segmentCache) addSegment(key cacheKey, original []byte, segment *Segment, now env.Instant) {
	if c.elements == nil {
		c.elements = map[cacheKey]*list.Element{}
	}
	entry := &cacheEntry{key: key, original: original, segment: segment, useTime: now}
	c.elements[key] = c.entries.PushBack(entry)
	c.bytes += entry.getSize()
	c.evictSegments(now)
}

func (c *segmentCache) evictSegments(now env.Instant) {
	for oldest := c.entries.Front(); oldest != nil; oldest = c.entries.Front() {
		if c.bytes <= c.maxBytes && now.Sub(oldest.Value.(*cacheEntry).useTime) < cacheTimeout {
			return
		}
		c.removeElement(oldest)
	}
}

func (c *segmentCache) removeElement(element *list.Element) {
	entry := c.entries.Remove(element).(*cacheEntry)
	delete(c.elements, entry.key)
	c.bytes -= entry.getSize()
}
