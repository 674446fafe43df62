package devcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// acquireMachineLock locks the file name in the temporary directory, because macOS has no abstract sockets.
// It returns [ErrCopyRunning] if another launcher holds name.
func acquireMachineLock(name string) (io.Closer, error) {
	file, err := os.OpenFile(filepath.Join(os.TempDir(), name), os.O_RDONLY|os.O_CREATE|syscall.O_NOFOLLOW|syscall.O_EXLOCK|syscall.O_NONBLOCK, 0o600)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, ErrCopyRunning
	} else if err != nil {
		return nil, fmt.Errorf("cannot be locked: %w", err)
	}
	return file, nil
}
