package docstore

import (
	"cmp"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	// blockSize is the size of the parts into which a block is split once it is twice as large.
	blockSize = 16 << 10
	// Each deletion rewrites its block, so it also bisects a block above smallBlockSize.
	// Blocks thus become small only where a user keeps deleting.
	smallBlockSize = 2 << 10
	// A block below minBlockSize joins its predecessor, if the result is a small block.
	minBlockSize = smallBlockSize / 8
)

func formatBlockKey(id update.ID) string { return formatKey(blockPrefix, id.Client, id.Clock) }

// findBlock returns the block that covers id, and the first ID that it does not cover.
func findBlock(storage roomd.Storage, id update.ID) (block record, limit update.ID, err error) {
	afterID := formatBlockKey(id) + "\xff"
	key, err := findRecordKey(storage, roomd.Range{Prefix: blockKeyPrefix, End: afterID, Reverse: true})
	if err != nil {
		return block, limit, err
	}
	if block, err = getRecord(storage, cmp.Or(key, formatBlockKey(update.ID{}))); err != nil {
		return block, limit, err
	}
	nextKey, err := findRecordKey(storage, roomd.Range{Prefix: blockKeyPrefix, Start: afterID})
	if nextKey == "" {
		return block, update.MaxID, err
	}
	return block, update.ID{Client: parseKey(nextKey, 0), Clock: parseKey(nextKey, 1)}, nil
}

// replaceBlock stores content instead of block, and returns the bytes that it read and wrote.
func replaceBlock(storage roomd.Storage, block record, content update.Update, shouldBisect bool) (cost int, err error) {
	if err := deleteRecord(storage, block); err != nil {
		return 0, err
	}
	parts := []update.Update{content}
	switch size := content.EstimateSize(); {
	case size > 2*blockSize:
		parts = content.Split(blockSize)
	case size < minBlockSize:
		previous, err := findPreviousBlock(storage, block)
		if err != nil {
			return 0, err
		}
		if previous.size > 0 && previous.size+size <= smallBlockSize {
			cost, err = putRecord(storage, previous.key, update.Merge(previous.update, content).Compact(true))
			return block.size + cost, err
		}
		cost = previous.size
	}
	if shouldBisect && len(parts) == 1 && content.EstimateSize() > smallBlockSize {
		parts = content.Bisect()
	}
	key := block.key
	for i, part := range parts {
		if i > 0 {
			key = formatBlockKey(part.FirstID())
		}
		size, err := putRecord(storage, key, part)
		if err != nil {
			return 0, err
		}
		cost += size
	}
	return block.size + cost, nil
}

// findPreviousBlock returns an empty record for the first block.
func findPreviousBlock(storage roomd.Storage, block record) (record, error) {
	key, err := findRecordKey(storage, roomd.Range{Prefix: blockKeyPrefix, End: block.key, Reverse: true})
	if key == "" {
		return record{}, err
	}
	return getRecord(storage, key)
}
