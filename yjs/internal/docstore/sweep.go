package docstore

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/background"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// sweepIntervalPerByte spaces the sweeps of a document by one second per MB, because each reads all of it.
const sweepIntervalPerByte = time.Microsecond

// checkDelay lets one check cover many changes, of which few leave garbage.
const checkDelay = 5 * time.Second

// sweep removes the garbage that compaction cannot recognize within one block: the items of deleted
// shared types, with their map keys, and the values that lost to a concurrent one. Its first step
// searches the whole document, and each further one rewrites some of the blocks that have garbage.
//
// An insertion can be garbage on arrival, as when an offline user has typed in a paragraph that another has
// deleted. An append reads nothing, so it cannot tell. Each therefore schedules a check, which looks up the
// changes in the cache, and which is a sweep if the cache cannot answer. The invariant, on which erase
// relies: while there is no upload, and neither compaction nor Sweep has work, storage has no garbage.
// The exception is a block without space to grow, whose garbage is redacted instead.
//
// None of this state is stored. Garbage stays garbage, so an interrupted sweep can start again.
type sweep struct {
	isRequested   bool
	nextStartTime time.Time
	// hasOrphans says that the requested sweep frees the items of a deleted shared type.
	hasOrphans bool
	// checkTime, unless zero, is when the changes since the last check or sweep are checked.
	checkTime time.Time
	// isConflictFree says that a search left no conflict undecided, and that no map entry has arrived since.
	isConflictFree bool
	// search, unless nil, is the first step, for a document of searchSize bytes. pollTime is when to ask for its result.
	search     *background.Job[searchResult]
	searchSize int
	pollTime   time.Time
	// needsSlot says that the sweep has been postponed because searchSlots was full.
	needsSlot bool
	garbage   update.Garbage
	// remaining has one deletion for each range of garbage whose block has yet to be rewritten.
	remaining update.Update
	// hasSkippedBlock says that a block retains garbage for lack of space. Each check and each Read
	// then starts a sweep, and so does the end of this one if hasShrunkBlock is set.
	hasSkippedBlock, hasShrunkBlock bool
}

func (s *Store) requestSweep() { s.sweep.isRequested = !s.keepDeleted }

func (s *Store) requestSweepOfOrphans() {
	s.requestSweep()
	s.sweep.hasOrphans = s.sweep.isRequested
}

// recordDeletedType does not space the sweeps of a room that is about to need their result.
func (s *Store) recordDeletedType(object roomd.Object) {
	if s.requestSweepOfOrphans(); object.CheckRoomSpace(0, 2*insertionReserve) != nil {
		s.sweep.nextStartTime = time.Time{}
	}
}

// isSweepFreeingSpace reports whether a sweep is running, or is requested for orphans.
func (s *Store) isSweepFreeingSpace() bool {
	return s.sweep.hasOrphans || s.sweep.search != nil || !s.sweep.remaining.IsEmpty()
}

// IsFreeingSpace reports whether compaction or a sweep has yet to remove deleted content.
func (s *Store) IsFreeingSpace() bool { return s.IsCompactionDue() || s.isSweepFreeingSpace() }

// ResumeSweep replaces the work that the previous instance had due at dueTime with a sweep. dueTime is zero if it had none.
func (s *Store) ResumeSweep(dueTime time.Time) {
	if !s.keepDeleted {
		s.sweep.checkTime = dueTime
	}
}

// ScheduleCheck must follow the storing of u.
func (s *Store) ScheduleCheck(u update.Update, now time.Time) {
	s.derivation.changeCount++
	if s.keepDeleted {
		return
	}
	s.sweep.isConflictFree = s.sweep.isConflictFree && !u.CanHaveMapEntry()
	if s.sweep.checkTime.IsZero() {
		s.sweep.checkTime = now.Add(max(checkDelay, s.sweep.nextStartTime.Sub(now)))
	}
}

// GetSweepTime reports whether Sweep has work, and from when. That time may be in the past.
func (s *Store) GetSweepTime() (dueTime time.Time, hasWork bool) {
	if s.sweep.search != nil {
		return s.sweep.pollTime, true
	}
	if !s.sweep.remaining.IsEmpty() {
		return time.Time{}, true
	}
	if s.sweep.isRequested {
		return s.sweep.nextStartTime, true
	}
	return s.sweep.checkTime, !s.sweep.checkTime.IsZero()
}

// Sweep runs one step, if one is due. It must not run during an upload, or while compaction is due.
func (s *Store) Sweep(object roomd.Object, now time.Time) error {
	switch dueTime, hasWork := s.GetSweepTime(); {
	case !hasWork || now.Before(dueTime):
		return nil
	case s.sweep.search != nil:
		return s.finishSearch(object, now)
	case !s.sweep.remaining.IsEmpty():
		return s.sweepBlocks(object)
	case s.sweep.isRequested || !s.cache.isLoaded || !s.sweep.isConflictFree || s.sweep.hasSkippedBlock:
		return s.beginSweep(object, now)
	default:
		return s.checkChanges(object, now)
	}
}

// checkChanges requests a sweep if a cached change has orphans.
func (s *Store) checkChanges(object roomd.Object, now time.Time) error {
	if isCurrent := s.mergeCachedChanges(searchPollTimeout); !isCurrent {
		s.sweep.checkTime = now.Add(searchPollInterval)
		return nil
	}
	s.sweep.checkTime = time.Time{}
	return s.compactDeletedLog(object, s.cache.content)
}

// compactDeletedLog starts compaction if hasDeletedLog.
func (s *Store) compactDeletedLog(object roomd.Object, content update.Document) error {
	if hasDeleted, err := s.hasDeletedLog(object.Storage(), content); err != nil {
		return err
	} else if hasDeleted {
		s.makeCompactionDue()
	}
	if !s.IsCompactionDue() {
		return nil
	}
	return s.Compact(object)
}

// hasDeletedLog reports whether the log has an operation that content has deleted.
// That finds content which arrived after its deletion, even if an older copy hides it from readers.
func (s *Store) hasDeletedLog(storage roomd.Storage, content update.Document) (bool, error) {
	for r, err := range listRecords(storage, s.getLogRange()) {
		if err != nil || content.HasDeletedOperation(r.update) {
			return true, err
		}
	}
	return false, nil
}

// HasGarbage reports whether the keys and values of a document, in ascending order, have any garbage that is not redacted.
func HasGarbage(entries []roomd.Entry) (bool, error) {
	var updates []update.Update
	for r, err := range decodeRecords(func(yield func(roomd.Entry, error) bool) {
		for _, entry := range entries {
			if !yield(entry, nil) {
				return
			}
		}
	}) {
		if err != nil {
			return false, err
		}
		updates = append(updates, r.update)
	}
	content := update.Merge(updates...)
	losers, _ := content.FindConflictLosers()
	// Merge retains only the first copy of an operation, so later ones are checked apart.
	hasDeletedCopy := slices.ContainsFunc(updates, func(u update.Update) bool { return u.HasUnredactedContent(content.Deletions) })
	return len(losers) > 0 || hasDeletedCopy || len(content.FindGarbage().Orphaned) > 0, nil
}

func (s *Store) sweepBlocks(object roomd.Object) error {
	for stepCost := 0; !s.sweep.remaining.IsEmpty(); {
		if stepCost >= maxStepCost {
			return nil
		}
		block, limit, err := findBlock(object.Storage(), s.sweep.remaining.FirstID())
		if err != nil {
			return err
		}
		s.sweep.remaining.CutBefore(limit)
		cost, err := s.sweepBlock(object, block)
		if err != nil {
			return err
		}
		stepCost += cost
	}
	s.sweep.garbage = update.Garbage{}
	if s.sweep.hasSkippedBlock && s.sweep.hasShrunkBlock {
		s.requestSweep()
	}
	return nil
}

// sweepBlock removes the garbage of block if the result fits, and returns the bytes that it read and wrote.
func (s *Store) sweepBlock(object roomd.Object, block record) (cost int, err error) {
	content := block.update.RemoveGarbage(s.sweep.garbage).Compact(false)
	growth := len(content.Marshal()) - block.size
	if hasSpace, err := canGrow(object, growth, 0); !hasSpace {
		s.sweep.hasSkippedBlock = true
		redacted, isChanged := block.update.RedactGarbage(s.sweep.garbage)
		if !isChanged || err != nil {
			return block.size, err
		}
		return rewriteBlock(object.Storage(), block, redacted)
	}
	s.sweep.hasShrunkBlock = s.sweep.hasShrunkBlock || growth < 0
	return replaceBlock(object.Storage(), block, content, false)
}
