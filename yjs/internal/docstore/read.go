package docstore

import (
	"github.com/mabrook-studio/roomd"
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
	// unmerged holds the updates that content lacks.
	unmerged []update.Update
	// loadedSize is the size of the content when it was loaded, and changeSize that of all later updates.
	loadedSize, changeSize int
}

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

// takeChanges removes and returns the union of the unmerged updates.
func (c *contentCache) takeChanges() update.Update {
	changes := update.Merge(c.unmerged...).Compact(true)
	c.unmerged = nil
	return changes
}

// GetCacheSize returns about the bytes that Read has cached. It changes only when the cache is loaded or dropped.
func (s *Store) GetCacheSize() int { return s.cache.loadedSize }

// Read returns the whole document. Unless keepDeleted is set, the result has no deleted content,
// even if storage still has some. Read then makes a sweep due.
func (s *Store) Read(storage roomd.Storage) (update.Update, error) {
	if s.sweep.hasSkippedBlock {
		s.requestSweep() // Another object may have freed space.
	}
	if s.cache.isLoaded {
		s.mergeCachedChanges()
		return s.cache.content.Update, nil
	}
	content, err := s.readRecords(storage)
	if err != nil {
		return content, err
	}
	isClean, err := hasCleanMark(storage, content)
	if err != nil {
		return content, err
	}
	if isClean && !s.keepDeleted {
		s.cache = newContentCache(content)
		s.sweep.isConflictFree = true
	} else if garbage := s.loadCache(content); !garbage.IsEmpty() {
		s.requestSweep()
	}
	if _, isScheduled := s.GetSweepTime(); !isScheduled && !s.keepDeleted {
		err = s.findUnscheduledGarbage(storage)
	}
	return s.cache.content.Update, err
}

// findUnscheduledGarbage requests a sweep if the cached document has conflict losers, or its log a deleted
// operation. Without a pending check, only a release that had no sweeps can have left those.
func (s *Store) findUnscheduledGarbage(storage roomd.Storage) (err error) {
	if s.sweep.isRequested, err = s.hasDeletedLog(storage); err != nil || s.sweep.isConflictFree {
		return err
	}
	losers, isUndecided := s.cache.content.FindConflictLosers()
	s.sweep.isRequested = s.sweep.isRequested || len(losers) > 0
	s.sweep.isConflictFree = len(losers) == 0 && !isUndecided
	return nil
}

// loadCache caches content, which is the whole document, and returns the garbage that it omitted.
func (s *Store) loadCache(content update.Update) (garbage update.Garbage) {
	s.cache = newContentCache(content)
	if !s.keepDeleted {
		s.cache.content, garbage = update.NewDocument(content)
	}
	return garbage
}

func (s *Store) mergeCachedChanges() {
	switch c := &s.cache; {
	case len(c.unmerged) == 0:
	case s.keepDeleted:
		c.content.Update = update.Merge(c.content.Update, c.takeChanges())
	default:
		var garbage update.Garbage
		// Compaction removes garbage.Deleted, which is in the block of its deletion.
		if c.content, garbage = c.content.AddChanges(c.takeChanges()); len(garbage.Orphaned) > 0 {
			s.requestSweep()
		}
	}
}

// readRecords returns the union of the blocks and the visible log.
func (s *Store) readRecords(storage roomd.Storage) (update.Update, error) {
	var updates []update.Update
	for _, keys := range []roomd.Range{{Prefix: blockKeyPrefix}, s.getLogRange()} {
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
