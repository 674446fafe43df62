package evidence

import (
	"os"

	"golang.org/x/sys/unix"
)

// createAnonymousFile needs no writable file system.
func createAnonymousFile() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("roomd-evidence", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	return os.NewFile(uintptr(descriptor), "roomd-evidence"), nil
}
