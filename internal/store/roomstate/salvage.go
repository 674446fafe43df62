package roomstate

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"math"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// getRecordSpan returns the keys of the room records of shard.
func getRecordSpan(shard protocol.ShardID) span {
	start := encodeRecordKey(shard, "")
	end := bytes.Clone(start)
	end[len(end)-1]++
	return span{start: start, end: end}
}

// verifySpan reads every block that has keys within bounds.
func (d *database) verifySpan(bounds span) error {
	iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: bounds.start, UpperBound: bounds.end})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid && err == nil; isValid = iterator.Next() {
		_, err = iterator.ValueAndErr()
	}
	return cmp.Or(err, iterator.Close())
}

// listReadableRooms returns, in order, the rooms of shard whose record a lookup can read despite corrupt blocks.
// It reads each table by itself: Pebble's iterator fails in the whole key range of a corrupt
// block, but a lookup still finds the records that other tables have in that range.
func (d *database) listReadableRooms(shard protocol.ShardID) (rooms []protocol.RoomID, err error) {
	bounds := getRecordSpan(shard)
	keys, err := d.listKeysOfIntactBlocks(bounds)
	if errors.Is(err, fs.ErrNotExist) { // A compaction has replaced a table.
		keys, err = d.listKeysOfIntactBlocks(bounds)
	}
	if err != nil {
		return nil, err
	}
	for _, key := range keys {
		var stored record
		switch err := d.readValue([]byte(key), &stored); {
		case err == nil:
			if stored.header.Exists() {
				rooms = append(rooms, protocol.RoomID(key[len(bounds.start):]))
			}
		case !isCorruption(err):
			return nil, err
		}
	}
	return rooms, nil
}

// listKeysOfIntactBlocks returns sorted, distinct keys, which include deleted ones.
func (d *database) listKeysOfIntactBlocks(bounds span) (keys []string, err error) {
	levels, err := d.pebble.SSTables(pebble.WithKeyRangeFilter(bounds.start, bounds.end))
	if err != nil {
		return nil, err
	}
	for _, table := range slices.Concat(levels...) {
		reader, _, err := d.openTableReader(d.getTablePath(uint64(table.BackingSSTNum)))
		if err != nil {
			return nil, err
		}
		keys, err = appendKeysOfIntactBlocks(keys, reader, bounds)
		if err := cmp.Or(err, reader.Close()); err != nil {
			return nil, err
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys), nil
}

func appendKeysOfIntactBlocks(keys []string, reader *sstable.Reader, bounds span) ([]string, error) {
	for next := bounds.start; next != nil; {
		iterator, err := reader.NewIter(sstable.NoTransforms, nil, bounds.end, sstable.AssertNoBlobHandles)
		if err != nil {
			return nil, err
		}
		for entry := iterator.SeekGE(next, 0); entry != nil; entry = iterator.Next() {
			keys = append(keys, string(entry.K.UserKey))
			next = append(bytes.Clone(entry.K.UserKey), 0)
		}
		if err := cmp.Or(iterator.Error(), iterator.Close()); !isCorruption(err) {
			return keys, err
		}
		if next, err = findNextBlock(reader, next, bounds); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// findNextBlock returns the lowest key that the table's index assigns to a later block than key, or nil if bounds has none.
// bounds must be all keys with the prefix bounds.start. Pebble exposes the index only through size
// estimates, which fall at each block boundary, so a binary search finds the boundary byte by byte.
func findNextBlock(reader *sstable.Reader, key []byte, bounds span) ([]byte, error) {
	remainingBytes, err := reader.EstimateDiskUsage(key, bounds.end, sstable.NoReadEnv)
	isInLaterBlock := func(candidate []byte) bool {
		size, estimateErr := reader.EstimateDiskUsage(candidate, bounds.end, sstable.NoReadEnv)
		err = cmp.Or(err, estimateErr)
		return size < remainingBytes
	}
	if !isInLaterBlock(bounds.end) {
		return nil, err
	}
	for boundary := bytes.Clone(bounds.start); err == nil; {
		nextByte := sort.Search(math.MaxUint8+1, func(value int) bool { return isInLaterBlock(append(boundary, byte(value))) })
		if nextByte == 0 {
			return append(boundary, 0), err
		}
		boundary = append(boundary, byte(nextByte-1))
	}
	return nil, err
}
