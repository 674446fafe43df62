package reactor

import (
	"sync/atomic"
	"time"

	"github.com/gammazero/deque"
)

const (
	// minComputeBudget is how long an iteration starts computations before it flushes and polls.
	// An iteration that has already taken longer gives them as long again, so I/O cannot starve them.
	minComputeBudget = time.Millisecond
	// maxComputeBudget applies at full CPU pressure, when fewer flushes matter more.
	maxComputeBudget = 4 * time.Millisecond
	// A computation that spans a whole interval of the watchdog loses the loop. The interval
	// grows with CPU pressure: each expiry costs several context switches, and a thread
	// that waits for a CPU is indistinguishable from a slow computation.
	minWatchdogInterval = 2 * time.Millisecond
	maxWatchdogInterval = 16 * time.Millisecond
)

type computation struct {
	work, done func()
}

// computeQueue runs computations on the loop's goroutine, which avoids two
// wake-ups per turn. A watchdog keeps a slow one from stalling the loop: it
// starts a new goroutine for the loop and leaves the old one to the computation.
// Whichever of the two clears runningID first owns the loop.
type computeQueue struct {
	jobs       deque.Deque[computation]
	startedID  atomic.Uint64 // the last computation that started
	runningID  atomic.Uint64 // the computation that holds the loop, or zero
	isWatching atomic.Bool
	// watchdogInterval is a time.Duration.
	watchdogInterval atomic.Int64
}

// Compute implements [env.Loop].
func (l *Loop) Compute(work, done func()) { l.compute.jobs.PushBack(computation{work, done}) }

// runComputations reports whether another goroutine has taken over the loop.
func (l *Loop) runComputations() (isReplaced bool) {
	queue := &l.compute
	if queue.jobs.Len() == 0 {
		return false
	}
	queue.watchdogInterval.Store(int64(minWatchdogInterval + l.pacer.scaleByPressure(maxWatchdogInterval-minWatchdogInterval)))
	start := l.Now()
	budget := max(minComputeBudget, l.pacer.scaleByPressure(maxComputeBudget), start.Sub(l.pacer.iterationStart))
	for deadline := start.Add(budget); queue.jobs.Len() > 0 && l.Now() < deadline; {
		job := queue.jobs.PopFront()
		id := queue.startedID.Add(1)
		queue.runningID.Store(id)
		if !queue.isWatching.Load() && !queue.isWatching.Swap(true) {
			go l.watchComputations()
		}
		job.work()
		if !queue.runningID.CompareAndSwap(id, 0) {
			l.Post(job.done)
			return true
		}
		job.done()
	}
	return false
}

// watchComputations is the watchdog. It ends after a period without computations.
func (l *Loop) watchComputations() {
	queue := &l.compute
	for {
		id := queue.startedID.Load()
		time.Sleep(time.Duration(queue.watchdogInterval.Load()))
		if queue.runningID.CompareAndSwap(id, 0) {
			go l.run()
		} else if queue.startedID.Load() == id {
			queue.isWatching.Store(false)
			// A computation may have started while isWatching was still set.
			if queue.runningID.Load() == 0 || queue.isWatching.Swap(true) {
				return
			}
		}
	}
}
