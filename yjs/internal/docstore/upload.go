package docstore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// uploadStepSize is the size at which a turn of an upload takes no further record.
const uploadStepSize = 4 << 20

// upload is an update that is being written. The zero value means that there is none.
type upload struct {
	// hidden selects its log keys. They are stored under boundsKey. No other field is set if another instance began the upload.
	hidden    roomd.Range
	boundsKey string
	changes   update.Update
	unwritten []record
}

func (u *upload) isHidden(key string) bool { return key >= u.hidden.Start && key < u.hidden.End }

// IsUploading reports whether an upload has begun, and has neither completed nor been aborted.
func (s *Store) IsUploading() bool { return s.upload.hidden.End != "" }

// BeginUpload starts to store an update above MaxAppendSize, of which Read sees nothing until FinishUpload.
// It resumes an interrupted upload of the same update, and aborts that of any other.
func (s *Store) BeginUpload(object roomd.Object, u update.Update) error {
	storage, digest, boundsKey := object.Storage(), computeDigest(u), hiddenKey
	if format, err := object.StoredFormat(); err != nil {
		return err
	} else if format < int(protocol.Format7) {
		boundsKey = legacyHiddenKey
	}
	lastWrittenKey, err := s.findResumptionKey(storage, digest)
	switch {
	case err != nil:
	case lastWrittenKey != "":
		s.position = parseKey(s.upload.hidden.Start, 0) - 1 // allocateRecords repeats its keys.
		boundsKey = s.upload.boundsKey
	case s.IsUploading():
		err = s.AbortUpload(storage)
	}
	if err != nil {
		return err
	}
	s.tail = record{}
	s.makeCompactionDue()
	hidden := roomd.Range{Start: formatKey(logPrefix, s.position+1)}
	records := slices.DeleteFunc(s.allocateRecords(u), func(r record) bool { return r.key <= lastWrittenKey })
	s.position++
	hidden.End = formatKey(logPrefix, s.position)
	s.upload = upload{hidden: hidden, boundsKey: boundsKey, changes: u, unwritten: records}
	return errors.Join(storage.Put(boundsKey, []byte(hidden.Start+hidden.End)), storage.Put(digestKey, digest))
}

// computeDigest covers the content of u, and its division into records.
func computeDigest(u update.Update) []byte {
	hash := sha256.New()
	for _, part := range u.Split(logRecordSize) {
		hash.Write(part.Marshal())
	}
	return hash.Sum(nil)
}

// findResumptionKey returns the last key of an interrupted upload with digest, or "". An upload cannot resume
// once another update follows it in the log, because its copy of an operation would replace the visible one.
func (s *Store) findResumptionKey(storage roomd.Storage, digest []byte) (string, error) {
	if !s.IsUploading() || s.position != parseKey(s.upload.hidden.End, 0) {
		return "", nil
	}
	if storedDigest, err := storage.Get(digestKey); !bytes.Equal(storedDigest, digest) {
		return "", err
	}
	return findRecordKey(storage, roomd.Range{Start: s.upload.hidden.Start, End: s.upload.hidden.End, Reverse: true})
}

// IsUploadWritten reports whether ContinueUpload has nothing left to write.
func (s *Store) IsUploadWritten() bool { return len(s.upload.unwritten) == 0 }

// ContinueUpload writes one turn's share of an upload that this Store began.
func (s *Store) ContinueUpload(storage roomd.Storage) error {
	for turnSize := 0; turnSize < uploadStepSize && !s.IsUploadWritten(); s.upload.unwritten = s.upload.unwritten[1:] {
		next := s.upload.unwritten[0]
		size, err := putRecord(storage, next.key, next.update)
		if err != nil {
			return err
		}
		turnSize += size
	}
	return nil
}

// FinishUpload makes a completely written upload visible.
func (s *Store) FinishUpload(object roomd.Object) error {
	changes := s.upload.changes
	s.cache.addChanges(changes)
	if err := s.endUpload(object.Storage()); err != nil {
		return err
	}
	return WriteAdmitted(object, changes, func() error { return s.shrinkBlocks(object, changes) })
}

// AbortUpload deletes what the upload has written.
func (s *Store) AbortUpload(storage roomd.Storage) error {
	if err := storage.DeleteRange(s.upload.hidden); err != nil {
		return err
	}
	return s.endUpload(storage)
}

func (s *Store) endUpload(storage roomd.Storage) error {
	boundsKey := s.upload.boundsKey
	s.upload = upload{}
	return errors.Join(storage.Delete(boundsKey), storage.Delete(digestKey))
}
