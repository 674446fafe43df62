package docstore

import (
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/background"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// maxUnspacedSize is the size of the largest document that ImpliesDeletions searches as often as it is asked.
const maxUnspacedSize = 256 << 10

// derivation has the deletions that every client derives from the document, before a sweep has stored them. If two
// users set one key of a map, each client deletes the losing value and all that it contains, and sends no update for that.
// Later changes cannot make such a deletion wrong.
type derivation struct {
	deletions []update.Range
	// search, unless nil, computes the next value of deletions.
	search *background.Job[[]update.Range]
	// nextStartTime spaces the searches of a large document like its sweeps, so that a viewer cannot occupy the room.
	nextStartTime time.Time
	// changeCount counts the updates that this Store has stored. searchedCount, unless zero, exceeds by one
	// its value at the start of the last search.
	changeCount, searchedCount uint64
}

// DeletionQuery has the deletions of a client, which it may have derived from the document at the query's creation.
type DeletionQuery struct {
	// deletions omits what [Store.ImpliesDeletions] has already found.
	deletions   []update.Range
	changeCount uint64
}

// NewDeletionQuery returns a query that is valid only for s.
func (s *Store) NewDeletionQuery(deletions []update.Range) *DeletionQuery {
	return &DeletionQuery{deletions: deletions, changeCount: s.derivation.changeCount}
}

// CountRanges returns the number of ranges that the query holds.
func (q *DeletionQuery) CountRanges() int { return len(q.deletions) }

// ImpliesDeletions reports whether a client that applies the document has all deletions of query. It fails with ErrNotReady
// after computing for timeout. A retryTime other than zero says that only a search can tell, which cannot start before then.
func (s *Store) ImpliesDeletions(
	storage roomd.Storage, query *DeletionQuery, now time.Time, timeout time.Duration,
) (isImplied bool, retryTime time.Time, err error) {
	content, err := s.Read(storage, timeout)
	if err != nil {
		return false, time.Time{}, err
	}
	d := &s.derivation
	query.deletions = update.SubtractRanges(query.deletions, content.Deletions)
	for {
		query.deletions = update.SubtractRanges(query.deletions, d.deletions)
		switch {
		case len(query.deletions) == 0:
			return true, time.Time{}, nil
		case d.search != nil:
			found, isDone := d.search.Wait(timeout)
			if !isDone {
				return false, time.Time{}, ErrNotReady
			}
			d.deletions, d.search = found, nil
		case d.searchedCount > query.changeCount, s.sweep.isConflictFree && s.sweep.search == nil:
			return false, time.Time{}, nil
		case now.Before(d.nextStartTime):
			return false, d.nextStartTime, nil
		default:
			d.startSearch(content, now)
		}
	}
}

func (d *derivation) startSearch(content update.Update, now time.Time) {
	size := content.EstimateSize()
	if size > maxUnspacedSize {
		d.nextStartTime = now.Add(time.Duration(size) * sweepIntervalPerByte).Truncate(time.Millisecond)
	}
	d.searchedCount = d.changeCount + 1
	d.search = background.Start(size, func() []update.Range {
		return update.SubtractRanges(searchDocument(content, false).document.Deletions, content.Deletions)
	})
}
