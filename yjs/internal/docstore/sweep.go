package docstore

import (
	"errors"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// sweepIntervalPerByte spaces the sweeps of a document by one second per MB, because each reads all of it.
const sweepIntervalPerByte = time.Microsecond

const (
	// conflictSearchDelay lets one sweep cover many changes of maps, of which few conflict.
	conflictSearchDelay = 5 * time.Second
	// maxLoserCount bounds the deletions that one step appends.
	maxLoserCount = 1 << 16
)

// sweep removes the garbage that compaction cannot recognize within one block: the items of deleted
// shared types, with their map keys, and the values that lost to a concurrent one. Its first step
// searches the whole document, and each further one rewrites some of the blocks that have garbage.
//
// None of this state is stored. Garbage stays garbage, so an interrupted sweep can start again.
type sweep struct {
	isRequested   bool
	nextStartTime time.Time
	// conflictSearchTime, unless zero, is when a sweep is due even if none is requested.
	conflictSearchTime time.Time
	// hasUndecidedConflict is set if the last search lacked an operation, which any update may supply.
	hasUndecidedConflict bool
	garbage              update.Garbage
	// remaining has one deletion for each range of garbage whose block has yet to be rewritten.
	remaining update.Update
}

// RequestSweep makes a sweep due, unless keepDeleted is set.
func (s *Store) RequestSweep() { s.sweep.isRequested = !s.keepDeleted }

// ScheduleConflictSearch follows the storing of u. It makes a later sweep due if u can cause or decide a conflict.
func (s *Store) ScheduleConflictSearch(u update.Update, now time.Time) {
	if !s.keepDeleted && s.sweep.conflictSearchTime.IsZero() && (s.sweep.hasUndecidedConflict || u.HasMapEntry()) {
		s.sweep.conflictSearchTime = now.Add(max(conflictSearchDelay, s.sweep.nextStartTime.Sub(now)))
	}
}

// GetSweepTime reports whether Sweep has work, and from when. That time may be in the past.
func (s *Store) GetSweepTime() (dueTime time.Time, hasWork bool) {
	if !s.sweep.remaining.IsEmpty() {
		return time.Time{}, true
	}
	if s.sweep.isRequested {
		return s.sweep.nextStartTime, true
	}
	return s.sweep.conflictSearchTime, !s.sweep.conflictSearchTime.IsZero()
}

// Sweep runs one step, if one is due. It must not run during an upload, or while compaction is due.
func (s *Store) Sweep(storage roomd.Storage, now time.Time) error {
	switch dueTime, hasWork := s.GetSweepTime(); {
	case !hasWork || now.Before(dueTime):
		return nil
	case s.sweep.remaining.IsEmpty():
		return s.beginSweep(storage, now)
	default:
		return s.sweepBlocks(storage)
	}
}

func (s *Store) beginSweep(storage roomd.Storage, now time.Time) error {
	content, err := s.readRecords(storage)
	if err != nil {
		return err
	}
	loserRanges, isUndecided := content.FindConflictLosers()
	losers, err := s.deleteConflictLosers(storage, loserRanges)
	if err != nil {
		return err
	}
	garbage := update.Merge(content, losers).FindGarbage()
	s.sweep = sweep{
		hasUndecidedConflict: isUndecided,
		isRequested:          len(losers.Deletions) == maxLoserCount,
		nextStartTime:        now.Add(time.Duration(content.EstimateSize()) * sweepIntervalPerByte),
		garbage:              garbage,
		remaining:            update.Update{Deletions: garbage.ListRanges()},
	}
	if hasLog := s.position > 0; hasLog && !garbage.IsEmpty() {
		s.makeCompactionDue() // The garbage in the log must reach the blocks first.
		return s.Compact(storage)
	}
	return s.sweepBlocks(storage)
}

// deleteConflictLosers stores and returns the deletion of the first maxLoserCount of ranges.
func (s *Store) deleteConflictLosers(storage roomd.Storage, ranges []update.Range) (update.Update, error) {
	losers := update.Update{Deletions: ranges[:min(len(ranges), maxLoserCount)]}
	if losers.IsEmpty() {
		return losers, nil
	}
	if err := s.AdmitRanges(storage, losers); errors.Is(err, roomd.ErrLimitExceeded) {
		return update.Update{}, nil // The document takes no further deletion from anyone.
	} else if err != nil {
		return losers, err
	}
	return losers, s.Append(storage, losers)
}

func (s *Store) sweepBlocks(storage roomd.Storage) error {
	for stepCost := 0; !s.sweep.remaining.IsEmpty(); {
		if stepCost >= maxStepCost {
			return nil
		}
		block, limit, err := findBlock(storage, s.sweep.remaining.FirstID())
		if err != nil {
			return err
		}
		s.sweep.remaining.CutBefore(limit)
		cost, err := replaceBlock(storage, block, block.update.RemoveGarbage(s.sweep.garbage).Compact(false), false)
		if err != nil {
			return err
		}
		stepCost += cost
	}
	s.sweep.garbage = update.Garbage{}
	return nil
}
