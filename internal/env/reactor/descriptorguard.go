package reactor

import (
	"errors"
	"math"
	"os"

	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
)

// errNoDescriptor says that a connection was reset for lack of descriptors.
var errNoDescriptor = errors.New("no descriptor is available for the connection")

// descriptorGuard accepts the connections of a listener that has an [env.DescriptorReserve].
//
// Invariant: no accepted connection has a descriptor among the highest of the reserve's size. The kernel assigns the
// lowest free number, so that comparison covers every use of descriptors, such as connections that are still closing.
//
// With a limit of 100 and a reserve of 30, a connection that gets descriptor 70 is reset, and dials can use 70 to 99.
// If those run out too, accept fails and would leave the client waiting. The guard then frees a spare descriptor
// for a moment, in order to accept and reset that connection.
type descriptorGuard struct {
	reserve env.DescriptorReserve
	// initialCount is the number of descriptors that were open at the start.
	initialCount int
	// spare is nil if it could not be opened.
	spare *os.File
}

// ReserveDescriptors implements [env.ReserveDescriptors].
func (s *listener) ReserveDescriptors(reserve env.DescriptorReserve) {
	s.guard = &descriptorGuard{reserve: reserve}
	s.guard.openSpare()
	if s.guard.spare != nil {
		s.guard.initialCount = int(s.guard.spare.Fd())
	}
}

func (g *descriptorGuard) openSpare() {
	if g.spare == nil {
		g.spare, _ = os.Open(os.DevNull)
	}
}

func (g *descriptorGuard) closeSpare() {
	_ = g.spare.Close() // A nil file returns an error.
	g.spare = nil
}

func (g *descriptorGuard) acceptSocket(listenerFD int) (int, unix.Sockaddr, error) {
	defer g.openSpare()
	fd, address, err := acceptSocket(listenerFD)
	isExhausted := errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE)
	if isExhausted {
		g.closeSpare()
		fd, address, err = acceptSocket(listenerFD)
	}
	if err != nil {
		return 0, nil, err
	}
	limit := getDescriptorLimit()
	reserveSize := g.reserve.GetSize(max(limit-g.initialCount, 0))
	if !isExhausted && fd < limit-reserveSize {
		return fd, address, nil
	}
	_ = unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	_ = unix.Close(fd)
	g.reserve.OnRefusal(limit, reserveSize)
	return 0, nil, errNoDescriptor
}

// getDescriptorLimit asks the kernel each time, because prlimit(1) can change the limit of a running process.
func getDescriptorLimit() int {
	limit := unix.Rlimit{Cur: math.MaxInt32}
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit)
	return int(min(limit.Cur, math.MaxInt32))
}
