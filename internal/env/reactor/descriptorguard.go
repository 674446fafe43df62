package reactor

import (
	"errors"
	"math"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
)

// errNoDescriptor says that a connection was reset for lack of descriptors.
var errNoDescriptor = errors.New("no descriptor is available for the connection")

// descriptorGuard accepts the connections of a listener that has an [env.DescriptorReserve].
//
// Invariant: a connection is accepted only if the initial descriptors, the accepted connections and the reserve
// then fit within the limit. A connection counts until its descriptor is closed, so also while it lingers.
//
// With a limit of 100, 25 initial descriptors and a reserve of 30, the 46th connection is reset, and dials can use 30.
// If those run out too, accept fails and would leave the client waiting. The guard then frees a spare descriptor
// for a moment, in order to accept and reset that connection.
type descriptorGuard struct {
	reserve env.DescriptorReserve
	// initialCount is the number of descriptors that were open at the start.
	initialCount int
	// connectionCount is the number of accepted descriptors that are open, on any loop.
	connectionCount atomic.Int64
	// spare is nil if it could not be opened.
	spare *os.File
}

// ReserveDescriptors implements [env.ReserveDescriptors].
func (s *listener) ReserveDescriptors(reserve env.DescriptorReserve) {
	s.guard = &descriptorGuard{reserve: reserve}
	s.guard.openSpare()
	if s.guard.spare != nil {
		s.guard.initialCount = int(s.guard.spare.Fd()) + 1
	}
}

// openSpare reports whether there is no descriptor for it.
func (g *descriptorGuard) openSpare() (isExhausted bool) {
	var err error
	if g.spare == nil {
		g.spare, err = os.Open(os.DevNull)
	}
	return isExhaustion(err)
}

func isExhaustion(err error) bool { return errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) }

func (g *descriptorGuard) closeSpare() {
	_ = g.spare.Close() // A nil file returns an error.
	g.spare = nil
}

func (g *descriptorGuard) acceptSocket(listenerFD int) (int, unix.Sockaddr, error) {
	// Another thread can take the spare's number while it is closed. Once that is free again, a connection must not get it.
	lacksSpare := g.openSpare()
	defer g.openSpare()
	fd, address, err := acceptSocket(listenerFD)
	isExhausted := isExhaustion(err)
	if isExhausted {
		g.closeSpare()
		fd, address, err = acceptSocket(listenerFD)
	}
	if err != nil {
		return 0, nil, err
	}
	limit := getDescriptorLimit()
	availableCount := max(limit-g.initialCount, 0)
	reserveSize := g.reserve.GetSize(availableCount)
	if !isExhausted && !lacksSpare && g.connectionCount.Load() < int64(availableCount-reserveSize) {
		g.connectionCount.Add(1)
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
