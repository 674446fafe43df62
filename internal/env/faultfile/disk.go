package faultfile

import (
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WrapFS returns fileSystem with the injected disk faults. It does not use Pebble's errorfs,
// because every application links this package, and errorfs includes a parser for Pebble's tests.
func (i *Injector) WrapFS(fileSystem vfs.FS) vfs.FS { return &faultyFS{fileSystem, i} }

func (i *Injector) delaySync() {
	for start := time.Now(); time.Since(start) < i.settings.Load().SyncDelay; {
		time.Sleep(time.Millisecond)
	}
}

func (i *Injector) checkRead(path string) error {
	if suffix := i.settings.Load().UnreadableSuffix; suffix != "" && strings.HasSuffix(path, suffix) {
		return &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
	}
	return nil
}

func (i *Injector) checkWrite(path string) error {
	settings := i.settings.Load()
	if settings.IsDiskFull || settings.NoSpacePrefix != "" && strings.HasPrefix(filepath.Base(path), settings.NoSpacePrefix) {
		return &fs.PathError{Op: "write", Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

type faultyFS struct {
	vfs.FS
	injector *Injector
}

func (f *faultyFS) Unwrap() vfs.FS { return f.FS }

func (f *faultyFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.injector.checkWrite(path); err != nil {
		return nil, err
	}
	file, err := f.FS.Create(path, category)
	return f.wrapFile(path, file, err)
}

func (f *faultyFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	return f.wrapFile(path, file, err)
}

func (f *faultyFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(path, file, err)
}

func (f *faultyFS) OpenDir(path string) (vfs.File, error) {
	file, err := f.FS.OpenDir(path)
	return f.wrapFile(path, file, err)
}

func (f *faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if settings := f.injector.settings.Load(); settings.IsDiskFull || settings.FreeBytes != 0 {
		usage.AvailBytes, usage.UsedBytes = settings.FreeBytes, usage.TotalBytes-settings.FreeBytes
	}
	return usage, err
}

func (f *faultyFS) wrapFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &faultyFile{file, path, f.injector}, nil
}

type faultyFile struct {
	vfs.File
	path     string
	injector *Injector
}

func (f *faultyFile) Read(buffer []byte) (int, error) {
	if err := f.injector.checkRead(f.path); err != nil {
		return 0, err
	}
	return f.File.Read(buffer)
}

func (f *faultyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.injector.checkRead(f.path); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *faultyFile) Write(data []byte) (int, error) {
	if err := f.injector.checkWrite(f.path); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f *faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.injector.checkWrite(f.path); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *faultyFile) Preallocate(offset, length int64) error {
	if err := f.injector.checkWrite(f.path); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *faultyFile) Sync() error {
	f.injector.delaySync()
	return f.File.Sync()
}

func (f *faultyFile) SyncData() error {
	f.injector.delaySync()
	return f.File.SyncData()
}

func (f *faultyFile) SyncTo(length int64) (isFullSync bool, _ error) {
	f.injector.delaySync()
	return f.File.SyncTo(length)
}
