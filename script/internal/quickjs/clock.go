package quickjs

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// checkInterval is how often a running VM checks its time limit.
const checkInterval = 20 * time.Millisecond

// computeClock measures the CPU time of a VM.
//
// Go has no clock per goroutine, so the goroutine is locked to its thread, whose clock counts. That costs
// system calls, so it begins only after checkInterval. Until then elapsed time counts, at most maxElapsedCharge at once.
//
// For example, 60 tasks of 200 ms each share two cores. The last ends after 6 s, and has been charged about 200 ms.
type computeClock struct {
	usedTime, maxElapsedCharge time.Duration
	// lastReading is from the thread's clock if isOnThread is set, and otherwise from ReadClock.
	lastReading time.Duration
	isOnThread  bool
}

var clockOrigin = time.Now()

// ReadClock returns a positive monotonic time.
func ReadClock() time.Duration { return time.Since(clockOrigin) + 1 }

func readThreadClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // It fails only for an unknown clock.
	return time.Duration(now.Nano())
}

func (c *computeClock) startInterval() {
	if c.isOnThread = c.usedTime >= checkInterval; c.isOnThread {
		runtime.LockOSThread()
		c.lastReading = readThreadClock()
	} else {
		c.lastReading = ReadClock()
	}
}

func (c *computeClock) endInterval() {
	if c.isOnThread {
		c.usedTime += readThreadClock() - c.lastReading
		runtime.UnlockOSThread()
	} else {
		c.usedTime += min(ReadClock()-c.lastReading, c.maxElapsedCharge)
	}
}

// checkTicker makes a running engine call its interrupt handler once per checkInterval. By itself the
// engine does so once per 10,000 calls and jumps, which takes 10 s in a loop over a built-in function of 1 ms.
type checkTicker struct {
	isCheckDue atomic.Bool

	mutex sync.Mutex
	// counter is the engine's countdown to its next call of that handler. It is valid while isRunning is set.
	counter            *int32
	isRunning, isArmed bool
	timer              *time.Timer
}

// setRunning leaves an armed timer as it is, because resetting one for each short call would wake another thread.
func (t *checkTicker) setRunning(isRunning bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isRunning = isRunning; !isRunning || t.isArmed {
		return
	}
	if t.isArmed = true; t.timer == nil {
		t.timer = time.AfterFunc(checkInterval, t.requestCheck)
	} else {
		t.timer.Reset(checkInterval)
	}
}

// requestCheck races with the engine's decrement. If that overwrites the zero, the next tick tries again.
func (t *checkTicker) requestCheck() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isArmed = t.isRunning; t.isArmed {
		t.isCheckDue.Store(true)
		atomic.StoreInt32(t.counter, 0)
		t.timer.Reset(checkInterval)
	}
}
