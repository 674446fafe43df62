package logqueue

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	guardInterval = 250 * time.Millisecond
	// blockedSampleCount is the number of consecutive samples without free space at which an output counts as blocked.
	blockedSampleCount = 4
)

// descriptorGuard points a descriptor at the null device while its output is blocked.
//
// The Go runtime writes a crash report to descriptor 2 with the world stopped, and copies it to a host's monitor only
// afterwards. With a full pipe there, the process would never exit, and the monitor would never learn the cause.
type descriptorGuard struct {
	descriptor   int
	output, null *os.File
	// fullSampleCount counts the consecutive samples in which output had no free space.
	fullSampleCount int
	isRedirected    bool
}

// GuardDescriptor makes writes to file, which must stay open, succeed without effect while its output is blocked.
// It returns a duplicate that always leads to the output, or file itself if no descriptor is available.
func GuardDescriptor(file *os.File) *os.File {
	guard, err := newDescriptorGuard(file)
	if err != nil {
		return file
	}
	go func() {
		for range time.Tick(guardInterval) {
			guard.sampleOutput()
		}
	}()
	return guard.output
}

// newDescriptorGuard takes an output that is full already as blocked, because the process may crash at once.
func newDescriptorGuard(file *os.File) (*descriptorGuard, error) {
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return nil, err
	}
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		_ = null.Close()
		return nil, err
	}
	guard := &descriptorGuard{
		descriptor: int(file.Fd()), output: os.NewFile(uintptr(duplicate), file.Name()), null: null,
		fullSampleCount: blockedSampleCount,
	}
	guard.sampleOutput()
	return guard, nil
}

func (g *descriptorGuard) sampleOutput() {
	g.fullSampleCount++
	if isWritable(g.output) {
		g.fullSampleCount = 0
	}
	isBlocked, target := g.fullSampleCount >= blockedSampleCount, g.output
	if isBlocked {
		target = g.null
	}
	if isBlocked != g.isRedirected && unix.Dup2(int(target.Fd()), g.descriptor) == nil {
		g.isRedirected = isBlocked
	}
}
