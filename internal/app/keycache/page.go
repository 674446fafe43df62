package keycache

import (
	"slices"
	"strings"
	"unsafe"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// loadedPage holds all entries of [start, end), in ascending order.
//
// A long scan of a nearly full cache reads its current page in this form. Merging each
// page would evict the room's hot keys, and cost three times as much as reading it.
// No write has touched the page's range since the store read it.
type loadedPage struct {
	start, end string
	entries    []protocol.Entry
	size       int
}

// newLoadedPage takes ownership of page, the result of loading [start, end).
func newLoadedPage(page protocol.Page, start, end string, isReverse bool) *loadedPage {
	p := &loadedPage{start: start, end: end, entries: page.Entries, size: rangeOverhead}
	if isReverse {
		slices.Reverse(p.entries)
	}
	if page.More && isReverse {
		p.start = string(p.entries[0].Key)
	} else if page.More {
		p.end = getSuccessor(string(p.entries[len(p.entries)-1].Key))
	}
	for _, entry := range p.entries {
		p.size += len(entry.Key) + len(entry.Value) + entryOverhead
	}
	return p
}

// overlaps accepts a nil page, as do contains and getSize.
func (p *loadedPage) overlaps(start, end string) bool {
	return p != nil && start < p.end && p.start < end
}

func (p *loadedPage) contains(key string) bool { return p != nil && p.start <= key && key < p.end }

func (p *loadedPage) isAffectedBy(kind protocol.WriteKind, key, value string) bool {
	return p.contains(key) || kind == protocol.WriteDeleteRange && p.overlaps(key, value)
}

func (p *loadedPage) getSize() int {
	if p == nil {
		return 0
	}
	return p.size
}

func (p *loadedPage) searchKey(key string) (index int, found bool) {
	return slices.BinarySearchFunc(p.entries, key, func(entry protocol.Entry, key string) int {
		return strings.Compare(viewString(entry.Key), key)
	})
}

func (p *loadedPage) getValue(key string) (value string, found bool) {
	if index, found := p.searchKey(key); found {
		return string(p.entries[index].Value), true
	}
	return "", false
}

// ascendFrom visits the entries at or above start, until visit returns false.
func (p *loadedPage) ascendFrom(start string, visit func(key, value string) bool) {
	index, _ := p.searchKey(start)
	for index < len(p.entries) && visit(viewString(p.entries[index].Key), viewString(p.entries[index].Value)) {
		index++
	}
}

// descendFrom visits the entries below end, until visit returns false.
func (p *loadedPage) descendFrom(end string, visit func(key, value string) bool) {
	index, _ := p.searchKey(end)
	for index > 0 && visit(viewString(p.entries[index-1].Key), viewString(p.entries[index-1].Value)) {
		index--
	}
}

func viewString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
