package docstore

import (
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/background"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// Removing one letter from an item divides it in three, so a scattered deletion can grow a block twentyfold.
// The log must be able to drain nevertheless, because the deletion that frees space may be its last record.
// A block without space to grow therefore takes the deleted ranges, and only overwrites their content with a constant.
// Read omits that constant, and a sweep removes it once the room has space.

const (
	// growthReserve is the fraction of the room's storage that a growing block leaves free, for later deletions.
	growthReserve = 1.0 / 128
	// deletionReserve is the fraction that only a deletion which shrinks the document may use.
	deletionReserve = growthReserve / 4
)

// AdmitDeletion fails with [roomd.ErrLimitExceeded] if u, which only deletes, would use up the space for a deletion that frees more.
func (s *Store) AdmitDeletion(object roomd.Object, u update.Update) error {
	if u.IsEmpty() || object.CheckRoomSpace(2*u.EstimateSize(), deletionReserve) == nil {
		return nil
	}
	size := len(u.Marshal())
	refusal := object.CheckRoomSpace(size, deletionReserve)
	if refusal == nil || s.keepDeleted {
		return refusal
	}
	content, err := s.ReadWithGarbage(object.Storage())
	if err != nil {
		return err
	}
	if !content.CanFreeSize(u.Deletions, size, background.MaxInlineSize) {
		return refusal
	}
	if s.canCompactAtOnce(u) {
		return nil // It needs no log record.
	}
	_, err = s.selectShrinkingBlocks(object, u)
	return err
}

// shrinkingBlock is a stored block, and its smaller content after a deletion.
type shrinkingBlock struct {
	block          record
	content        update.Update
	hasDeletedType bool
}

// selectShrinkingBlocks returns the blocks whose rewriting frees the space for the log records of u, which only deletes.
// It writes nothing, and fails with [roomd.ErrLimitExceeded] if the first background.MaxInlineSize bytes of its blocks free too little.
func (s *Store) selectShrinkingBlocks(object roomd.Object, u update.Update) (blocks []shrinkingBlock, err error) {
	if object.CheckRoomSpace(2*u.EstimateSize(), 0) == nil {
		return nil, nil
	}
	size := len(u.Marshal())
	refusal := object.CheckRoomSpace(size, 0)
	if refusal == nil || s.keepDeleted || s.IsUploading() || u.EstimateSize() > MaxAppendSize {
		return nil, refusal
	}
	size += size/64 + 1<<10 // This bounds the keys and headers of the records.
	remaining := update.Update{Deletions: slices.Clone(u.Deletions)}
	for readSize := 0; !remaining.IsEmpty() && readSize < background.MaxInlineSize; {
		block, limit, err := findBlock(object.Storage(), remaining.FirstID())
		if err != nil {
			return nil, err
		}
		readSize += block.size
		content := update.Merge(block.update, remaining.CutBefore(limit))
		compacted := content.Compact(false)
		if freedSize := block.size - len(compacted.Marshal()); freedSize > 0 {
			blocks = append(blocks, shrinkingBlock{block, compacted, content.HasDeletedType()})
			size = max(size-freedSize, 0)
			if object.CheckRoomSpace(size, 0) == nil {
				return blocks, nil
			}
		}
	}
	return nil, refusal
}

// AppendAdmitted is like Append. If u only deletes and does not fit, it first applies u to as many blocks as free the space for it.
// The log then gets all of u nevertheless, because repeating a deletion changes nothing.
func (s *Store) AppendAdmitted(object roomd.Object, u update.Update) error {
	if len(u.Runs) > 0 {
		return s.Append(object.Storage(), u)
	}
	blocks, err := s.selectShrinkingBlocks(object, u)
	if err != nil {
		return err
	}
	for _, shrinking := range blocks {
		if shrinking.hasDeletedType {
			s.requestSweep()
		}
		if err := deleteRecord(object.Storage(), shrinking.block); err != nil {
			return err
		}
		if _, err := putRecord(object.Storage(), shrinking.block.key, shrinking.content); err != nil {
			return err
		}
	}
	return s.Append(object.Storage(), u)
}

// canGrow reports whether a block may grow by growth bytes, in a turn that must also store pendingSize bytes.
func canGrow(object roomd.Object, growth, pendingSize int) (bool, error) {
	if growth <= 0 {
		return true, nil
	}
	err := object.CheckRoomSpace(growth+pendingSize, growthReserve)
	if errors.Is(err, roomd.ErrLimitExceeded) {
		return false, nil
	}
	return err == nil, err
}

// retainContent is like replaceBlock, for a block that cannot grow. It avoids a split, whose keys would need space.
func (s *Store) retainContent(storage roomd.Storage, block record, content update.Update) (cost int, err error) {
	s.requestSweep()
	if !s.keepDeleted {
		content, _ = content.RedactGarbage(update.Garbage{Deleted: content.Deletions})
	}
	return rewriteBlock(storage, block, content)
}

func rewriteBlock(storage roomd.Storage, block record, content update.Update) (cost int, err error) {
	if content.EstimateSize() > maxStepCost {
		return replaceBlock(storage, block, content, false)
	}
	if err := deleteRecord(storage, block); err != nil {
		return 0, err
	}
	cost, err = putRecord(storage, block.key, content)
	return block.size + cost, err
}
