package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// versionVisitor may retain the part.
type versionVisitor func(time.Time, *protocol.IncrementPart) error

// readVersions passes the parts of room, or of all rooms if that is empty, to visit, by room and then by time.
func (s segmentSet) readVersions(ctx context.Context, room protocol.RoomID, visit versionVisitor) error {
	if len(s) == 0 {
		return nil
	}
	if err := s.prefetchFirstBlocks(room); err != nil {
		return err
	}
	iterator, err := s.newIterator(room)
	if err != nil {
		return err
	}
	defer iterator.Close()
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		key, part := iterator.Key(), new(protocol.IncrementPart)
		if err != nil || len(key) < keySuffixSize || wire.Decode(bytes.Clone(value), part) != nil {
			return cmp.Or(err, fmt.Errorf("a segment is corrupt: the value of key %q is malformed", key))
		}
		versionTime := time.Unix(0, int64(binary.BigEndian.Uint64(key[len(key)-keySuffixSize:])))
		if err := cmp.Or(visit(versionTime, part), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return iterator.describeError(iterator.Error())
}

// prefetchFirstBlocks reads the index and the first block of room from all files concurrently, which caches them.
// An iterator reads those from one file after another, and in a bucket each read would wait for a request.
func (s segmentSet) prefetchFirstBlocks(room protocol.RoomID) error {
	var workers errgroup.Group
	workers.SetLimit(maxConcurrentRequests)
	for _, file := range s {
		if _, isInMemory := file.File.(memoryFile); isInMemory {
			continue
		}
		workers.Go(func() error {
			iterator, err := segmentSet{file}.newIterator(room)
			if err != nil {
				return err
			}
			defer iterator.Close()
			iterator.First()
			return iterator.describeError(iterator.Error())
		})
	}
	return workers.Wait()
}

type segmentIterator struct {
	*pebble.Iterator
	// lastReadName is the segment that an error is about, because the iterator verifies each block right after reading it.
	lastReadName string
}

func (s segmentSet) newIterator(room protocol.RoomID) (_ *segmentIterator, err error) {
	var bounds pebble.IterOptions
	if room != "" {
		bounds.LowerBound = encodeRoomPrefix(room)
		bounds.UpperBound = append(encodeRoomPrefix(room), 0xff)
	}
	iterator := new(segmentIterator)
	var files [][]sstable.ReadableFile
	for _, file := range s {
		files = append(files, []sstable.ReadableFile{sharedFile{file, iterator}})
	}
	options := new(pebble.Options)
	options.EnsureDefaults()
	iterator.Iterator, err = pebble.NewExternalIter(options, &bounds, files)
	return iterator, iterator.describeError(err)
}

func (i *segmentIterator) describeError(err error) error {
	if err == nil || errors.Is(err, location.ErrUnavailable) {
		return err
	}
	return fmt.Errorf("%s is corrupt or unreadable: %w", i.lastReadName, err)
}

// sharedFile is an [sstable.ReadableFile] that keeps an iterator from closing a file of its segmentSet.
type sharedFile struct {
	segmentFile
	iterator *segmentIterator
}

func (sharedFile) Close() error                  { return nil }
func (f sharedFile) Stat() (vfs.FileInfo, error) { return sizeInfo{size: f.Size()}, nil }

func (f sharedFile) ReadAt(data []byte, offset int64) (int, error) {
	f.iterator.lastReadName = f.name
	return f.segmentFile.ReadAt(data, offset)
}

// sizeInfo has the only method that a table's reader calls.
type sizeInfo struct {
	vfs.FileInfo
	size int64
}

func (i sizeInfo) Size() int64 { return i.size }
