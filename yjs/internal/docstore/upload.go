package docstore

import (
	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	// uploadStepSize is about what each turn of an upload writes.
	uploadStepSize = 1 << 20
	// uploadPositionGap precedes the log keys of an upload. Updates that arrive during the upload
	// become visible first, so they take their keys from that gap.
	uploadPositionGap = 1 << 40
)

// upload is an update that is being written. The zero value means that there is none.
type upload struct {
	// hidden selects its log keys. No other field is set if another instance began the upload.
	hidden    roomd.Range
	changes   update.Update
	unwritten []record
}

func (u *upload) isHidden(key string) bool { return key >= u.hidden.Start && key < u.hidden.End }

// IsUploading reports whether an upload has begun, and has neither completed nor been aborted.
func (s *Store) IsUploading() bool { return s.upload.hidden.End != "" }

// BeginUpload starts to store an update above MaxAppendSize, of which Read sees nothing until it
// is complete. Only one upload can be in progress.
func (s *Store) BeginUpload(storage roomd.Storage, u update.Update) error {
	appendPosition := s.position
	s.position += uploadPositionGap
	records := s.allocateRecords(u)
	hidden := roomd.Range{Start: records[0].key, End: formatKey(logPrefix, s.position+1)}
	s.position = appendPosition
	s.upload = upload{hidden: hidden, changes: u, unwritten: records}
	return storage.Put(hiddenKey, []byte(hidden.Start+hidden.End))
}

// ContinueUpload writes one turn's share of an upload that this Store began. It stops with the
// error of checkSpace, which it calls with the size of each record.
func (s *Store) ContinueUpload(storage roomd.Storage, checkSpace func(size int) error) error {
	for turnSize := 0; len(s.upload.unwritten) > 0; s.upload.unwritten = s.upload.unwritten[1:] {
		if turnSize >= uploadStepSize {
			return nil
		}
		next := s.upload.unwritten[0]
		if err := checkSpace(next.update.EstimateSize()); err != nil {
			return err
		}
		size, err := putRecord(storage, next.key, next.update)
		if err != nil {
			return err
		}
		turnSize += size
	}
	s.cache.addChanges(s.upload.changes)
	return s.endUpload(storage)
}

// AbortUpload deletes what the upload has written.
func (s *Store) AbortUpload(storage roomd.Storage) error {
	if err := storage.DeleteRange(s.upload.hidden); err != nil {
		return err
	}
	return s.endUpload(storage)
}

func (s *Store) endUpload(storage roomd.Storage) error {
	s.position = max(s.position, parseKey(s.upload.hidden.End, 0))
	s.upload = upload{}
	return storage.Delete(hiddenKey)
}
