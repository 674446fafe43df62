package docstore

import (
	"errors"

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
	return object.CheckRoomSpace(size, 0)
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
