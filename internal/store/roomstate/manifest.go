package roomstate

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const spaceRetryInterval = 100 * time.Millisecond

// manifestFS makes writes of Pebble's MANIFEST and of its marker wait for free space,
// because Pebble ends the process if one fails. The disk reserve does not rule that out:
// another program can fill the disk during a checkpoint or a compaction. Reads continue
// meanwhile. A failed sync is not repeated, since the kernel may have dropped the data.
type manifestFS struct {
	vfs.FS
	logger *slog.Logger
}

func (m manifestFS) Unwrap() vfs.FS { return m.FS }

func (m manifestFS) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if !strings.Contains(m.PathBase(path), "MANIFEST") {
		return m.FS.Create(path, category)
	}
	err = m.retryWhileFull(path, func() (err error) {
		file, err = m.FS.Create(path, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &manifestFile{file, m, path}, nil
}

func (m manifestFS) retryWhileFull(path string, operation func() error) error {
	for attempt := 0; ; attempt++ {
		if err := operation(); !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		if attempt == 0 {
			m.logger.Error("the disk is full; waiting for space to write the MANIFEST", "path", path)
		}
		time.Sleep(spaceRetryInterval)
	}
}

type manifestFile struct {
	vfs.File
	fileSystem manifestFS
	path       string
}

func (f *manifestFile) Write(data []byte) (writtenSize int, err error) {
	err = f.fileSystem.retryWhileFull(f.path, func() error {
		size, err := f.File.Write(bytes.Clone(data[writtenSize:])) // Write may modify its argument.
		writtenSize += size
		return err
	})
	return writtenSize, err
}
