package docstore

import (
	"math"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// A compaction step stops taking log records at maxBatchSize, and blocks at maxStepCost.
const (
	maxBatchSize = 128 << 10
	maxStepCost  = 512 << 10
)

// IsCompactionDue reports whether the log is long or has a deletion. It then stays true until the log is empty.
func (s *Store) IsCompactionDue() bool { return s.position >= compactionPosition }

func (s *Store) makeCompactionDue() { s.position = max(s.position, compactionPosition) }

// canLeaveDeletedContent reports whether u deletes something, or may repeat what is already deleted.
// An old copy of the document does that, and it has the first operation of each of its clients.
// Any other repetition is left to checkChanges.
func (s *Store) canLeaveDeletedContent(u update.Update) bool {
	return !s.keepDeleted && (len(u.Deletions) > 0 || len(u.Runs) > 0 && u.Runs[0].Clock == 0)
}

func (s *Store) canCompactAtOnce(u update.Update) bool {
	isBusy := s.IsUploading() || s.IsCompactionDue()
	return !isBusy && s.canLeaveDeletedContent(u) && u.EstimateSize() <= maxBatchSize
}

// AppendAndCompact is like Append, but removes the content that a small update deletes in the same
// turn, as far as one step of compaction can. That step may write a value of MaxRunSize.
func (s *Store) AppendAndCompact(object roomd.Object, u update.Update) error {
	if !s.canCompactAtOnce(u) {
		return s.AppendAdmitted(object, u)
	}
	return WriteAdmitted(object, u, func() error {
		if err := s.compactWithLog(object, u); err != nil || !s.IsCompactionDue() {
			return err
		}
		return s.shrinkBlocks(object, u)
	})
}

// compactWithLog runs one step of compaction on u and the whole log.
func (s *Store) compactWithLog(object roomd.Object, u update.Update) error {
	storage := object.Storage()
	s.cache.addChanges(u)
	if s.tail.update.CanDeleteLocally(u) {
		return s.deleteFromTail(storage, u)
	}
	batch, err := s.takeLogBatch(storage, math.MaxInt) // The log is short, since compaction is not due.
	if err != nil {
		return err
	}
	s.makeCompactionDue()
	batch.changes = update.Merge(batch.changes, u)
	batch.lastKey = formatKey(logPrefix, s.position)
	return s.mergeBatch(object, batch)
}

// deleteFromTail stores the deletion of content in the last log record, as after a typing error. It rewrites no block.
func (s *Store) deleteFromTail(storage roomd.Storage, u update.Update) error {
	s.position += uint64(u.EstimateSize() + recordOverhead)
	return s.putTail(storage, record{key: s.tail.key, update: update.Merge(s.tail.update, u).Compact(false)})
}

// Compact runs one step of compaction, whose cost is bounded. It must not run during an upload.
func (s *Store) Compact(object roomd.Object) error {
	batch, err := s.takeLogBatch(object.Storage(), maxBatchSize)
	if err != nil {
		return err
	}
	return s.mergeBatch(object, batch)
}

// logBatch is the union of the oldest log records.
type logBatch struct {
	changes    update.Update
	lastKey    string
	isWholeLog bool
}

// takeLogBatch deletes and returns the oldest log records, until they reach maxSize bytes.
func (s *Store) takeLogBatch(storage roomd.Storage, maxSize int) (batch logBatch, err error) {
	s.tail = record{}
	var updates []update.Update
	size := 0
	for r, err := range listRecords(storage, s.getLogRange()) {
		if err == nil {
			err = deleteRecord(storage, r)
		}
		if err != nil {
			return batch, err
		}
		updates = append(updates, r.update)
		batch.lastKey = r.key
		size += r.size
		if size >= maxSize {
			break
		}
	}
	batch.changes = update.Merge(updates...)
	batch.isWholeLog = size < maxSize
	return batch, nil
}

// mergeBatch moves batch into the blocks. What exceeds maxStepCost returns to the start of the log.
func (s *Store) mergeBatch(object roomd.Object, batch logBatch) error {
	for stepCost := 0; !batch.changes.IsEmpty(); {
		if stepCost >= maxStepCost {
			_, err := putRecord(object.Storage(), batch.lastKey, batch.changes)
			return err
		}
		cost, err := s.mergeIntoBlock(object, &batch.changes)
		if err != nil {
			return err
		}
		stepCost += cost
	}
	if batch.isWholeLog {
		s.position = 0
	}
	return nil
}

// mergeIntoBlock moves the start of changes into the block that covers it, and returns the bytes
// that it read and wrote.
func (s *Store) mergeIntoBlock(object roomd.Object, changes *update.Update) (cost int, err error) {
	storage := object.Storage()
	block, limit, err := findBlock(storage, changes.FirstID())
	if err != nil {
		return 0, err
	}
	blockChanges := changes.CutBefore(limit)
	content := update.Merge(block.update, blockChanges)
	if !s.keepDeleted && content.HasDeletedType() {
		s.recordDeletedType(object)
	}
	compacted := content.Compact(s.keepDeleted)
	// The log records of both parts of the batch are already deleted.
	pendingSize := blockChanges.EstimateSize() + changes.EstimateSize()
	if hasSpace, err := canGrow(object, compacted.EstimateSize()-content.EstimateSize(), pendingSize); err != nil {
		return 0, err
	} else if !hasSpace {
		return s.retainContent(storage, block, content)
	}
	// A split is optional, and its further keys and headers can exceed what a deletion frees.
	if compacted.EstimateSize() > smallBlockSize && object.CheckRoomSpace(pendingSize+splitOverhead, 0) != nil {
		return rewriteBlock(storage, block, compacted)
	}
	return replaceBlock(storage, block, compacted, !s.keepDeleted && len(blockChanges.Deletions) > 0)
}
