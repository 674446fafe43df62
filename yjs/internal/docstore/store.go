// Package docstore keeps a Yjs document in the storage of an object.
//
// An update is appended to a log, which reads nothing. Compaction moves the log into blocks, which
// partition the IDs of operations as the leaves of a B-tree do, so its cost depends on the changes
// and not on the size of the document. The document is the union of the blocks and the log.
// Where they overlap, the older copy of an operation counts.
//
// Deleted content must not stay in storage, so a deletion starts compaction at once. What a deleted
// shared type contained can be in any block, and a sweep of the whole document removes that.
// Every change is also followed by a check, so storage has no garbage while no step is due.
package docstore

import (
	"encoding/binary"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	blockPrefix = "b" // followed by the first ID that the block covers
	logPrefix   = "l" // followed by the position after the record
	// blockKeyPrefix starts every block's key, because a client ID has at most 53 bits.
	blockKeyPrefix = blockPrefix + "\x00"
	// hiddenKey holds the bounds of the log keys of an update that is not completely written.
	hiddenKey = "yjs:upload-bounds"
	// legacyHiddenKey takes its place below stored format 7. The application can have a value there too.
	legacyHiddenKey = "h"
	// digestKey holds the SHA-256 of that update. An upload that release 0.6.0 began has none, and so starts again.
	digestKey = "yjs:upload-digest"
)

const (
	// MaxRunSize lets one turn rewrite two runs, beside the rest of a compaction step.
	// It bounds the largest value of a run. The other operations add at most 48 KiB.
	MaxRunSize = 6 << 20
	// MaxAppendSize bounds what one turn appends, which leaves space for its broadcasts.
	MaxAppendSize = 8 << 20

	// A record advances the log's position by its size and recordOverhead.
	// Compaction is due at compactionPosition: after about 200 keystrokes.
	recordOverhead     = 256
	compactionPosition = 64 << 10
	// logRecordSize is the size at which an update continues in another record.
	logRecordSize = 2 * blockSize
	// maxTailSize bounds a log record that is rewritten to include further updates.
	maxTailSize = 160
)

func formatKey(prefix string, numbers ...uint64) string {
	key := append(make([]byte, 0, 17), prefix...)
	for _, number := range numbers {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return string(key)
}

func parseKey(key string, index int) uint64 { return binary.BigEndian.Uint64([]byte(key[1+8*index:])) }

// Store is the in-memory state of a document's storage. A failed turn must discard it.
type Store struct {
	keepDeleted bool
	position    uint64
	// tail is the last record that Append wrote, until compaction starts. Its key is empty otherwise.
	tail       record
	upload     upload
	sweep      sweep
	cache      contentCache
	ranges     rangeCounter
	derivation derivation
}

// Open reads only the end of the log. An upload that another instance began is interrupted.
// If keepDeleted is set, the Store never discards content.
func Open(storage roomd.Storage, keepDeleted bool) (*Store, error) {
	s := Store{keepDeleted: keepDeleted}
	for _, key := range []string{legacyHiddenKey, hiddenKey} {
		bounds, err := storage.Get(key)
		if err != nil {
			return nil, err
		}
		if len(bounds) == 2*logKeySize && bounds[0] == logPrefix[0] && bounds[logKeySize] == logPrefix[0] {
			s.upload = upload{hidden: roomd.Range{Start: string(bounds[:logKeySize]), End: string(bounds[logKeySize:])}, boundsKey: key}
			s.position = parseKey(s.upload.hidden.End, 0)
		}
	}
	lastKey, err := findRecordKey(storage, roomd.Range{Prefix: logPrefix, Reverse: true})
	if lastKey != "" {
		s.position = max(s.position, parseKey(lastKey, 0))
	}
	return &s, err
}

// getLogRange ends at the last record, so that a scan does not load the application's keys with logPrefix.
func (s *Store) getLogRange() roomd.Range {
	return roomd.Range{Prefix: logPrefix, End: formatKey(logPrefix, s.position+1)}
}

// allocateRecords assigns log keys to the parts of u.
func (s *Store) allocateRecords(u update.Update) (records []record) {
	if s.canLeaveDeletedContent(u) {
		s.makeCompactionDue()
	}
	for _, part := range u.Split(logRecordSize) {
		s.position += uint64(part.EstimateSize() + recordOverhead)
		records = append(records, record{key: formatKey(logPrefix, s.position), update: part})
	}
	return records
}

// Append stores an update of at most MaxAppendSize. Keystrokes share a record, because
// a key costs the host and the stores more than rewriting a short value does.
func (s *Store) Append(storage roomd.Storage, u update.Update) error {
	s.cache.addChanges(u)
	for _, r := range s.allocateRecords(u) {
		if s.tail.key != "" && !s.IsCompactionDue() && s.tail.update.EstimateSize()+u.EstimateSize() <= maxTailSize {
			r = record{key: s.tail.key, update: update.Merge(s.tail.update, u).Compact(true)}
		}
		if err := s.putTail(storage, r); err != nil {
			return err
		}
	}
	return nil
}

// putTail stores r as the last log record.
func (s *Store) putTail(storage roomd.Storage, r record) error {
	s.tail = r
	if r.update.EstimateSize() > maxTailSize {
		s.tail = record{}
	}
	_, err := putRecord(storage, r.key, r.update)
	return err
}
