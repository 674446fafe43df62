package backup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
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
	// buffer is the content of a segment that has no file. No stored manifest lists such a segment.
	buffer []byte
}

func (s segmentInfo) getName() string { return fmt.Sprintf("%010d%s", s.Number, segmentSuffix) }

func (s segmentInfo) checkSize(size int64) error {
	if size != s.Size {
		return fmt.Errorf("%s is truncated or corrupt: it does not have %d bytes", s.getName(), s.Size)
	}
	return nil
}

// encodeRoomPrefix preserves the order of IDs, and makes none the prefix of another.
func encodeRoomPrefix(room protocol.RoomID) []byte {
	return append(bytes.ReplaceAll([]byte(room), []byte{0}, []byte{0, 0xff}), 0, 0)
}

// segmentWriter starts its table with the first part. Parts must be in the order of their keys.
type segmentWriter struct {
	output segmentOutput
	info   segmentInfo
	table  *sstable.Writer
	value  []byte
}

func (w *segmentWriter) isEmpty() bool { return w.info.StartTime.IsZero() }

func (w *segmentWriter) writePart(versionTime time.Time, part *protocol.IncrementPart) error {
	if w.table == nil {
		w.table = sstable.NewWriter(&w.output, sstable.WriterOptions{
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

// finishFile commits the file, unless the segment fits in its buffer.
// If that fails or cause is not nil, it discards the file and returns the error.
func (w *segmentWriter) finishFile(cause error) error {
	if w.table == nil {
		return cause
	}
	w.output.err = cmp.Or(w.output.err, cause)
	if err := cmp.Or(cause, w.table.Close()); err != nil {
		return err
	}
	w.info.Size, w.info.buffer = w.output.size, w.output.buffer
	return nil
}

// segmentOutput is the [objstorage.Writable] of a table. It creates its file once it has over maxBufferSize bytes.
type segmentOutput struct {
	files         location.Directory
	name          string
	maxBufferSize int

	buffer []byte
	file   location.PendingFile
	size   int64
	err    error
}

func (o *segmentOutput) Write(data []byte) error {
	o.buffer, o.size = append(o.buffer, data...), o.size+int64(len(data))
	if o.err != nil || o.size <= int64(o.maxBufferSize) {
		return o.err
	}
	if o.file == nil {
		o.file, o.err = o.files.CreateFile(o.name)
	}
	if o.err == nil {
		_, o.err = o.file.Write(o.buffer)
		o.buffer = o.buffer[:0]
	}
	return o.err
}

func (o *segmentOutput) Finish() error {
	defer o.Abort()
	if o.err != nil || o.file == nil {
		return o.err
	}
	o.buffer = nil
	return o.file.Commit()
}

func (o *segmentOutput) Abort() {
	if o.file != nil {
		o.file.Discard()
	}
}

// segmentSet is open segments. After a merge, they stay readable on a local disk, and for deletionDelay in a bucket.
type segmentSet []segmentFile

type segmentFile struct {
	location.File
	name string
}

func openSegments(files location.Directory, segments []segmentInfo) (segmentSet, error) {
	set := make(segmentSet, len(segments))
	var workers errgroup.Group
	workers.SetLimit(maxConcurrentRequests)
	for index, segment := range segments {
		workers.Go(func() (err error) {
			set[index].name = segment.getName()
			if set[index].File, err = openSegment(files, segment); err != nil {
				return err
			}
			return segment.checkSize(set[index].Size())
		})
	}
	if err := workers.Wait(); err != nil {
		set.closeFiles()
		return nil, err
	}
	return set, nil
}

// openSegment reads a small segment into memory, because a backup can have more of those than a process has file descriptors.
func openSegment(files location.Directory, segment segmentInfo) (location.File, error) {
	if segment.buffer != nil {
		return memoryFile{bytes.NewReader(segment.buffer)}, nil
	}
	file, err := files.OpenFile(segment.getName())
	if err != nil || file.Size() >= smallSegmentSize {
		return file, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.NewSectionReader(file, 0, file.Size()))
	return memoryFile{bytes.NewReader(data)}, err
}

type memoryFile struct{ *bytes.Reader }

func (memoryFile) Close() error { return nil }

func (s segmentSet) closeFiles() {
	for _, file := range s {
		if file.File != nil {
			_ = file.Close() // it was only read
		}
	}
}
