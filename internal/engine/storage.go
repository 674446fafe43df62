package engine

import (
	"cmp"
	"fmt"
	"iter"
	"strings"
)

// Storage is the counterpart of roomd.Storage, which documents it.
type Storage struct {
	object Object
}

// Entry is the counterpart of roomd.Entry, which documents it.
type Entry struct {
	Key   string
	Value []byte
}

// Range is the counterpart of roomd.Range, which documents it.
type Range struct {
	Prefix  string
	Start   string
	End     string
	Reverse bool
	Limit   int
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

func (o Object) MeasureRoomSize() (int64, error) {
	if err := o.checkHandle(); err != nil {
		return 0, err
	}
	return o.state.room.measureStorage(), nil
}
