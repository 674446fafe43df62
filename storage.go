package roomd

import (
	"cmp"
	"fmt"
	"iter"
	"strings"
)

// Storage is a handle to the ordered key-value storage of one object. Keys are
// arbitrary strings, in byte order. Values are copied in both directions.
//
// Reads see the turn's own writes. They are served from memory where possible, and
// otherwise suspend the room for a load. Writes commit with the turn, and the
// turn's outputs wait for that commit.
type Storage struct {
	object Object
}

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

// getBounds returns the stored keys [start, end) that r selects below prefix.
func (r Range) getBounds(prefix string) (start, end string) {
	// Truncating a bound to one byte above the longest key preserves every comparison.
	toStoredKey := func(bound string) string { return prefix + bound[:min(len(bound), MaxKeySize+1)] }
	start, end = toStoredKey(max(r.Prefix, r.Start)), getPrefixEnd(toStoredKey(r.Prefix))
	if r.End != "" {
		end = min(end, toStoredKey(r.End))
	}
	return start, end
}

func (s Storage) checkKey(key string) error {
	if err := s.object.checkHandle(); err != nil {
		return err
	}
	return checkLimit("key size", len(key), MaxKeySize)
}

// Get returns the value of key. The value is nil if and only if key does not exist.
func (s Storage) Get(key string) ([]byte, error) {
	if err := s.checkKey(key); err != nil {
		return nil, err
	}
	object := s.object.state
	if value, found := object.room.cache.Get(object.prefix + dataInfix + key); found {
		return []byte(value), nil
	}
	return nil, nil
}

// Put sets key to value. A Put that does not grow the room succeeds even at or above
// [Type.MaxStorageSize], as does one that fits in what the turn has freed with [Storage.Delete].
func (s Storage) Put(key string, value []byte) error {
	if err := cmp.Or(s.checkKey(key), checkLimit("value size", len(value), MaxValueSize)); err != nil {
		return err
	}
	r := s.object.state.room
	// The cache and the commit share this one allocation.
	entry := s.object.state.prefix + dataInfix + key + string(value)
	keySize := len(entry) - len(value)
	if err := r.checkStorageLimit(entry[:keySize], len(value), r.turn.freedDataSize); err != nil {
		return err
	}
	previousGrowth := r.turn.storageGrowth
	r.putKey(entry[:keySize], entry[keySize:])
	r.turn.freedDataSize -= r.turn.storageGrowth - previousGrowth
	return r.turn.checkSize()
}

// Delete deletes key, if it exists.
func (s Storage) Delete(key string) error {
	if err := s.checkKey(key); err != nil {
		return err
	}
	object := s.object.state
	r := object.room
	previousGrowth := r.turn.storageGrowth
	r.deleteKey(object.prefix + dataInfix + key)
	r.turn.freedDataSize -= r.turn.storageGrowth - previousGrowth
	return r.turn.checkSize()
}

// DeleteRange deletes the selected keys without reading them. keys.Limit must be
// zero. DeleteRange(Range{}) deletes all of the object's keys, and no child.
func (s Storage) DeleteRange(keys Range) error {
	if err := s.object.checkHandle(); err != nil {
		return err
	}
	if keys.Limit != 0 {
		return fmt.Errorf("roomd: DeleteRange needs a Limit of 0, not %d", keys.Limit)
	}
	object := s.object.state
	if start, end := keys.getBounds(object.prefix + dataInfix); start < end {
		object.room.deleteKeyRange(start, end)
	}
	return object.room.turn.checkSize()
}

// List iterates over the selected entries. It loads them in pages as the loop
// advances, so a loop that ends early reads little. The loop may write, and sees
// its writes to keys that it has not reached yet. An error is the last element.
func (s Storage) List(keys Range) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		err := s.object.scanKeys(dataInfix, keys, func(key, value string) bool {
			// A retained key must not pin the value that shares its allocation.
			return yield(Entry{Key: strings.Clone(key), Value: []byte(value)}, nil)
		})
		if err != nil {
			yield(Entry{}, err)
		}
	}
}

// scanKeys visits the selected keys below one infix of the object, until visit returns false.
func (o Object) scanKeys(infix string, keys Range, visit func(key, value string) bool) error {
	if err := o.checkHandle(); err != nil {
		return err
	}
	if keys.Limit < 0 {
		return fmt.Errorf("roomd: Range.Limit %d is negative", keys.Limit)
	}
	prefix, scan := o.state.prefix+infix, o.state.room.cache.Ascend
	if keys.Reverse {
		scan = o.state.room.cache.Descend
	}
	count := 0
	for key, value := range scan(keys.getBounds(prefix)) {
		count++
		if !visit(key[len(prefix):], value) || count == keys.Limit {
			break
		}
		if err := o.checkHandle(); err != nil {
			return err
		}
	}
	return nil
}

// MeasureRoomSize returns the bytes that the whole room stores: the keys and values
// of all objects, 2 bytes per key and about 2 more per level of nesting, and a small
// record for each object and socket tag. It may have to read the whole room.
func (o Object) MeasureRoomSize() (int64, error) {
	if err := o.checkHandle(); err != nil {
		return 0, err
	}
	return o.state.room.measureStorage(), nil
}
