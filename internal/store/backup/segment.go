package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// A segment is an sstable, which provides compression, checksums and an index. It holds versions of rooms.
// A key is the room, the version's time in Unix nanoseconds (8 bytes) and the part's index (4 bytes), both big-endian.
// A value is a [protocol.IncrementPart]. A delta without an epoch says that the room keeps its previous version.
const (
	segmentSuffix    = ".segment"
	segmentBlockSize = 64 << 10
	keyTimeSize      = 8
	keySuffixSize    = keyTimeSize + 4
)

type segmentInfo struct {
	Number uint64 `json:"number"`
	Size   int64  `json:"size"`
	// StartTime is the earliest time of its versions.
	StartTime time.Time `json:"start_time"`
}

func (s segmentInfo) getName() string { return fmt.Sprintf("%010d%s", s.Number, segmentSuffix) }

// checkSize takes the results of a Stat of the segment's file.
func (s segmentInfo) checkSize(info os.FileInfo, err error) error {
	if err == nil && info.Size() != s.Size {
		return fmt.Errorf("%s is truncated or corrupt: it does not have %d bytes", s.getName(), s.Size)
	}
	return err
}

// encodeRoomPrefix preserves the order of IDs, and makes none the prefix of another.
func encodeRoomPrefix(room protocol.RoomID) []byte {
	return append(bytes.ReplaceAll([]byte(room), []byte{0}, []byte{0, 0xff}), 0, 0)
}

// segmentWriter creates its file with the first part. Parts must be in the order of their keys.
type segmentWriter struct {
	directory string
	info      segmentInfo
	table     *sstable.Writer
	value     []byte
}

func (w *segmentWriter) getPath() string { return filepath.Join(w.directory, w.info.getName()) }

func (w *segmentWriter) isEmpty() bool { return w.info.StartTime.IsZero() }

func (w *segmentWriter) writePart(versionTime time.Time, part *protocol.IncrementPart) error {
	if w.table == nil {
		if err := os.WriteFile(w.getPath(), nil, 0o600); err != nil { // vfs cannot set the mode
			return err
		}
		file, err := vfs.Default.OpenReadWrite(w.getPath(), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{
			TableFormat: sstable.TableFormatPebblev2, BlockSize: segmentBlockSize, Compression: sstable.SnappyCompression,
		})
	}
	if w.isEmpty() || versionTime.Before(w.info.StartTime) {
		w.info.StartTime = versionTime
	}
	key := binary.BigEndian.AppendUint64(encodeRoomPrefix(part.Room), uint64(versionTime.UnixNano()))
	w.value = wire.Append(w.value[:0], part)
	return w.table.Set(binary.BigEndian.AppendUint32(key, part.Index), w.value)
}

// finishFile syncs the file. If that fails or cause is not nil, it deletes the file and returns the error.
func (w *segmentWriter) finishFile(cause error) error {
	if w.table == nil {
		return cause
	}
	closeError := w.table.Close()
	info, statError := os.Stat(w.getPath())
	if err := cmp.Or(cause, closeError, statError); err != nil {
		_ = os.Remove(w.getPath()) // the next start deletes unlisted segments
		return err
	}
	w.info.Size = info.Size()
	return nil
}

// segmentSet is open segments, which stay readable after a merge has deleted them.
type segmentSet []vfs.File

func openSegments(directory string, segments []segmentInfo) (set segmentSet, err error) {
	for _, segment := range segments {
		file, err := openSegment(directory, segment)
		if err != nil {
			set.closeFiles()
			return nil, err
		}
		set = append(set, file)
		if err := segment.checkSize(file.Stat()); err != nil {
			set.closeFiles()
			return nil, err
		}
	}
	return set, nil
}

// openSegment reads a small segment into memory, because a backup can have more of those than a process has file descriptors.
func openSegment(directory string, segment segmentInfo) (vfs.File, error) {
	path := filepath.Join(directory, segment.getName())
	if segment.Size >= smallSegmentSize {
		return vfs.Default.Open(path)
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return vfs.NewMemFile(data), nil
}

func (s segmentSet) closeFiles() {
	for _, file := range s {
		_ = file.Close() // it was only read
	}
}

// sharedFile keeps an iterator from closing a file of its segmentSet.
type sharedFile struct{ vfs.File }

func (sharedFile) Close() error { return nil }

// readVersions passes the parts of room, or of all rooms if that is empty, to visit, by room and then by time. visit may retain them.
func (s segmentSet) readVersions(ctx context.Context, room protocol.RoomID, visit func(time.Time, *protocol.IncrementPart) error) error {
	if len(s) == 0 {
		return nil
	}
	var bounds pebble.IterOptions
	if room != "" {
		bounds.LowerBound = encodeRoomPrefix(room)
		bounds.UpperBound = append(encodeRoomPrefix(room), 0xff)
	}
	var files [][]sstable.ReadableFile
	for _, file := range s {
		files = append(files, []sstable.ReadableFile{sharedFile{file}})
	}
	options := new(pebble.Options)
	options.EnsureDefaults()
	iterator, err := pebble.NewExternalIter(options, &bounds, files)
	if err != nil {
		return fmt.Errorf("a segment is corrupt or unreadable: %w", err)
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
	if err := iterator.Error(); err != nil {
		return fmt.Errorf("a segment is corrupt or unreadable: %w", err)
	}
	return nil
}
