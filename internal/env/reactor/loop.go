// Package reactor implements [env.Loop] on epoll (Linux) and kqueue (macOS).
//
// Client sockets, links and timers share one goroutine, and jobs run on a pool of
// others. An iteration handles ready sockets for a bounded time, posted callbacks and due timers,
// and then runs the deferred callbacks, which flush what those produced. While CPUs are scarce, iterations are
// paced so that each one has a batch of events.
package reactor

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	readBufferSize = 256 << 10
	// yieldInterval is half of the time slice of Go's scheduler.
	yieldInterval = 5 * time.Millisecond
	// maxPeriod is the least time between the starts of two iterations at full CPU pressure. A loop that wakes
	// for every message pays for a context switch, cold caches and a write per link each time, as do its peers.
	maxPeriod = time.Millisecond
	// From minBusyUtilization, a loop blocks its thread while it waits. Below, it parks in Go's poller.
	minBusyUtilization = 0.05
)

// clockOrigin precedes the start of the process, so that instants are positive.
var clockOrigin = time.Now().Add(-time.Hour)

// pollable is the owner of a file descriptor.
type pollable interface {
	onReady(event readiness)
}

// readiness is what the poller reports about a file descriptor.
type readiness struct {
	fd int
	readyConditions
}

type readyConditions struct {
	isReadable, isWritable, hasError bool
}

// Loop is an event loop that runs from [Start] until [Loop.Stop].
type Loop struct {
	poller     *poller
	pollables  []pollable // indexed by file descriptor
	ready      readyQueue
	readBuffer []byte
	sendBatch  sendBatch
	random     *rand.Rand
	timers     timerHeap
	deferred   []func()
	workers    *workerPool
	pressure   pressureMeter
	lastYield  env.Instant
	spare      []func() // the previous array of posted
	isStopping bool
	stopped    chan struct{}
	// priorityConns have classControl or classLink.
	priorityConns slicesx.OrderedSet[*conn]
	// hasBacklog says that this iteration had a full batch of I/O, so the next one starts without a pause.
	hasBacklog bool

	// The last wait lasted from waitStart to iterationStart.
	waitStart, iterationStart env.Instant
	utilization               float64 // a moving average
	busyTime                  atomic.Int64

	mutex     sync.Mutex // guards the fields below
	posted    []func()
	isWaiting bool // the loop is blocked, and nobody has woken it
}

// Start starts a loop on a new goroutine.
func Start() (*Loop, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, fmt.Errorf("create an event loop: %w", err)
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // never fails
	l := &Loop{
		poller:     poller,
		readBuffer: make([]byte, readBufferSize),
		random:     rand.New(rand.NewChaCha8(seed)),
		stopped:    make(chan struct{}),
	}
	l.workers = newWorkerPool(l)
	l.waitStart, l.iterationStart = l.Now(), l.Now()
	l.ready.lastStartTime = l.iterationStart
	go l.runIterations()
	return l, nil
}

// Stop closes the loop's sockets and waits for it to end. It must be called from outside the loop.
func (l *Loop) Stop() {
	l.Post(func() { l.isStopping = true })
	<-l.stopped
}

// Call runs callback on the loop and waits until it has returned or the loop has
// stopped. It must be called from outside the loop.
func (l *Loop) Call(callback func()) {
	returned := make(chan struct{})
	l.Post(func() {
		callback()
		close(returned)
	})
	select {
	case <-returned:
	case <-l.stopped:
	}
}

// Now implements [env.Loop].
func (*Loop) Now() env.Instant { return env.Instant(time.Since(clockOrigin)) }

// WallTime implements [env.Loop].
func (*Loop) WallTime() time.Time { return time.Now() }

// Rand implements [env.Loop].
func (l *Loop) Rand() *rand.Rand { return l.random }

// GetBusyTime implements [env.Loop].
func (l *Loop) GetBusyTime() time.Duration { return time.Duration(l.busyTime.Load()) }

// Post implements [env.Loop].
func (l *Loop) Post(callback func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.posted = append(l.posted, callback)
	if l.isWaiting {
		l.isWaiting = false
		l.poller.interruptWait()
	}
}

// Defer implements [env.Loop].
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// Go implements [env.Loop].
func (l *Loop) Go(work, done func()) {
	go func() {
		work()
		l.Post(done)
	}()
}

func (l *Loop) runIterations() {
	for !l.isStopping {
		posted := l.waitForWork()
		l.ready.serveEvents(l.Now, l.dispatchEvent)
		for _, callback := range posted {
			callback()
		}
		clear(posted)
		l.spare = posted[:0]
		l.runTimers()
		l.workers.queueSubmittedJobs() // they run during the flushes
		l.runDeferred()
		l.workers.queueSubmittedJobs()
		l.sendBatch.flushSends()
		l.yieldIfDue()
	}
	l.closeDescriptors()
	close(l.stopped)
}

// dispatchEvent ignores a descriptor that was closed after event was queued. If
// that was also reused, its new owner sees a harmless spurious event.
func (l *Loop) dispatchEvent(event readiness) {
	if owner := l.pollables[event.fd]; owner != nil {
		owner.onReady(event)
	}
}

// waitForWork blocks until there is something to do, queues the ready descriptors, and returns the posted callbacks.
func (l *Loop) waitForWork() (posted []func()) {
	if pause := env.ScaleByPressure(l, maxPeriod) - l.finishIteration(); pause >= idleLateness && !l.hasBacklog {
		l.sleepIfIdle(pause)
	}
	l.mutex.Lock()
	timeout := l.getTimeout()
	l.isWaiting = timeout > 0
	l.mutex.Unlock()

	if l.isBusy() {
		l.queueEvents(l.poller.waitForEvents(timeout))
	} else {
		l.queueEvents(l.poller.parkForEvents(timeout))
	}
	l.iterationStart = l.Now()

	l.mutex.Lock()
	l.isWaiting = false
	posted, l.posted = l.posted, l.spare
	l.mutex.Unlock()
	return posted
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

func (l *Loop) isBusy() bool { return l.utilization >= minBusyUtilization }

// yieldIfDue starts a new time slice. At the end of one, the runtime takes the processor
// from a goroutine that is in a system call, and its monitor thread then polls every 20 us.
func (l *Loop) yieldIfDue() {
	if now := l.Now(); l.isBusy() && now.Sub(l.lastYield) >= yieldInterval {
		l.lastYield = now
		runtime.Gosched()
	}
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

// getTimeout returns the time until the loop has work other than new I/O. The caller holds l.mutex.
func (l *Loop) getTimeout() time.Duration {
	switch {
	case len(l.posted) > 0 || len(l.deferred) > 0 || !l.ready.isEmpty():
		return 0
	case len(l.timers) > 0:
		return min(max(l.timers[0].deadline.Sub(l.Now()), 0), time.Minute)
	}
	return time.Minute
}

func (l *Loop) runDeferred() {
	for index := 0; index < len(l.deferred); index++ { //nolint:intrange // callbacks may defer more
		l.deferred[index]()
	}
	clear(l.deferred)
	l.deferred = l.deferred[:0]
}
