package roomstate

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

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
