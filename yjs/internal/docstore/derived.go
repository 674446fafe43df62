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
}

// ImpliesDeletions reports whether a client that applies the document has all of deletions. It fails with ErrNotReady
// after computing for timeout. In a large document, it can miss the losers of conflicts since its previous search.
func (s *Store) ImpliesDeletions(storage roomd.Storage, deletions []update.Range, now time.Time, timeout time.Duration) (bool, error) {
	content, err := s.Read(storage, timeout)
	if err != nil {
		return false, err
	}
	d := &s.derivation
	deletions = update.SubtractRanges(update.SubtractRanges(deletions, content.Deletions), d.deletions)
	if len(deletions) == 0 {
		return true, nil
	}
	if d.search == nil {
		if isConflictFree := s.sweep.isConflictFree && s.sweep.search == nil; isConflictFree || now.Before(d.nextStartTime) {
			return false, nil
		}
		size := content.EstimateSize()
		if size > maxUnspacedSize {
			d.nextStartTime = now.Add(time.Duration(size) * sweepIntervalPerByte)
		}
		d.search = background.Start(size, func() []update.Range {
			return update.SubtractRanges(searchDocument(content, false).document.Deletions, content.Deletions)
		})
	}
	found, isDone := d.search.Wait(timeout)
	if !isDone {
		return false, ErrNotReady
	}
	d.deletions, d.search = found, nil
	return len(update.SubtractRanges(deletions, found)) == 0, nil
}
