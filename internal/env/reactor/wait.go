package reactor

import (
	"time"
	_ "unsafe" // for go:linkname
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
	previousStart, eventCount := l.iterationStart, 0
	l.finishIteration()
	pause := l.getTimeToPoll()
	if pause > 0 {
		eventCount = l.waitInPause(pause)
	}
	if pause == 0 || eventCount == 0 && l.getTimeToPoll() == 0 {
		eventCount = l.pollSockets(maxBlockingTime - pause)
	}

	l.mutex.Lock()
	l.blockedPoller = nil
	posted, l.posted = l.posted, l.spare
	l.mutex.Unlock()

	activeCount := time.Duration(min(eventCount+len(posted), 1))
	l.activityRate = updateAverage(l.activityRate, activeCount*time.Second, l.iterationStart.Sub(previousStart))
	l.yieldToRuntime()
	return posted
}

// waitInPause waits for at most pause, and queues the ready prompt connections unless the pause has ended.
func (l *Loop) waitInPause(pause time.Duration) (eventCount int) {
	target := l.polls.pausePoller
	if l.polls.AllowsPromptRead() {
		target = l.polls.promptPoller
	}
	var events []readiness
	if timeout := min(l.beginWait(target), pause); timeout > 0 {
		events = target.waitForEvents(timeout)
	}
	l.iterationStart = l.Now()
	if len(events) == 0 || l.iterationStart >= l.polls.NextPollTime {
		return 0
	}
	l.queueEvents(events)
	l.scheduleNextPoll(events)
	return len(events)
}

// pollSockets waits for any work, and queues the ready descriptors. An active loop blocks for at most blockingLimit.
func (l *Loop) pollSockets(blockingLimit time.Duration) (eventCount int) {
	timeout := l.beginWait(l.poller)
	var events []readiness
	isActive := l.activityRate >= minActiveRate
	if isActive {
		events = l.poller.waitForEvents(min(timeout, max(blockingLimit, 0)))
	} else {
		events = l.poller.parkForEvents(timeout)
	}
	l.iterationStart = l.Now()
	if !isActive && timeout > minParkingTime {
		l.threadWakeTime = l.iterationStart.Add(firstThreadWakeDelay)
	}
	l.queueEvents(events)
	l.scheduleNextPoll(events)
	return len(events)
}

// beginWait returns the time until the loop has work other than I/O. Unless that is zero, a post interrupts target.
func (l *Loop) beginWait(target *poller) (timeout time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if timeout = l.getTimeout(); timeout > 0 {
		l.blockedPoller = target
	}
	return timeout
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

func (l *Loop) finishIteration() {
	now := l.Now()
	duration := now.Sub(l.iterationStart)
	l.busyTime.Add(int64(duration))
	l.utilization = updateAverage(l.utilization, duration, now.Sub(l.waitStart))
	l.waitStart = now
}

// getTimeout returns the time until the loop has work other than I/O. The caller holds l.mutex.
func (l *Loop) getTimeout() time.Duration {
	const limit = time.Minute
	switch {
	case len(l.posted) > 0 || len(l.deferred) > 0 || len(l.workers.submitted) > 0 || !l.ready.isEmpty():
		return 0
	case len(l.timers) > 0:
		return min(max(l.timers[0].deadline.Sub(l.Now()), 0), limit)
	}
	return limit
}
