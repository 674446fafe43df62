package docstore

import (
	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// maxLookupCount bounds the IDs for which ReadAround reads single blocks.
const maxLookupCount = 32

// ReadAround returns a part of the document that has the operations and the deletions with ids, if the document
// has them. It may have deleted content. For a few IDs, its cost does not depend on the number of blocks.
func (s *Store) ReadAround(storage roomd.Storage, ids []update.ID) (update.Update, error) {
	if len(ids) > maxLookupCount {
		return s.readRecords(storage)
	}
	var updates []update.Update
	for _, id := range ids {
		block, _, err := findBlock(storage, id)
		if err != nil {
			return update.Update{}, err
		}
		updates = append(updates, block.update)
	}
	log, err := s.readRanges(storage, s.getLogRange())
	return update.Merge(append(updates, log)...), err
}
