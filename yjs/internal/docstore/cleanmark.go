package docstore

import (
	"bytes"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// cleanMarkKey holds the clean mark of the last version of the document that had no garbage and no conflict.
//
// A mark is the number of operations and the number of deleted ones. Both only grow, so a document that
// still has this mark is that version, and the first Read after a wake need not search it. A change
// invalidates the mark without a write, even on a host of a release that does not know the key.
const (
	cleanMarkKey = "yjs:clean"
	// legacyCleanMarkKey is that of releases up to 0.6.0. It is only read, because the application can have a value there.
	legacyCleanMarkKey = "c"
)

func computeCleanMark(content update.Update) []byte {
	var operationCount, deletedCount uint64
	for _, run := range content.Runs {
		operationCount += run.Length
	}
	for _, deletion := range content.Deletions {
		deletedCount += deletion.Length
	}
	return lib0.AppendUints(nil, operationCount, deletedCount)
}

func hasCleanMark(storage roomd.Storage, content update.Update) (bool, error) {
	mark, err := storage.Get(cleanMarkKey)
	if mark == nil && err == nil {
		mark, err = storage.Get(legacyCleanMarkKey)
	}
	return bytes.Equal(mark, computeCleanMark(content)), err
}

// SaveCleanMark follows a step of compaction or of a sweep. It writes the mark if that step was the last.
func (s *Store) SaveCleanMark(storage roomd.Storage) error {
	_, needsSweep := s.GetSweepTime()
	isCacheCurrent := s.cache.isLoaded && len(s.cache.unmerged) == 0 && s.cache.merge == nil
	if needsSweep || s.IsCompactionDue() || s.IsUploading() || !s.sweep.isConflictFree || s.sweep.hasSkippedBlock || !isCacheCurrent {
		return nil
	}
	return storage.Put(cleanMarkKey, computeCleanMark(s.cache.content.Update))
}
