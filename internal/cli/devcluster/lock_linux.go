package devcluster

import (
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
)

// acquireMachineLock binds name as an abstract socket, whose scope is that of the loopback interface.
// It returns [ErrCopyRunning] if another launcher holds name.
func acquireMachineLock(name string) (io.Closer, error) {
	listener, err := net.Listen("unix", "@"+name)
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, ErrCopyRunning
	} else if err != nil {
		return nil, fmt.Errorf("cannot be locked: %w", err)
	}
	return listener, nil
}
