package docstore

import (
	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// maxCachedChangeSize bounds the changes that a contentCache takes, each with recordOverhead.
const maxCachedChangeSize = 64 << 10

// contentCache retains the result of Read, so that a crowd of clients shares its runs.
// The zero value is empty.
type contentCache struct {
	isLoaded bool
	content  update.Update
	// unmerged holds the updates that content lacks.
	unmerged []update.Update
	// loadedSize is the size of the content when it was loaded, and changeSize that of all later updates.
	loadedSize, changeSize int
}

func (c *contentCache) addChanges(u update.Update) {
	if !c.isLoaded {
		return
	}
	c.unmerged = append(c.unmerged, u)
	c.changeSize += u.EstimateSize() + recordOverhead
	if c.changeSize > maxCachedChangeSize {
		*c = contentCache{}
	}
}

// GetCacheSize returns about the bytes that Read has cached. It changes only when the cache is loaded or dropped.
func (s *Store) GetCacheSize() int { return s.cache.loadedSize }

// Read returns the whole document. Unless keepDeleted is set, the result has no deleted content,
// even if storage still has some. Read then requests a sweep.
func (s *Store) Read(storage roomd.Storage) (content update.Update, err error) {
	switch {
	case !s.cache.isLoaded:
		if content, err = s.readRecords(storage); err != nil {
			return content, err
		}
		s.cache = contentCache{isLoaded: true, loadedSize: content.EstimateSize()}
		if _, isScheduled := s.GetSweepTime(); !isScheduled && !s.keepDeleted {
			losers, isUndecided := content.FindConflictLosers()
			s.sweep.isRequested = len(losers) > 0
			s.sweep.hasUndecidedConflict = isUndecided
		}
	case len(s.cache.unmerged) > 0:
		content = update.Merge(s.cache.content, update.Merge(s.cache.unmerged...).Compact(true))
		s.cache.unmerged = nil
	default:
		return s.cache.content, nil
	}
	if !s.keepDeleted {
		garbage := content.FindGarbage()
		// Cached content also has what compaction has since removed from storage.
		if isFromStorage := s.cache.changeSize == 0; len(garbage.Orphaned) > 0 || isFromStorage && !garbage.IsEmpty() {
			s.RequestSweep()
		}
		content = content.RemoveGarbage(garbage)
	}
	s.cache.content = content
	return content, nil
}

// readRecords returns the union of the blocks and the visible log.
func (s *Store) readRecords(storage roomd.Storage) (update.Update, error) {
	var updates []update.Update
	for _, prefix := range []string{blockPrefix, logPrefix} {
		for r, err := range listRecords(storage, roomd.Range{Prefix: prefix}) {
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
