package continuity

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// memoryPathFormat names the version of the record's encoding.
	memoryPathFormat = "/dev/shm/roomd-store-v2-%.16x"
	bootIDPath       = "/proc/sys/kernel/random/boot_id"
	// tmpfsMagic is Linux's TMPFS_MAGIC, which package unix does not define on macOS.
	tmpfsMagic = 0x01021994
)

// Memory outlives a process. It may be lost at any time, but never returns to an earlier content.
type Memory interface {
	io.ReaderAt
	io.WriterAt
	Truncate(size int64) error
}

// OpenSharedMemory locks and returns the [Memory] of one store for this boot of the machine.
// All copies of the store's data directory share it, so that each supersedes the others. It fails on systems other than Linux.
func OpenSharedMemory(cluster protocol.ClusterID, node protocol.NodeID) (*os.File, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil {
		return nil, err
	}
	return openMemoryFile(fmt.Sprintf(memoryPathFormat, sha256.Sum256(fmt.Appendf(bootID, "%v %q", cluster, node))))
}

func openMemoryFile(path string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := lockPrivateMemory(int(file.Fd())); err != nil {
		_ = file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func lockPrivateMemory(descriptor int) error {
	var file unix.Stat_t
	var fileSystem unix.Statfs_t
	switch err := errors.Join(unix.Fstat(descriptor, &file), unix.Fstatfs(descriptor, &fileSystem)); {
	case err != nil:
		return err
	case fileSystem.Type != tmpfsMagic:
		return errors.New("it is not on a tmpfs, so it could be restored with a disk")
	case int(file.Uid) != os.Geteuid() || file.Mode&0o077 != 0 || file.Nlink != 1:
		return errors.New("it is not private to this user")
	}
	return unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB)
}

// Buffer is the [Memory] of a simulated machine. The zero value is empty.
type Buffer struct{ data []byte }

// ReadAt implements [Memory].
func (b *Buffer) ReadAt(data []byte, offset int64) (int, error) {
	return bytes.NewReader(b.data).ReadAt(data, offset)
}

// WriteAt implements [Memory].
func (b *Buffer) WriteAt(data []byte, offset int64) (int, error) {
	b.data = append(b.data, make([]byte, max(int(offset)+len(data)-len(b.data), 0))...)
	return copy(b.data[offset:], data), nil
}

// Truncate implements [Memory].
func (b *Buffer) Truncate(size int64) error {
	b.data = b.data[:size]
	return nil
}
