package docstore

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/background"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	// blockLookupCost is what a step of a SpaceCheck counts for finding a block, beside the block's size.
	blockLookupCost = 1 << 10
	// maxCheckedLogSize bounds the log that a SpaceCheck reads.
	maxCheckedLogSize = 2 * MaxAppendSize
	// orphanStepTimeout is how long a step waits for a background job.
	orphanStepTimeout = 250 * time.Millisecond
)

// ErrCompacting says that only the pending compaction or sweep can show whether the room has space for an update.
var ErrCompacting = errors.New("yjs: the room is full, and is still removing deleted content; try again")

// SpaceCheck decides on an update for which [HasSpace] is false, by its net size: what the document lacks of it,
// minus what its deletions free. In a room of 1 MB, an image of 500 KB can thus replace one of 600 KB.
//
// The invariant: a step reads about [background.MaxInlineSize], and only blocks that have IDs of the update or the log.
// Refusing a keystroke therefore reads one block, however large the document is. A check writes nothing, and
// the Store must not change between its steps.
//
// The exception is orphans, which can be in any block. Before a refusal, checkOrphans uses the cached document
// if the update deletes a shared type, or if an earlier change has yet to be checked.
type SpaceCheck struct {
	store *Store
	// log lacks the IDs up to the last block that checkDeletions has read.
	log update.Update
	// pendingLog is the same for checkPendingLog, which precedes a refusal. It is empty unless compaction is due.
	pendingLog update.Update
	// pendingCost is what checkPendingLog has read.
	pendingCost int
	// uncheckedRuns is processed first, so that the check can end as soon as the deletions have freed enough.
	uncheckedRuns, uncheckedDeletions update.Update
	// missing has the checked parts that the document lacks, and netSize is by how much they change the room's size.
	missing []update.Update
	netSize int
	reserve float64
	// deletesType says that a checked deletion is that of a shared type. measurement, unless nil, computes netSize with its orphans.
	deletesType bool
	measurement *background.Job[int]
}

// BeginSpaceCheck reads the log.
func (s *Store) BeginSpaceCheck(storage roomd.Storage, u update.Update) (*SpaceCheck, error) {
	var updates []update.Update
	logSize := 0
	for r, err := range listRecords(storage, s.getLogRange()) {
		logSize += r.size
		if err != nil || logSize > maxCheckedLogSize {
			return nil, cmp.Or(err, ErrCompacting)
		}
		if !s.upload.isHidden(r.key) {
			updates = append(updates, r.update)
		}
	}
	log := update.Merge(updates...)
	unlogged := s.omitDeletedContent(u).Subtract(log)
	c := &SpaceCheck{
		store:              s,
		log:                log,
		uncheckedRuns:      update.Update{Runs: unlogged.Runs},
		uncheckedDeletions: update.Update{Deletions: unlogged.Deletions},
		reserve:            selectReserve(u),
	}
	if s.IsCompactionDue() && !s.keepDeleted {
		c.pendingLog = update.Merge(log)
	}
	return c, nil
}

// omitDeletedContent removes the content that u itself deletes, which a client retains for its UndoManager.
// It does not if dividing the items would take more space.
func (s *Store) omitDeletedContent(u update.Update) update.Update {
	if s.keepDeleted || len(u.Runs) == 0 {
		return u
	}
	if reduced := u.RemoveGarbage(update.Garbage{Deleted: u.Deletions}); reduced.EstimateSize() < u.EstimateSize() {
		return reduced
	}
	return u
}

// RunStep reports whether the update is admitted. It fails with [roomd.ErrLimitExceeded] or ErrCompacting if the
// update does not fit. With neither result, it must be called again.
func (c *SpaceCheck) RunStep(object roomd.Object) (isAdmitted bool, err error) {
	for stepCost := 0; stepCost < background.MaxInlineSize; {
		checkBlock := c.checkRuns
		if c.uncheckedRuns.IsEmpty() {
			refusal := c.checkNetSize(object)
			switch {
			case refusal == nil:
				return true, nil
			case !c.uncheckedDeletions.IsEmpty():
				checkBlock = c.checkDeletions
			case len(c.pendingLog.Deletions) > 0:
				checkBlock = c.checkPendingLog
			case c.store.IsUploading(): // The alarm deletes what it has written.
				return false, ErrCompacting
			default:
				return c.checkOrphans(object, refusal)
			}
		}
		cost, err := checkBlock(object.Storage())
		if err != nil {
			return false, err
		}
		stepCost += cost + blockLookupCost
	}
	return false, nil
}

// checkOrphans is the last step of RunStep, for an update that does not fit without the space of orphans.
func (c *SpaceCheck) checkOrphans(object roomd.Object, refusal error) (isAdmitted bool, err error) {
	s := c.store
	if _, hasWork := s.GetSweepTime(); s.keepDeleted || !hasWork && !c.deletesType {
		return false, refusal
	}
	if !s.isSweepFreeingSpace() {
		if _, err := s.Read(object.Storage(), orphanStepTimeout); errors.Is(err, ErrNotReady) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	switch {
	case s.isSweepFreeingSpace():
		if s.sweep.hasOrphans && !s.sweep.needsSlot {
			s.sweep.nextStartTime = time.Time{}
		}
		return false, ErrCompacting
	case !c.deletesType:
		return false, refusal
	case c.measurement == nil:
		content, changes := s.cache.content, c.GetAdmitted()
		c.measurement = background.Start(s.cache.loadedSize, func() int {
			next, _ := content.AddChanges(changes)
			return next.EstimateSize() - content.EstimateSize()
		})
	}
	netSize, isDone := c.measurement.Wait(orphanStepTimeout)
	if !isDone {
		return false, nil
	}
	c.netSize = min(c.netSize, netSize)
	err = c.checkNetSize(object)
	return err == nil, err
}

// GetAdmitted returns what to store of an admitted update.
func (c *SpaceCheck) GetAdmitted() update.Update {
	return update.Merge(append(slices.Clip(c.missing), c.uncheckedDeletions)...)
}

// checkNetSize assumes that the unchecked deletions free nothing.
func (c *SpaceCheck) checkNetSize(object roomd.Object) error {
	maxNetSize := c.netSize + boundStoredSize(c.uncheckedDeletions)
	if maxNetSize <= 0 {
		return nil
	}
	return object.CheckRoomSpace(maxNetSize, c.reserve)
}

// checkRuns processes the unchecked runs of one block, and returns the bytes that it read.
func (c *SpaceCheck) checkRuns(storage roomd.Storage) (cost int, err error) {
	block, limit, err := findBlock(storage, c.uncheckedRuns.FirstID())
	if err != nil {
		return 0, err
	}
	runs := c.uncheckedRuns.CutBefore(limit).Subtract(block.update)
	c.missing = append(c.missing, runs)
	c.netSize += runs.EstimateSize()
	return block.size, nil
}

// checkDeletions is like checkRuns, for the unchecked deletions.
func (c *SpaceCheck) checkDeletions(storage roomd.Storage) (cost int, err error) {
	block, limit, err := findBlock(storage, c.uncheckedDeletions.FirstID())
	if err != nil {
		return 0, err
	}
	logged := c.log.CutBefore(limit)
	stored := update.Merge(block.update, logged)
	if deletions := c.uncheckedDeletions.CutBefore(limit).Subtract(stored); !deletions.IsEmpty() {
		c.missing = append(c.missing, deletions)
		c.deletesType = c.deletesType || update.Update{Runs: stored.Runs, Deletions: deletions.Deletions}.HasDeletedType()
		c.netSize += c.measureGrowth(stored, deletions, !logged.IsEmpty())
	}
	return stored.EstimateSize(), nil
}

// checkPendingLog is like checkRuns, and fails with ErrCompacting if the deletions in the log shrink the block.
// It does the same after the cost of one step, because each refusal would otherwise read all blocks of a scattered deletion.
func (c *SpaceCheck) checkPendingLog(storage roomd.Storage) (cost int, err error) {
	block, limit, err := findBlock(storage, c.pendingLog.Deletions[0].ID)
	if err != nil {
		return 0, err
	}
	stored := update.Merge(block.update, c.pendingLog.CutBefore(limit))
	c.pendingCost += stored.EstimateSize() + blockLookupCost
	if c.pendingCost > background.MaxInlineSize || measureWithoutDeleted(stored) < len(stored.Marshal()) {
		return 0, ErrCompacting
	}
	return stored.EstimateSize(), nil
}

func measureWithoutDeleted(u update.Update) int {
	return len(u.RemoveGarbage(update.Garbage{Deleted: u.Deletions}).Marshal())
}

// measureGrowth returns by how much deletions change the size of stored, apart from what compaction frees
// anyway if stored includes a part of the log.
func (c *SpaceCheck) measureGrowth(stored, deletions update.Update, includesLog bool) int {
	rangeListSize := len(deletions.Marshal())
	if c.store.keepDeleted {
		return rangeListSize
	}
	previousSize := len(stored.Marshal())
	if includesLog {
		previousSize = min(previousSize, measureWithoutDeleted(stored))
	}
	// A block without space to grow only takes the ranges: see retainContent.
	return min(measureWithoutDeleted(update.Merge(stored, deletions))-previousSize, rangeListSize)
}
