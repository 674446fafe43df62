// Package broadcastlog stores each of a room's broadcasts once, however many sockets must receive it.
package broadcastlog

import "github.com/mabrook-studio/roomd/internal/slicesx"

// Log is a queue with many readers, each of which holds the index of its next entry.
// Its invariant is that an entry stays until every reader that existed at its append has passed it.
//
// Suppose that 5,000 sockets read a log and one of them is slow. The log keeps one copy of the entries
// after that socket's index, and CountBytesFrom tells the gateway when to close the socket.
type Log[T any] struct {
	entries     []entry[T]
	startIndex  uint64 // of entries[0]
	totalBytes  int    // of all entries ever appended
	readerCount int
}

type entry[T any] struct {
	value       T
	startOffset int // totalBytes before this entry
	readerCount int // readers that have not passed it
}

// GetEndIndex returns the index of the next entry to be appended.
func (l *Log[T]) GetEndIndex() uint64 { return l.startIndex + uint64(len(l.entries)) }

// GetEntry returns the entry at index, which some reader must not have passed yet.
func (l *Log[T]) GetEntry(index uint64) *T { return &l.entries[index-l.startIndex].value }

// GetTotalBytes returns the size of all entries ever appended.
func (l *Log[T]) GetTotalBytes() int { return l.totalBytes }

func (l *Log[T]) HasReaders() bool { return l.readerCount > 0 }
func (l *Log[T]) IsEmpty() bool    { return len(l.entries) == 0 }

// CountBytesFrom returns the size of the entries at and above index.
func (l *Log[T]) CountBytesFrom(index uint64) int {
	if index >= l.GetEndIndex() {
		return 0
	}
	return l.totalBytes - l.entries[index-l.startIndex].startOffset
}

// AppendEntry adds value, which counts as size bytes, for all current readers.
func (l *Log[T]) AppendEntry(value T, size int) {
	l.entries = append(l.entries, entry[T]{value, l.totalBytes, l.readerCount})
	l.totalBytes += size
}

// AddReader returns the index of a reader of all later entries.
func (l *Log[T]) AddReader() uint64 {
	l.readerCount++
	return l.GetEndIndex()
}

// AdvanceReader passes the entry at index, and returns the next index.
func (l *Log[T]) AdvanceReader(index uint64) uint64 {
	l.entries[index-l.startIndex].readerCount--
	return index + 1
}

// RemoveReader ends the reader whose next entry is at index.
func (l *Log[T]) RemoveReader(index uint64) {
	l.readerCount--
	for index < l.GetEndIndex() {
		index = l.AdvanceReader(index)
	}
}

// TrimEntries drops the entries that every reader has passed.
func (l *Log[T]) TrimEntries() (freedBytes int) {
	count := 0
	for count < len(l.entries) && l.entries[count].readerCount == 0 {
		count++
	}
	freedBytes = l.CountBytesFrom(l.startIndex) - l.CountBytesFrom(l.startIndex+uint64(count))
	l.entries = slicesx.ReleasePrefix(l.entries, count)
	l.startIndex += uint64(count)
	return freedBytes
}

// ReleaseBuffer frees the array of the log, which must be empty.
func (l *Log[T]) ReleaseBuffer() { l.entries = nil }
