package keycache

import (
	"iter"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A load reads past the requested keys, so the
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
	if c.scanPage.contains(key) {
		return c.scanPage.getValue(key)
	}
	c.loadForward(key, minPageSize)
	return c.entries.Get(key)
}

// NeedsLoad reports whether [Cache.Get] of key would load a page.
func (c *Cache) NeedsLoad(key string) bool {
	_, found := c.entries.Get(key)
	return !found && !c.complete.contains(key) && !c.scanPage.contains(key)
}

// Prefetch loads one page of up to MaxPageSize, from the first key in [start, end) that is in no complete range.
func (c *Cache) Prefetch(start, end string) {
	if start = c.complete.skipForward(start); start < end {
		c.loadPage(start, end, false, MaxPageSize)
	}
}

// Ascend iterates over [start, end) in ascending order. It seeks again whenever the cache
// has changed, so the loop body may use the cache, and later steps see its writes.
// A key or value that outlives the turn should be cloned, because it can retain a whole page.
func (c *Cache) Ascend(start, end string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		for position, pageSize := start, 0; position < end; {
			limit, version := min(c.complete.skipForward(position), end), c.version
			visit := func(key, value string) bool {
				switch {
				case key >= limit:
				case !yield(key, value):
					limit = end
				case c.version != version:
					limit = getSuccessor(key)
				default:
					return true
				}
				return false
			}
			if limit > position {
				c.entries.Ascend(position, visit)
			} else if c.scanPage.contains(position) {
				limit = min(c.scanPage.end, end)
				c.scanPage.ascendFrom(position, visit)
			} else if value, found := c.entries.Get(position); found {
				limit = getSuccessor(position)
				visit(position, value)
			} else {
				pageSize = c.lastScan.choosePageSize(position, pageSize)
				c.lastScan.boundary = c.loadForward(position, pageSize).end
			}
			position = limit
		}
	}
}

// Descend is like [Cache.Ascend], in descending order.
func (c *Cache) Descend(start, end string) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		for position, pageSize := end, 0; position > start; {
			limit, version := max(c.complete.skipBackward(position), start), c.version
			visit := func(key, value string) bool {
				switch {
				case key == position:
					return true
				case key < limit:
				case !yield(key, value):
					limit = start
				case c.version != version:
					limit = key
				default:
					return true
				}
				return false
			}
			switch page := c.scanPage; {
			case limit < position:
				c.entries.Descend(position, visit)
			case page != nil && page.start < position && position <= page.end:
				limit = max(page.start, start)
				page.descendFrom(position, visit)
			default:
				pageSize = c.lastScan.choosePageSize(position, pageSize)
				c.lastScan.boundary = c.loadBackward(position, pageSize).start
			}
			position = limit
		}
	}
}

// loadForward loads a page from start, which is in no complete range.
func (c *Cache) loadForward(start string, pageSize int) *loadedPage {
	return c.loadPage(start, c.complete.skipBackward(EndKey), false, pageSize)
}

// loadBackward loads a page of the keys below end, where no complete range ends.
func (c *Cache) loadBackward(end string, pageSize int) *loadedPage {
	return c.loadPage(c.complete.skipForward(""), end, true, pageSize)
}

// loadPage reads across complete ranges, because each deleted key can be one, and a load per gap would have no bound.
func (c *Cache) loadPage(start, end string, isReverse bool, pageSize int) *loadedPage {
	keys := protocol.KeyRange{Start: []byte(start), End: []byte(end), Reverse: isReverse, MaxBytes: uint32(pageSize)}
	page := newLoadedPage(c.load(keys), start, end, isReverse)
	c.version++
	// Evicting first guarantees that the caller finds the page.
	c.evictExcess()
	isWritten := func(write loggedWrite) bool { return page.isAffectedBy(write.kind, write.key, write.value) }
	if pageSize == MaxPageSize && c.Size() >= c.maxSize-c.maxSize/4 && !slices.ContainsFunc(c.log, isWritten) {
		c.scanPage = page
	} else {
		c.mergePage(page)
	}
	return page
}

// mergePage skips complete ranges. A deletion makes its keys complete, so the page cannot restore a key that an uncommitted write deleted.
func (c *Cache) mergePage(page *loadedPage) {
	for _, entry := range page.entries {
		if c.complete.contains(viewString(entry.Key)) {
			continue
		}
		key, value := copyEntry(entry.Key, entry.Value)
		if cached := c.setEntry(key, value); cached.hasValue { // rare, so it is cheaper to revert than to look first
			c.setEntry(copyEntry(entry.Key, ViewBytes(cached.value)))
		}
	}
	c.complete.add(page.start, page.end)
}

// copyEntry copies key and value into one allocation.
func copyEntry(key, value []byte) (keyCopy, valueCopy string) {
	joined := string(key) + string(value)
	return joined[:len(key)], joined[len(key):]
}
