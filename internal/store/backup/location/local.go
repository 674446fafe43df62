package location

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
)

const (
	temporaryManifestName = ManifestName + ".tmp"
	lockName              = "LOCK"
)

// LocalPath is a [Path] of the file system. Its files have mode 0600.
type LocalPath string

// IsDirectory implements [Path].
func (p LocalPath) IsDirectory() (bool, error) {
	info, err := os.Stat(string(p))
	return err == nil && info.IsDir(), err
}

// Open implements [Path].
func (p LocalPath) Open() (File, error) {
	file, err := os.Open(string(p))
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return localFile{file, info.Size()}, nil
}

type localFile struct {
	*os.File
	size int64
}

func (f localFile) Size() int64 { return f.size }

// CheckOutput implements [Path].
func (p LocalPath) CheckOutput(overwrite bool) error {
	switch info, err := os.Lstat(string(p)); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file", p)
	case !overwrite:
		return fmt.Errorf("%s %w", p, ErrExists)
	}
	return nil
}

// CheckDirectoryOutput implements [Path]. The file system itself refuses a directory in place of a file.
func (LocalPath) CheckDirectoryOutput() error { return nil }

// Create implements [Path].
func (p LocalPath) Create(overwrite bool) (PendingFile, error) {
	directory := filepath.Dir(string(p))
	if err := syncDirectory(directory); err != nil { // Commit would fail in the same way, but after all the work.
		return nil, err
	}
	file, err := renameio.NewPendingFile(string(p), renameio.WithTempDir(directory), renameio.WithPermissions(0o600))
	if err != nil {
		return nil, err
	}
	return temporaryFile{file, p, overwrite}, nil
}

type temporaryFile struct {
	*renameio.PendingFile
	path      LocalPath
	overwrite bool
}

func (f temporaryFile) Commit() error {
	if err := f.path.CheckOutput(f.overwrite); err != nil {
		return err
	}
	return errors.Join(f.CloseAtomicallyReplace(), syncDirectory(filepath.Dir(string(f.path))))
}

func (f temporaryFile) Discard() { _ = f.Cleanup() }

// GetDirectory implements [Path].
func (p LocalPath) GetDirectory() Directory { return LocalDirectory(p) }

// LocalDirectory is a [Directory] of the file system.
type LocalDirectory string

func (d LocalDirectory) getPath(name string) string { return filepath.Join(string(d), name) }

// IsRemote implements [Directory].
func (LocalDirectory) IsRemote() bool { return false }

// GetIdentity returns the inode number, which outlasts a rename, and a mount under another path or on another machine.
func (d LocalDirectory) GetIdentity() uint64 {
	var status syscall.Stat_t
	_ = syscall.Stat(string(d), &status) // It leaves zero.
	return status.Ino
}

// Lock implements [Directory].
func (d LocalDirectory) Lock() (io.Closer, error) {
	if _, err := os.Stat(d.getPath(ManifestName)); err != nil {
		if err := cmp.Or(os.MkdirAll(string(d), 0o700), syncDirectory(d.getPath(".."))); err != nil {
			return nil, err
		}
	}
	lock, err := vfs.Default.Lock(d.getPath(lockName))
	if err != nil {
		return nil, fmt.Errorf("cannot lock the directory, to which another backup may be writing: %w", err)
	}
	return lock, nil
}

// ListFiles omits the files of this package and of the file system.
func (d LocalDirectory) ListFiles() (map[string]int64, error) {
	names, err := vfs.Default.List(string(d))
	sizes := map[string]int64{}
	for _, name := range names {
		if name == lockName || name == temporaryManifestName || name == "lost+found" {
			continue
		}
		if info, err := os.Stat(d.getPath(name)); err == nil {
			sizes[name] = info.Size()
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return sizes, ignoreMissingFile(err)
}

// OpenFile implements [Directory].
func (d LocalDirectory) OpenFile(name string) (File, error) { return LocalPath(d.getPath(name)).Open() }

// CreateFile implements [Directory]. A crash can leave a part of the file.
func (d LocalDirectory) CreateFile(name string) (PendingFile, error) {
	file, err := os.OpenFile(d.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	return &directFile{File: file}, nil
}

type directFile struct {
	*os.File
	isCommitted bool
}

func (f *directFile) Commit() error {
	err := cmp.Or(f.Sync(), f.Close())
	f.isCommitted = err == nil
	return err
}

func (f *directFile) Discard() {
	if !f.isCommitted {
		_, _ = f.Close(), os.Remove(f.Name())
	}
}

// RemoveFile implements [Directory].
func (d LocalDirectory) RemoveFile(name string) error {
	return ignoreMissingFile(os.Remove(d.getPath(name)))
}

// ReadManifest implements [Directory].
func (d LocalDirectory) ReadManifest() ([]byte, error) { return os.ReadFile(d.getPath(ManifestName)) }

// WriteManifest implements [Directory].
func (d LocalDirectory) WriteManifest(data []byte) error {
	file, err := os.OpenFile(d.getPath(temporaryManifestName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	// The names of new files must be durable before a manifest that lists them.
	if err := cmp.Or(err, file.Sync(), file.Close(), syncDirectory(string(d))); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), d.getPath(ManifestName)); err != nil {
		return err
	}
	return syncDirectory(string(d))
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func ignoreMissingFile(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
