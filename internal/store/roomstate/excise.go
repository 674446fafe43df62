package roomstate

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"runtime/debug"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// excisionSeekPattern matches the stack frames in which Pebble ignores a failed read.
var excisionSeekPattern = regexp.MustCompile(`pebble/v2\.determine(Left|Right)TableBounds\(`)

// checkExcisionBounds must succeed immediately before excised is removed from the database.
//
// Pebble seeks to the nearest key outside the range in each table that crosses one of its bounds. Version 2.1.7 ignores an error of
// that seek, and then deletes that whole side of the table, which has the keys of other shards. This performs the same seeks first.
func (d *database) checkExcisionBounds(excised pebble.KeyRange) error {
	levels, err := d.pebble.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		crossesBound := func(bound []byte) bool {
			return bytes.Compare(table.Smallest.UserKey, bound) < 0 && bytes.Compare(bound, table.Largest.UserKey) <= 0
		}
		crossesStart, crossesEnd := crossesBound(excised.Start), crossesBound(excised.End)
		if !crossesStart && !crossesEnd {
			continue
		}
		number := uint64(table.BackingSSTNum)
		err := d.seekInTable(number, func(iterator sstable.Iterator) error {
			if crossesStart && iterator.SeekLT(excised.Start, 0) == nil && iterator.Error() != nil {
				return iterator.Error()
			}
			if crossesEnd && iterator.SeekGE(excised.End, 0) == nil {
				return iterator.Error()
			}
			return nil
		})
		if errors.Is(err, fs.ErrNotExist) {
			err = d.checkTableIsObsolete(number)
		}
		if err != nil {
			return fmt.Errorf("table %06d: %w", number, err)
		}
	}
	return nil
}

// panicIfExcising ends the process if readError, which the calling goroutine has just got, is from a seek of an excision.
//
// A block can fail after checkExcisionBounds has read it, or belong to a table that a compaction has written since. Pebble
// cannot cancel the excision, but has not yet written it to the MANIFEST, so the restarted store has all its keys.
// Only the stack identifies the reader: concurrent loads of a corrupt block must not end the process.
func (d *database) panicIfExcising(readError error) {
	if !excisionSeekPattern.Match(debug.Stack()) {
		return
	}
	if isCorruption(readError) {
		readError = errors.Join(readError, d.writeCorruptionMarker(classifyEvidence(readError)))
	}
	panic(fmt.Sprintf("roomstate: a read failed during the excision of a shard, which would delete the keys of other shards: %v", readError))
}

// seekInTable calls seek with an iterator of the file with that number, which bypasses the block cache.
func (d *database) seekInTable(number uint64, seek func(sstable.Iterator) error) error {
	reader, _, err := d.openTableReader(d.getTablePath(number))
	if err != nil {
		return err
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	defer iterator.Close()
	return seek(iterator)
}
