package reactor

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
)

// byteReader takes one byte per event, so its connection stays ready.
type byteReader struct {
	env.ConnHandler
	onByte func()
}

func (byteReader) GetReadLimit() int { return 1 }
func (r byteReader) OnData([]byte)   { r.onByte() }

func TestLinkIsReadInEveryIterationBesideManyReadyClients(t *testing.T) {
	const clientCount, linkByteCount = 3 * maxEventsPerWait, 30
	loop, err := Start()
	require.NoError(t, err)
	defer loop.Stop()
	descriptors := make([]int, 1+clientCount)
	for index := range descriptors {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
		require.NoError(t, err)
		t.Cleanup(func() { _ = unix.Close(pair[1]) })
		require.NoError(t, unix.SetNonblock(pair[0], true))
		_, err = unix.Write(pair[1], make([]byte, linkByteCount))
		require.NoError(t, err)
		descriptors[index] = pair[0]
	}
	// A client that has waited for quietTime of real time joins classQuiet, and an iteration serves a batch of each class.
	type interval struct {
		iterations map[env.Instant]bool
		isQuiet    map[int]bool
		// readCounts is indexed by isQuiet.
		readCounts map[bool]int
	}
	startInterval := func() interval {
		next := interval{map[env.Instant]bool{}, map[int]bool{}, map[bool]int{}}
		for fd := range loop.ready.classes[classQuiet].Iter() {
			next.isQuiet[fd] = true
		}
		return next
	}
	linkReads := make(chan interval, linkByteCount)
	loop.Call(func() {
		current := startInterval()
		for _, fd := range descriptors[1:] {
			(&conn{loop: loop, handler: byteReader{onByte: func() {
				current.iterations[loop.ready.lastStartTime] = true
				current.readCounts[current.isQuiet[fd]]++
			}}}).adoptDescriptor(fd)
		}
		link := &conn{loop: loop, handler: byteReader{onByte: func() {
			linkReads <- current
			current = startInterval()
		}}}
		link.adoptDescriptor(descriptors[0])
		env.SetPriority(link, env.PriorityLink)
	})
	for range linkByteCount {
		between := <-linkReads
		require.LessOrEqual(t, len(between.iterations), 1)
		for isQuiet, readCount := range between.readCounts {
			require.LessOrEqual(t, readCount, maxEventsPerWait, "isQuiet: %t", isQuiet)
		}
	}
}
