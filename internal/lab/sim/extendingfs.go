package sim

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// extendingFS makes WriteAt extend a file in one step. [vfs.MemFS] appends one byte at a time,
// which is very slow under the race detector. The stores use only WriteAt on these files,
// so the position of Read and Write is free for this purpose.
type extendingFS struct{ vfs.FS }

func (f extendingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return extendingFile{file}, nil
}

type extendingFile struct{ vfs.File }

func (f extendingFile) WriteAt(data []byte, offset int64) (int, error) {
	if missingSize := offset + int64(len(data)) - must(f.Stat()).Size(); missingSize > 0 {
		must(io.Copy(io.Discard, f)) // vfs.File has no Seek
		must(f.Write(make([]byte, missingSize)))
	}
	return f.File.WriteAt(data, offset)
}
