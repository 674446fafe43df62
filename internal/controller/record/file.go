// Package record keeps a controller's durable state: one small file, which no edit waits for.
//
// The file is evidence against other disks, and never the source of the cluster's state. It may lag by a
// second, but never leads: each commit in it was synced on a quorum of stores before a store reported it.
// A missing, old or corrupt file therefore costs evidence, and cannot stop a shard whose disks are current.
//
// Suppose that all machines lose power, and two stores return from yesterday's images while the third had
// missed the last writes. No store knows of those writes, but the file does, and the shard waits.
//
// journal/controller-record.md has the design.
package record

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/durablefile"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// The names differ from those of a store's files, so that both roles can be given the same directory.
const (
	fileName     = "controller-record"
	lockFileName = "controller-lock"
)

// writeInterval is the least time before a write that only raises commits, and before the retry of a failed one.
const writeInterval = time.Second

// stallTimeout is the duration at which a write in progress counts as failed.
const stallTimeout = 5 * time.Second

// File is the record in a locked directory. It must be used only on its loop.
type File struct {
	loop       env.Loop
	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger
	lock       io.Closer

	synced        Record
	isWriting     bool
	lastWriteTime env.Instant
	// writeError is the result of the last write.
	writeError error
}

// Open locks directory, which it creates if that is missing, and reads the record. A corrupt record counts as an empty one.
func Open(loop env.Loop, fileSystem vfs.FS, directory string, logger *slog.Logger) (*File, error) {
	if err := durablefile.CreateDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(directory, lockFileName))
	if _, isOpenError := errors.AsType[*fs.PathError](err); isOpenError {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("it is in use by another controller: %w", err)
	}
	f := &File{loop: loop, fileSystem: fileSystem, directory: directory, logger: logger, lock: lock}
	if err := f.readRecord(); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *File) readRecord() error {
	var stored versionedRecord
	path := f.fileSystem.PathJoin(f.directory, fileName)
	switch err := durablefile.ReadValue(f.fileSystem, path, &stored); {
	case errors.Is(err, fs.ErrNotExist):
	case errors.Is(err, wire.ErrMalformed):
		f.logger.Error("the controller's record is corrupt, so the controller starts without one", "path", path)
	case err != nil:
		return err
	case stored.formatVersion != formatVersion:
		return fmt.Errorf("%s has format version %d, and this build reads version %d", fileName, stored.formatVersion, formatVersion)
	default:
		f.synced = stored.Record
	}
	return nil
}

// ReadRecord returns the record in directory, even while a controller uses that. It is empty if there is no readable one.
func ReadRecord(fileSystem vfs.FS, directory string) Record {
	var stored versionedRecord
	if durablefile.ReadValue(fileSystem, fileSystem.PathJoin(directory, fileName), &stored) != nil {
		return Record{}
	}
	return stored.Record
}

// Close releases the directory.
func (f *File) Close() {
	if f.lock != nil {
		_ = f.lock.Close()
		f.lock = nil
	}
}

// GetSynced returns what a restart would read. The caller must not modify it.
func (f *File) GetSynced() *Record { return &f.synced }

// GetWriteError returns nil unless the last write has failed, or the one in progress has stalled.
func (f *File) GetWriteError() error {
	if f.isWriting && f.loop.Now().Sub(f.lastWriteTime) >= stallTimeout {
		return fmt.Errorf("the disk is stalled: a write has lasted over %v", stallTimeout)
	}
	return f.writeError
}

// SaveIfDue starts to write current if that differs from the file. It is called periodically, and retains no memory of current.
func (f *File) SaveIfDue(current *Record) {
	hasIntervalElapsed := f.loop.Now().Sub(f.lastWriteTime) >= writeInterval
	switch {
	case f.isWriting, f.writeError != nil && !hasIntervalElapsed:
	case !current.hasSameMembership(&f.synced), hasIntervalElapsed && !current.hasSameCommits(&f.synced):
		f.startWrite(current.clone())
	}
}

func (f *File) startWrite(next Record) {
	f.isWriting, f.lastWriteTime = true, f.loop.Now()
	var err error
	f.loop.Go(func() {
		content := durablefile.EncodeValue(&versionedRecord{formatVersion, next})
		err = durablefile.ReplaceFiles(f.fileSystem, f.directory, content, fileName)
	}, func() {
		if err == nil {
			f.synced = next
		} else if f.writeError == nil {
			f.logger.Error("cannot write the controller's record", "directory", f.directory, "error", err)
		}
		f.isWriting, f.writeError = false, err
	})
}
