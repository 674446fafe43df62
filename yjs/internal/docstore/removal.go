package docstore

import (
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// RemoveRanges removes the runs and deletions that satisfy matches, as if they had never been stored.
// No other operation may refer to them. It reads the whole document, and rewrites only the records that have one.
func (s *Store) RemoveRanges(storage roomd.Storage, matches func(update.Range) bool) error {
	matchesRun := func(run update.Run) bool { return matches(run.Range) }
	var records []record
	for _, keys := range []roomd.Range{{Prefix: blockKeyPrefix}, s.getLogRange()} {
		for r, err := range listRecords(storage, keys) {
			if err != nil {
				return err
			}
			if slices.ContainsFunc(r.update.Runs, matchesRun) || slices.ContainsFunc(r.update.Deletions, matches) {
				records = append(records, r)
			}
		}
	}
	s.cache, s.tail = contentCache{}, record{}
	for _, r := range records {
		rest := update.Update{Runs: slices.DeleteFunc(r.update.Runs, matchesRun), Deletions: slices.DeleteFunc(r.update.Deletions, matches)}
		if err := deleteRecord(storage, r); err != nil {
			return err
		}
		if _, err := putRecord(storage, r.key, rest); err != nil {
			return err
		}
	}
	return nil
}
