package docstore

import (
	"errors"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/background"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// A contentCache takes changes, each with recordOverhead, up to minChangeLimit or 1/changeLimitDivisor
// of its size. The cost of loading it again is thus proportional to the changes.
const (
	minChangeLimit     = 64 << 10
	changeLimitDivisor = 4
)

// contentCache retains the result of Read, so that a crowd of clients shares its runs, and
// a search for garbage needs only the changes. The zero value is empty.
type contentCache struct {
	isLoaded bool
	content  update.Document
	// merge, unless nil, computes the next value of content.
	merge *background.Job[mergeResult]
	// unmerged holds the updates that content and merge lack.
	unmerged []update.Update
	// loadedSize is the size of the content when it was loaded, and changeSize that of all later updates.
	loadedSize, changeSize int
}

type mergeResult struct {
	content update.Document
	// needsSweep says that storage has garbage which compaction does not remove, and hasOrphans that this includes orphans.
	needsSweep, hasOrphans bool
}

// ErrNotReady says that Read has timed out. The Store remains valid, and continues the work for a later call.
var ErrNotReady = errors.New("yjs: the document is still being loaded; try again")

func newContentCache(content update.Update) contentCache {
	return contentCache{isLoaded: true, content: update.Document{Update: content}, loadedSize: content.EstimateSize()}
}

func (c *contentCache) addChanges(u update.Update) {
	if !c.isLoaded {
		return
	}
	c.unmerged = append(c.unmerged, u)
	c.changeSize += u.EstimateSize() + recordOverhead
	if c.changeSize > max(minChangeLimit, c.loadedSize/changeLimitDivisor) {
		*c = contentCache{}
	}
}

// startMerge moves the unmerged updates to a job.
func (c *contentCache) startMerge(keepDeleted bool) {
	content, unmerged := c.content, c.unmerged
	c.unmerged = nil
	c.merge = background.Start(c.loadedSize, func() mergeResult {
		changes := update.Merge(unmerged...).Compact(true)
		if keepDeleted {
			return mergeResult{content: update.Document{Update: update.Merge(content.Update, changes)}}
		}
		// Compaction removes garbage.Deleted, which is in the block of its deletion.
		next, garbage := content.AddChanges(changes)
		return mergeResult{content: next, needsSweep: len(garbage.Orphaned) > 0, hasOrphans: len(garbage.Orphaned) > 0}
	})
}

// GetCacheSize returns about the bytes that Read has cached and that a search holds. An update alone does not change it.
func (s *Store) GetCacheSize() int { return s.cache.loadedSize + s.sweep.searchSize }

// Read returns the whole document, or ErrNotReady after computing for timeout. Unless keepDeleted is
// set, the result has no deleted content, even if storage still has some. Read then makes a sweep due.
func (s *Store) Read(storage roomd.Storage, timeout time.Duration) (update.Update, error) {
	if s.sweep.hasSkippedBlock {
		s.requestSweep() // Another object may have freed space.
	}
	if err := s.ensureCache(storage); err != nil {
		return update.Update{}, err
	}
	if isCurrent := s.mergeCachedChanges(timeout); !isCurrent {
		return update.Update{}, ErrNotReady
	}
	return s.cache.content.Update, nil
}

// ReadWithGarbage is like Read, for a result that does not leave the room. It may have deleted content, and is always ready.
func (s *Store) ReadWithGarbage(storage roomd.Storage) (update.Update, error) {
	const timeout = 250 * time.Millisecond // Reading a large document again takes about as long.
	content, err := s.Read(storage, timeout)
	if errors.Is(err, ErrNotReady) {
		return s.readRecords(storage)
	}
	return content, err
}

// ensureCache loads the cache, and starts to remove the garbage from it.
func (s *Store) ensureCache(storage roomd.Storage) error {
	if s.cache.isLoaded {
		return nil
	}
	content, err := s.readRecords(storage)
	if err != nil {
		return err
	}
	isClean, err := hasCleanMark(storage, content)
	if err != nil {
		return err
	}
	s.cache = newContentCache(content)
	switch {
	case s.keepDeleted:
		return nil
	case isClean:
		s.sweep.isConflictFree = true
	default:
		s.cache.merge = background.Start(s.cache.loadedSize, func() mergeResult {
			next, garbage := update.NewDocument(content)
			return mergeResult{content: next, needsSweep: !garbage.IsEmpty(), hasOrphans: len(garbage.Orphaned) > 0}
		})
	}
	if _, isScheduled := s.GetSweepTime(); isScheduled {
		return nil
	}
	return s.findUnscheduledGarbage(storage)
}

// findUnscheduledGarbage requests a sweep if the cached document has conflict losers, or its log a deleted
// operation. Without a pending check, only a release that had no sweeps can have left those.
func (s *Store) findUnscheduledGarbage(storage roomd.Storage) (err error) {
	if s.sweep.isRequested, err = s.hasDeletedLog(storage, s.cache.content); err != nil || s.sweep.isConflictFree {
		return err
	}
	if s.cache.loadedSize > background.MaxInlineSize {
		s.requestSweep()
		return nil
	}
	s.mergeCachedChanges(0) // The job of a small document is already done.
	losers, isUndecided := s.cache.content.FindConflictLosers()
	s.sweep.isRequested = s.sweep.isRequested || len(losers) > 0
	s.sweep.isConflictFree = len(losers) == 0 && !isUndecided
	return nil
}

// mergeCachedChanges reports whether the cache has become current within timeout.
func (s *Store) mergeCachedChanges(timeout time.Duration) (isCurrent bool) {
	startTime := time.Now()
	for c := &s.cache; c.merge != nil || len(c.unmerged) > 0; c.merge = nil {
		if c.merge == nil {
			c.startMerge(s.keepDeleted)
		}
		result, isDone := c.merge.Wait(timeout - time.Since(startTime))
		if !isDone {
			return false
		}
		if c.content = result.content; result.hasOrphans {
			s.requestSweepOfOrphans()
		} else if result.needsSweep {
			s.requestSweep()
		}
	}
	return true
}

// readRecords returns the union of the blocks and the visible log.
func (s *Store) readRecords(storage roomd.Storage) (update.Update, error) {
	return s.readRanges(storage, roomd.Range{Prefix: blockKeyPrefix}, s.getLogRange())
}

// readRanges returns the union of the visible records in keyRanges.
func (s *Store) readRanges(storage roomd.Storage, keyRanges ...roomd.Range) (update.Update, error) {
	var updates []update.Update
	for _, keys := range keyRanges {
		for r, err := range listRecords(storage, keys) {
			if err != nil {
				return update.Update{}, err
			}
			if !s.upload.isHidden(r.key) {
				updates = append(updates, r.update)
			}
		}
	}
	return update.Merge(updates...), nil
}
