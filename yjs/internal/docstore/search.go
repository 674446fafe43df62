package docstore

import (
	"runtime"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/background"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	// While a search runs in the background, a turn waits searchPollTimeout for it after each searchPollInterval.
	searchPollTimeout  = 5 * time.Millisecond
	searchPollInterval = 100 * time.Millisecond
	// slotPollInterval postpones a search for which searchSlots has no space.
	slotPollInterval = 500 * time.Millisecond
	// maxLoserCount bounds the deletions that one step appends.
	maxLoserCount = 1 << 16
)

// searchSlots bounds the background searches of a process, each of which needs a CPU and several times its document's size.
var searchSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// searchResult is what the first step of a sweep finds in a version of the document. Later changes cannot make it wrong.
type searchResult struct {
	// document is that version with losers, and without garbage.
	document                   update.Document
	garbage                    update.Garbage
	losers                     update.Update
	hasMoreLosers, isUndecided bool
}

func searchDocument(content update.Update, isConflictFree bool) (result searchResult) {
	if !isConflictFree {
		var losers []update.Range
		losers, result.isUndecided = content.FindConflictLosers()
		result.hasMoreLosers = len(losers) > maxLoserCount
		result.losers.Deletions = losers[:min(len(losers), maxLoserCount)]
	}
	result.document, result.garbage = update.NewDocument(update.Merge(content, result.losers))
	return result
}

// beginSweep starts a search of the whole document. The room handles other events while that of a large one runs.
func (s *Store) beginSweep(object roomd.Object, now time.Time) error {
	if s.sweep.needsSlot && len(searchSlots) == cap(searchSlots) {
		s.waitForSearchSlot(now)
		return nil
	}
	content, err := s.readRecords(object.Storage())
	if err != nil {
		return err
	}
	size, wasConflictFree := content.EstimateSize(), s.sweep.isConflictFree
	releaseSlot := func() {}
	if size > background.MaxInlineSize {
		select {
		case searchSlots <- struct{}{}:
			releaseSlot = func() { <-searchSlots }
		default:
			s.waitForSearchSlot(now)
			return nil
		}
	}
	// Until finishSearch adds the result, this state describes only the changes that content lacks.
	s.sweep = sweep{nextStartTime: now.Add(time.Duration(size) * sweepIntervalPerByte), isConflictFree: true, searchSize: size}
	s.sweep.search = background.Start(size, func() searchResult {
		defer releaseSlot()
		return searchDocument(content, wasConflictFree)
	})
	return s.finishSearch(object, now)
}

func (s *Store) waitForSearchSlot(now time.Time) {
	s.requestSweep()
	s.sweep.needsSlot = true
	s.sweep.nextStartTime = now.Add(slotPollInterval)
}

// finishSearch applies the result of the search, or schedules another attempt.
func (s *Store) finishSearch(object roomd.Object, now time.Time) error {
	result, isDone := s.sweep.search.Wait(searchPollTimeout)
	if !isDone {
		s.sweep.pollTime = now.Add(searchPollInterval)
		return nil
	}
	if !result.losers.IsEmpty() {
		// Every client has these ranges already, so refusing them at the limit would protect none.
		s.ranges.bounds.Deletions += len(result.losers.Deletions)
		if err := s.Append(object.Storage(), result.losers); err != nil {
			return err
		}
	}
	if isCurrent := s.sweep.checkTime.IsZero(); isCurrent {
		s.cache = contentCache{isLoaded: true, content: result.document, loadedSize: s.sweep.searchSize}
	}
	// An orphan loses its references, so clients may then integrate a winner that waited behind it.
	if canDecideConflict := result.isUndecided && len(result.garbage.Orphaned) > 0; canDecideConflict || result.hasMoreLosers {
		s.requestSweep()
	}
	s.sweep.search = nil
	s.sweep.searchSize = 0
	s.sweep.isConflictFree = s.sweep.isConflictFree && !result.isUndecided && !result.hasMoreLosers
	s.sweep.garbage = result.garbage
	s.sweep.remaining = update.Update{Deletions: result.garbage.ListRanges()}
	return s.compactDeletedLog(object, result.document) // The garbage in the log must reach the blocks before they are rewritten.
}
