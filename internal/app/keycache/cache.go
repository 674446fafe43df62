// Package keycache caches the ordered key space of one room.
//
// The cache holds entries, and the ranges in which it holds every entry. A key
// that is absent from such a range does not exist, so that miss needs no load.
// An entry is valid outside those ranges too, so a write never needs a load.
//
// Writes apply at once and are logged until [Cache.Commit] or [Cache.Rollback].
// A loaded page reflects every committed write and no logged one. Hence cached
// state takes precedence over a page, and eviction reapplies the writes of its range.
package keycache

import (
	"slices"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// EndKey is the exclusive upper bound of all keys.
const EndKey = "\xff"

const (
	// entryOverhead and rangeOverhead approximate the memory of the trees, per element.
	entryOverhead = 64
	rangeOverhead = 128
	// maxRetainedLogLength bounds the log capacity that is kept between turns.
	maxRetainedLogLength = 16
)

// Cache is a write-through cache with rollback. It is not safe for concurrent use.
type Cache struct {
	load    func(protocol.KeyRange) protocol.Page
	maxSize int

	entries     btree.Map[string, string]
	entriesSize int
	complete    rangeSet
	// evictionCursor is the key at which the next eviction starts.
	evictionCursor string
	lastScan       scanState
	scanPage       *loadedPage // nil unless a long scan has bypassed entries
	// version changes with entries and scanPage, which invalidates the position of a scan.
	version uint64

	log []loggedWrite
	// logSize is at least the part of Size that the logged writes need, which no eviction can free.
	logSize int
}

// loggedWrite is an uncommitted write, with the state that it replaced.
type loggedWrite struct {
	kind       protocol.WriteKind
	key, value string
	previous   previousState
}

type previousState struct {
	Replaced
	value    string
	hasValue bool
}

// Replaced describes the entries that a write overwrote or deleted.
type Replaced struct {
	// Size is the total size of the cached keys and values.
	Size int
	// IsExact says that no entry outside the cache was affected.
	IsExact bool
}

// New returns a cache of about maxSize bytes at most. isEmpty says that the store
// has no keys. If load panics, the cache remains consistent.
func New(load func(protocol.KeyRange) protocol.Page, maxSize int, isEmpty bool) *Cache {
	cache := &Cache{load: load, maxSize: maxSize}
	if isEmpty {
		cache.complete.add("", EndKey)
	}
	return cache
}

// Size estimates the bytes that the cache holds.
func (c *Cache) Size() int {
	return c.entriesSize + c.entries.Len()*entryOverhead + c.complete.ends.Len()*rangeOverhead + c.scanPage.getSize()
}

// Put sets key to value.
func (c *Cache) Put(key, value string) Replaced { return c.logWrite(protocol.WritePut, key, value) }

// Delete deletes key.
func (c *Cache) Delete(key string) Replaced { return c.logWrite(protocol.WriteDelete, key, "") }

// DeleteRange deletes the keys in [start, end), where start < end.
func (c *Cache) DeleteRange(start, end string) Replaced {
	return c.logWrite(protocol.WriteDeleteRange, start, end)
}

// AppendWrites appends the logged writes to writes. Their byte slices are immutable. It omits each put
// that a later range deletion covers, so that deleting what was just written needs no space on a full disk.
func (c *Cache) AppendWrites(writes []protocol.Write) []protocol.Write {
	var deleted *rangeSet // nil for most turns
	firstIndex := len(writes)
	for index := len(c.log) - 1; index >= 0; index-- {
		write := &c.log[index]
		switch {
		case write.kind == protocol.WriteDeleteRange:
			if deleted == nil {
				deleted = new(rangeSet)
			}
			deleted.add(write.key, write.value)
		case write.kind == protocol.WritePut && deleted != nil && deleted.contains(write.key):
			continue
		}
		writes = append(writes, protocol.Write{Kind: write.kind, Key: ViewBytes(write.key), Value: ViewBytes(write.value)})
	}
	slices.Reverse(writes[firstIndex:])
	return writes
}

// Commit is like AppendWrites, and also makes the logged writes final.
func (c *Cache) Commit(writes []protocol.Write) []protocol.Write {
	writes = c.AppendWrites(writes)
	c.clearLog()
	c.evictExcess()
	return writes
}

// Rollback reverts the logged writes.
func (c *Cache) Rollback() {
	for _, write := range slices.Backward(c.log) {
		switch {
		case write.kind == protocol.WriteDeleteRange:
			c.Evict(write.key, write.value)
		case write.previous.hasValue:
			c.setEntry(write.key, write.previous.value)
		case write.previous.IsExact:
			c.removeEntry(write.key)
		default:
			c.Evict(write.key, getSuccessor(write.key))
		}
	}
	c.clearLog()
}

func (c *Cache) logWrite(kind protocol.WriteKind, key, value string) Replaced {
	previous := c.applyWrite(kind, key, value)
	c.log = append(c.log, loggedWrite{kind, key, value, previous})
	if kind == protocol.WritePut {
		c.logSize += len(key) + len(value) + entryOverhead
	} else {
		c.logSize += rangeOverhead
	}
	return previous.Replaced
}

func (c *Cache) clearLog() {
	clear(c.log)
	c.log, c.logSize = c.log[:0], 0
	if cap(c.log) > maxRetainedLogLength {
		c.log = nil
	}
}

func (c *Cache) applyWrite(kind protocol.WriteKind, key, value string) (previous previousState) {
	if page := c.scanPage; page.isAffectedBy(kind, key, value) {
		c.scanPage = nil
		c.mergePage(page)
	}
	switch kind {
	case protocol.WritePut:
		previous = c.setEntry(key, value)
		previous.IsExact = previous.hasValue || c.complete.contains(key)
	case protocol.WriteDelete:
		previous = c.removeEntry(key)
		isComplete := c.complete.contains(key)
		previous.IsExact = previous.hasValue || isComplete
		if !isComplete {
			c.complete.add(key, getSuccessor(key))
		}
	case protocol.WriteDeleteRange:
		previous.Size = c.removeEntries(key, value)
		previous.IsExact = c.complete.skipForward(key) >= value
		c.complete.add(key, value)
	}
	return previous
}

func (c *Cache) setEntry(key, value string) (previous previousState) {
	c.version++
	if previous.value, previous.hasValue = c.entries.Set(key, value); previous.hasValue {
		previous.Size = len(key) + len(previous.value)
	}
	c.entriesSize += len(key) + len(value) - previous.Size
	return previous
}

func (c *Cache) removeEntry(key string) (previous previousState) {
	c.version++
	if previous.value, previous.hasValue = c.entries.Delete(key); previous.hasValue {
		previous.Size = len(key) + len(previous.value)
	}
	c.entriesSize -= previous.Size
	return previous
}

// removeEntries removes the entries in [start, end) and returns their size.
func (c *Cache) removeEntries(start, end string) (size int) {
	for {
		key, _, found := findAtOrAfter(&c.entries, start)
		if !found || key >= end {
			return size
		}
		size += c.removeEntry(key).Size
	}
}

// Evict drops all knowledge of [start, end). No write may be uncommitted.
func (c *Cache) Evict(start, end string) {
	c.version++
	if c.scanPage.overlaps(start, end) {
		c.scanPage = nil
	}
	c.removeEntries(start, end)
	c.complete.remove(start, end)
}

// evictExcess enforces maxSize by sweeping the key space cyclically. That needs no
// bookkeeping per access, and costs a hot key one load per maxSize bytes of traffic.
// Logged writes do not count, or a large turn would evict the whole cache at each load.
func (c *Cache) evictExcess() {
	for limit := c.maxSize + c.logSize; c.Size() > limit; {
		start, end := c.evictionCursor, EndKey
		remaining := c.Size() - limit + c.maxSize/128
		c.evictionCursor = ""
		c.entries.Ascend(start, func(key, value string) bool {
			if remaining <= 0 {
				end, c.evictionCursor = key, key
				return false
			}
			remaining -= len(key) + len(value) + entryOverhead
			return true
		})
		c.Evict(start, end)
		c.reapplyWrites(start, end)
	}
}

// reapplyWrites restores the effect of the logged writes on [start, end).
func (c *Cache) reapplyWrites(start, end string) {
	for index := range c.log {
		switch write := &c.log[index]; {
		case write.key >= end:
		case write.kind == protocol.WriteDeleteRange && write.value > start:
			c.applyWrite(write.kind, max(write.key, start), min(write.value, end))
		case write.key >= start:
			c.applyWrite(write.kind, write.key, write.value)
		}
	}
}

// ViewBytes returns the bytes of text without copying. They must not be modified.
func ViewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }

// getSuccessor returns the lowest key above key.
func getSuccessor(key string) string { return key + "\x00" }
