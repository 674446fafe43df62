package evidence

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// threadClock measures the CPU time of a goroutine. Go has no clock per goroutine, so it locks that to its thread meanwhile.
type threadClock struct {
	startTime time.Duration
}

func (c *threadClock) start() {
	runtime.LockOSThread()
	c.startTime = readThreadCPUTime()
}

// stop returns the CPU time since start, which the same goroutine must have called.
func (c *threadClock) stop() time.Duration {
	defer runtime.UnlockOSThread()
	return max(readThreadCPUTime()-c.startTime, 0)
}

func readThreadCPUTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // it fails only for invalid arguments
	return time.Duration(reading.Nano())
}
