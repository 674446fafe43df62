package roomstate

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// errnoCorruptFileSystem is Linux's EUCLEAN, which package syscall does not define on macOS.
const errnoCorruptFileSystem = syscall.Errno(117)

// readErrorFS reports an unreadable sector or a truncated table as corruption, like a wrong checksum. Every
// reader then starts a repair: loads, scrubs, snapshots, exports and Pebble's compactions.
// The same errors from a write say nothing about the stored data, and stay as they are.
type readErrorFS struct {
	vfs.FS
	// onReadError gets the classified error of each failed ReadAt, on the goroutine of the reader.
	onReadError func(error)
}

func (r readErrorFS) Unwrap() vfs.FS { return r.FS }

func (r readErrorFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := r.FS.Open(path, options...)
	if err != nil {
		return nil, classifyReadError(err)
	}
	return readErrorFile{file, path, r.onReadError}, nil
}

type readErrorFile struct {
	vfs.File
	path        string
	onReadError func(error)
}

func (f readErrorFile) Read(buffer []byte) (int, error) {
	size, err := f.File.Read(buffer)
	return size, classifyReadError(err)
}

func (f readErrorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	switch {
	case !strings.HasSuffix(f.path, ".sst"):
	case size < len(buffer) && errors.Is(err, io.EOF): // Tables are immutable, and readers request only ranges within their size.
		err = fmt.Errorf("%w: table %s is truncated: read %d of %d bytes at offset %d", pebble.ErrCorruption, f.path, size, len(buffer), offset)
	case err == nil && isCorruptBlock(buffer):
		err = fmt.Errorf("%w: table %s has a checksum mismatch in the %d bytes at offset %d", pebble.ErrCorruption, f.path, size, offset)
	}
	if err = classifyReadError(err); err != nil {
		f.onReadError(err)
	}
	return size, err
}

func isDeviceError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errnoCorruptFileSystem)
}

func classifyReadError(err error) error {
	if isDeviceError(err) {
		return fmt.Errorf("%w: %w", pebble.ErrCorruption, err)
	}
	return err
}
