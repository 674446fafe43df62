package roomd

import (
	"iter"

	"github.com/mabrook-studio/roomd/internal/engine"
)

// Storage is a handle to the ordered key-value storage of one object. Keys are
// arbitrary strings, in byte order. Values are copied in both directions.
//
// Reads see the turn's own writes. They are served from memory where possible, and
// otherwise suspend the room for a load. Writes commit with the turn, and the
// turn's outputs wait for that commit.
type Storage engine.Storage

// Entry is a key with its value.
type Entry struct {
	Key   string
	Value []byte
}

// Range selects the keys that satisfy all of its fields. The zero value selects
// every key, in ascending order.
type Range struct {
	// Prefix selects the keys that start with it.
	Prefix string
	// Start is an inclusive lower bound. To continue after a key, append "\x00" to it.
	Start string
	// End is an exclusive upper bound, unless it is empty.
	End string
	// Reverse iterates in descending order.
	Reverse bool
	// Limit is the maximum number of keys, unless it is zero.
	Limit int
}

// Get returns the value of key. The value is nil if and only if key does not exist.
func (s Storage) Get(key string) ([]byte, error) { return engine.Storage(s).Get(key) }

// Put sets key to value. A Put that does not grow the room succeeds even at or above
// [Type.MaxStorageSize], as does one that fits in what the turn has freed with [Storage.Delete].
func (s Storage) Put(key string, value []byte) error { return engine.Storage(s).Put(key, value) }

// Delete deletes key, if it exists.
func (s Storage) Delete(key string) error { return engine.Storage(s).Delete(key) }

// DeleteRange deletes the selected keys without reading them. keys.Limit must be
// zero. DeleteRange(Range{}) deletes all of the object's keys, and no child.
func (s Storage) DeleteRange(keys Range) error {
	return engine.Storage(s).DeleteRange(engine.Range(keys))
}

// List iterates over the selected entries. It loads them in pages as the loop
// advances, so a loop that ends early reads little. The loop may write, and sees
// its writes to keys that it has not reached yet. An error is the last element.
func (s Storage) List(keys Range) iter.Seq2[Entry, error] {
	return convertSequence(engine.Storage(s).List(engine.Range(keys)), func(entry engine.Entry) Entry { return Entry(entry) })
}
