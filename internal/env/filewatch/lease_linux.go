package filewatch

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"
)

// networkFileSystems refuse a lease with EAGAIN for reasons other than a writer.
var networkFileSystems = []uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}

// probeWriters asks the kernel whether any process has path open for writing, in which case it refuses a read lease.
// It answers only the file's owner, or a process with CAP_LEASE. Tests replace the function to act as another user.
var probeWriters = func(path string) (hasWriter, isKnown bool) {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, false
	}
	defer unix.Close(fd)
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(fd, &fileSystem) != nil || slices.Contains(networkFileSystems, uint32(fileSystem.Type)) {
		return false, false
	}
	if _, err = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		hasWriter = errors.Is(err, unix.EAGAIN)
		return hasWriter, hasWriter
	}
	// A writer's open waits for this, and a child between fork and exec would keep the lease beyond the close.
	_, _ = unix.FcntlInt(uintptr(fd), unix.F_SETLEASE, unix.F_UNLCK)
	return false, true
}
