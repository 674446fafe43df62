package docstore

import (
	"errors"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// Removing one letter from an item divides it in three, so a scattered deletion can grow a block twentyfold.
// The log must be able to drain nevertheless, because the deletion that frees space may be its last record.
// A block without space to grow therefore takes the deleted ranges, and only overwrites their content with a constant.
// Read omits that constant, and a sweep removes it once the room has space.

// A deletion can need space before it frees any, so each kind of write must leave a fraction of the room's storage free.
const (
	insertionReserve = 1.0 / 32
	// replacementReserve is for an update that inserts and deletes, as an editor's deletion of a paragraph can.
	replacementReserve = insertionReserve / 2
	// growthReserve is for a block that grows.
	growthReserve = 1.0 / 128
	// deletionReserve is for a deletion that frees nothing.
	deletionReserve = growthReserve / 4
)

const (
	// splitOverhead bounds the keys and headers that one step of compaction adds by splitting blocks.
	splitOverhead = 4 << 10
	// shrinkBlocks stops after writing maxShrunkSize bytes, or after shrinkTimeout.
	maxShrunkSize = 2 << 20
	shrinkTimeout = time.Second
)

func selectReserve(u update.Update) float64 {
	switch {
	case len(u.Runs) == 0:
		return deletionReserve
	case len(u.Deletions) > 0:
		return replacementReserve
	}
	return insertionReserve
}

// boundStoredSize returns an upper bound on the size of the log records of u.
func boundStoredSize(u update.Update) int { return 2 * u.EstimateSize() }

// BoundTemporarySize follows the storing of u. It bounds the space that u takes beside the content that it deletes.
func (s *Store) BoundTemporarySize(u update.Update) int {
	if s.keepDeleted || len(u.Deletions) == 0 || !s.IsCompactionDue() {
		return 0
	}
	return boundStoredSize(u) + splitOverhead
}

// HasSpace reports whether the room can take all of u. It reads no block. Otherwise a [SpaceCheck] decides.
func HasSpace(object roomd.Object, u update.Update) bool {
	return u.IsEmpty() || object.CheckRoomSpace(u.EstimateSize(), selectReserve(u)) == nil
}

// WriteAdmitted calls write, which stores u or a part of it. The admission has counted the net size of u, so the room's
// MaxStorageSize must not refuse a single put. The room can then exceed that limit until compaction has run.
func WriteAdmitted(object roomd.Object, u update.Update, write func() error) error {
	if object.CheckRoomSpace(boundStoredSize(u)+splitOverhead, 0) == nil {
		return write()
	}
	return engine.Object(object).WriteAsMigration(write)
}

// AppendAdmitted is like Append, for an update that may fit only without the content that it deletes.
func (s *Store) AppendAdmitted(object roomd.Object, u update.Update) error {
	return WriteAdmitted(object, u, func() error {
		if err := s.Append(object.Storage(), u); err != nil {
			return err
		}
		return s.shrinkBlocks(object, u)
	})
}

// shrinkBlocks follows the storing of u. It applies the deletions of u to the blocks that they shrink, until the room
// has its reserve again, so that OnUpdate and other objects need not wait for compaction. That repeats them, which changes nothing.
func (s *Store) shrinkBlocks(object roomd.Object, u update.Update) error {
	reserve := insertionReserve
	if len(u.Runs) == 0 {
		reserve = 0
	}
	hasReserve := func() bool { return object.CheckRoomSpace(0, reserve) == nil }
	if s.keepDeleted || len(u.Deletions) == 0 || hasReserve() {
		return nil
	}
	remaining, startTime := update.Update{Deletions: slices.Clone(u.Deletions)}, time.Now()
	for shrunkSize := 0; !remaining.IsEmpty() && !hasReserve() && time.Since(startTime) < shrinkTimeout; {
		block, limit, err := findBlock(object.Storage(), remaining.FirstID())
		if err != nil {
			return err
		}
		content := update.Merge(block.update, remaining.CutBefore(limit))
		compacted := content.Compact(false)
		size := len(compacted.Marshal())
		if size >= block.size {
			continue
		}
		if shrunkSize += size; shrunkSize > maxShrunkSize {
			return nil
		}
		if content.HasDeletedType() {
			s.recordDeletedType(object)
		}
		if _, err := rewriteBlock(object.Storage(), block, compacted); err != nil {
			return err
		}
	}
	return nil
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
