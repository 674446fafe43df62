package reactor

import (
	"time"
	_ "unsafe" // for go:linkname

	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
)

// At ordinary load, waking a thread costs more than handling a message, so a message should wake only one.
//
// A goroutine that parks in Go's poller wakes two or three. One that blocks in a system call wakes one, as long as it
// keeps its Go processor. The runtime takes that away at the end of a 10 ms time slice, and its monitor thread then
// polls about 60 times. An active loop therefore blocks, but yields before that end, and only an idle
// loop parks. See journal/wake-ups.md.
//
// Go's timers need a thread that waits in Go's poller. That thread may be the one that resumes a parked loop, and the
// runtime replaces it only when a goroutine is started, readied or preempted. An active loop causes none of those,
// so it wakes a replacement itself. Otherwise a time.Sleep elsewhere in the process would last until the loop parks.
const (
	// The sum of yieldInterval and maxBlockingTime is below Go's time slice.
	yieldInterval   = time.Millisecond
	maxBlockingTime = 8 * time.Millisecond
	// A loop wakes a thread for Go's timers if it has not parked for firstThreadWakeDelay. It repeats
	// that after each threadWakeInterval, because a callback that blocks can also resume on the poller's thread.
	firstThreadWakeDelay = 4 * time.Millisecond
	threadWakeInterval   = 100 * time.Millisecond
	// minParkingTime is the timeout up to which a loop does not park, because Go's timers can be that late.
	minParkingTime = time.Millisecond
	// minActiveRate is the number of waits per second that must end with work for a loop to count as active.
	minActiveRate = 60
	// maxPeriod is the least time between the starts of two iterations at full CPU pressure. A loop that wakes
	// for every message pays for a context switch, cold caches and a write per link each time, as do its peers.
	maxPeriod = time.Millisecond
)

// yieldLocally is like [runtime.Gosched], but wakes no other thread. The runtime keeps
// this symbol available for programs outside the standard library; see go.dev/issue/67401.
//
//go:linkname yieldLocally runtime.goyield
func yieldLocally()

// wakeThread starts a thread for an idle Go processor, which then waits in Go's poller unless another thread does.
// The runtime keeps this symbol available too.
//
//go:linkname wakeThread runtime.wakep
func wakeThread()

// waitForWork blocks until there is something to do, queues the ready descriptors, and returns the posted callbacks.
func (l *Loop) waitForWork() (posted []func()) {
	previousStart := l.iterationStart
	if pause := env.ScaleByPressure(l, maxPeriod) - l.finishIteration(); pause >= idleLateness && !l.hasBacklog {
		l.sleepIfIdle(pause)
	}
	l.mutex.Lock()
	timeout := l.getTimeout()
	l.isWaiting = timeout > 0
	l.mutex.Unlock()

	var events []readiness
	isActive := l.activityRate >= minActiveRate
	if isActive {
		events = l.poller.waitForEvents(min(timeout, maxBlockingTime))
	} else {
		events = l.poller.parkForEvents(timeout)
	}
	l.iterationStart = l.Now()
	if !isActive && timeout > minParkingTime {
		l.threadWakeTime = l.iterationStart.Add(firstThreadWakeDelay)
	}
	l.queueEvents(events)
	l.readBatcher.queueDueReads()

	l.mutex.Lock()
	l.isWaiting = false
	posted, l.posted = l.posted, l.spare
	l.mutex.Unlock()

	activeCount := time.Duration(min(len(events)+len(posted), 1))
	l.activityRate = updateAverage(l.activityRate, activeCount*time.Second, l.iterationStart.Sub(previousStart))
	l.yieldToRuntime()
	return posted
}

// yieldToRuntime keeps other goroutines and Go's timers running beside a loop that does not park.
func (l *Loop) yieldToRuntime() {
	if l.iterationStart.Sub(l.lastYieldTime) >= yieldInterval {
		l.lastYieldTime = l.iterationStart
		yieldLocally()
	}
	if l.iterationStart >= l.threadWakeTime {
		l.threadWakeTime = l.iterationStart.Add(threadWakeInterval)
		wakeThread()
	}
}

// finishIteration returns the iteration's duration.
func (l *Loop) finishIteration() time.Duration {
	now := l.Now()
	duration := now.Sub(l.iterationStart)
	l.busyTime.Add(int64(duration))
	l.utilization = updateAverage(l.utilization, duration, now.Sub(l.waitStart))
	l.waitStart = now
	return duration
}

// sleepIfIdle ignores sockets and posts for at most pause. It delays no timer and no queued work.
func (l *Loop) sleepIfIdle(pause time.Duration) {
	l.mutex.Lock()
	pause = min(pause, l.getTimeout())
	l.mutex.Unlock()
	if pause > 0 {
		// time.Sleep would round up to a millisecond and wake other threads.
		_, _ = unix.Select(0, nil, nil, nil, new(unix.NsecToTimeval(int64(pause))))
	}
}

// getTimeout returns the time until the loop has work other than I/O. The caller holds l.mutex.
func (l *Loop) getTimeout() time.Duration {
	limit := l.readBatcher.getTimeToNextRead(time.Minute)
	switch {
	case len(l.posted) > 0 || len(l.deferred) > 0 || len(l.workers.submitted) > 0 || !l.ready.isEmpty():
		return 0
	case len(l.timers) > 0:
		return min(max(l.timers[0].deadline.Sub(l.Now()), 0), limit)
	}
	return limit
}
