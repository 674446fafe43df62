package docstore

import (
	"fmt"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// maxUncountedRanges is how many ranges a Store accepts before it first counts those of the document,
// so that a few keystrokes after a wake read nothing. The limit of a message allows for the excess.
const maxUncountedRanges = 1 << 10

// rangeCounter has upper bounds on the ranges of a document. It assumes that no new range joins an
// existing one, and so the document is read only when a bound reaches the limit.
type rangeCounter struct {
	// isCounted is false while bounds covers only the updates since Open.
	isCounted bool
	bounds    update.RangeCounts
}

// tryAdd reports whether the document can certainly take added more ranges.
func (c *rangeCounter) tryAdd(added update.RangeCounts) bool {
	limit := maxUncountedRanges
	if c.isCounted {
		limit = update.MaxDocumentRangeCount
	}
	next := update.RangeCounts{Operations: c.bounds.Operations + added.Operations, Deletions: c.bounds.Deletions + added.Deletions}
	if growsBeyond(c.bounds, next, limit) {
		return false
	}
	c.bounds = next
	return true
}

func growsBeyond(before, after update.RangeCounts, limit int) bool {
	return after.Operations > max(before.Operations, limit) || after.Deletions > max(before.Deletions, limit)
}

// AdmitRanges must precede the storing of u. It fails with [roomd.ErrLimitExceeded] if u would take the
// document beyond [update.MaxDocumentRangeCount], and the Store then remains valid.
func (s *Store) AdmitRanges(storage roomd.Storage, u update.Update) error {
	if s.ranges.tryAdd(update.RangeCounts{Operations: len(u.Runs), Deletions: len(u.Deletions)}) {
		return nil
	}
	content, err := s.readRecords(storage)
	if err != nil {
		return err
	}
	counts := update.Merge(content, u).CountRanges()
	if growsBeyond(content.CountRanges(), counts, update.MaxDocumentRangeCount) {
		return fmt.Errorf("%w: %d clients and %d deleted ranges, maximum is %d each",
			roomd.ErrLimitExceeded, counts.Operations, counts.Deletions, update.MaxDocumentRangeCount)
	}
	s.ranges = rangeCounter{isCounted: true, bounds: counts}
	return nil
}
