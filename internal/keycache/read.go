package keycache

import (
	"iter"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A load reads past the requested keys, up to the next complete range, so the
// first read of a small room loads all of it. Each further page of a scan doubles.
const (
	minPageSize = 64 << 10
	// MaxPageSize is the page size that a long scan reaches.
	MaxPageSize = 1 << 20
)

// scanState describes the last page that a scan loaded. A scan that continues there
// keeps its page size, so reading a long range in many turns takes no more loads than in one.
type scanState struct {
	boundary string
	pageSize int
}

// choosePageSize returns the size of a scan's page at position, given that of its previous page or zero.
func (s *scanState) choosePageSize(position string, previousSize int) int {
	if position == s.boundary {
		previousSize = s.pageSize
	}
	s.pageSize = min(max(2*previousSize, minPageSize), MaxPageSize)
	return s.pageSize
}

// Get returns the value of key.
func (c *Cache) Get(key string) (value string, found bool) {
	if value, found = c.entries.Get(key); found || c.complete.contains(key) {
		return value, found
	}
	c.loadForward(key, minPageSize)
	return c.entries.Get(key)
}

// Ascend iterates over [start, end) in ascending order. Each step seeks from the
// previous key, so the loop body may use the cache, and later steps see its writes.
func (c *Cache) Ascend(start, end string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		for position, pageSize := start, 0; position < end; {
			completeEnd := c.complete.skipForward(position)
			key, value, found := findAtOrAfter(&c.entries, position)
			if found && key <= completeEnd && key < end {
				if !yield(key, value) {
					return
				}
				position = getSuccessor(key)
			} else if position = completeEnd; position < end {
				pageSize = c.lastScan.choosePageSize(position, pageSize)
				c.lastScan.boundary = c.loadForward(position, pageSize)
			}
		}
	}
}

// Descend is like [Cache.Ascend], in descending order.
func (c *Cache) Descend(start, end string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		for position, pageSize := end, 0; position > start; {
			completeStart := c.complete.skipBackward(position)
			key, value, found := findBefore(&c.entries, position)
			if found && key >= completeStart && key >= start {
				if !yield(key, value) {
					return
				}
				position = key
			} else if position = completeStart; position > start {
				pageSize = c.lastScan.choosePageSize(position, pageSize)
				c.lastScan.boundary = c.loadBackward(position, pageSize)
			}
		}
	}
}

// loadForward loads a page from start, which is in no complete range.
func (c *Cache) loadForward(start string, pageSize int) (boundary string) {
	end, _, found := findAtOrAfter(&c.complete.ends, start)
	if !found {
		end = EndKey
	}
	return c.loadPage(start, end, false, pageSize)
}

// loadBackward loads a page of the keys below end, where no complete range ends.
func (c *Cache) loadBackward(end string, pageSize int) (boundary string) {
	_, start, _ := findBefore(&c.complete.ends, end)
	return c.loadPage(start, end, true, pageSize)
}

// loadPage reads from a gap between complete ranges. A deletion makes its keys
// complete, so the page cannot restore a key that an uncommitted write deleted.
// It returns the position of the next page.
func (c *Cache) loadPage(start, end string, reverse bool, pageSize int) (boundary string) {
	page := c.load(protocol.KeyRange{Start: []byte(start), End: []byte(end), Reverse: reverse, MaxBytes: uint32(pageSize)})
	// Evicting before the merge guarantees that the caller finds the page.
	c.evictExcess()
	for _, entry := range page.Entries {
		key, value := copyEntry(entry.Key, entry.Value)
		if _, isCached := c.entries.Get(key); !isCached {
			c.setEntry(key, value)
		}
	}
	if page.More {
		lastKey := string(page.Entries[len(page.Entries)-1].Key)
		if reverse {
			start = lastKey
		} else {
			end = getSuccessor(lastKey)
		}
	}
	c.complete.add(start, end)
	if reverse {
		return start
	}
	return end
}

// copyEntry copies key and value into one allocation.
func copyEntry(key, value []byte) (keyCopy, valueCopy string) {
	joined := string(key) + string(value)
	return joined[:len(key)], joined[len(key):]
}
