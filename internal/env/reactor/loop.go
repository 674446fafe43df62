// Package reactor implements [env.Loop] on epoll (Linux) and kqueue (macOS).
//
// Client sockets, links, timers and brief jobs share one goroutine, and other jobs run on a
// pool. An iteration handles ready sockets for a bounded time, posted callbacks and due timers,
// and then runs the deferred callbacks, which flush what those produced. A busy loop polls its sockets
// only once per period, so that each iteration has a batch of events.
package reactor

import (
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const readBufferSize = 256 << 10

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
	read       currentRead
	readBuffer []byte
	sendBatch  sendBatch
	random     *rand.Rand
	timers     timerHeap
	deferred   []func()
	workers    *workerPool
	pressure   pressureMeter
	shortage   shortageMeter
	polls      pollSchedule
	helper     helper
	spare      []func() // the previous array of posted
	isStopping bool
	stopped    chan struct{}
	// probeTimer measures the pressure. It is nil before the first probe, and due at probeDeadline.
	probeTimer    env.Timer
	probeDeadline env.Instant
	// priorityConns have classControl or classLink.
	priorityConns slicesx.OrderedSet[*conn]
	// hasBacklog says that this iteration had a full batch of I/O, so the next one starts without a pause.
	hasBacklog bool

	// The last wait lasted from waitStart to iterationStart.
	waitStart, iterationStart     env.Instant
	lastYieldTime, threadWakeTime env.Instant
	// These are moving averages: of the fraction of the time in iterations, and of the waits per second that end with work.
	utilization, activityRate float64
	busyTime                  atomic.Int64

	mutex         sync.Mutex // guards the fields below
	posted        []func()
	blockedPoller *poller // where the loop is blocked, or nil once somebody has woken it
}

// Start starts a loop on a new goroutine. Its helper starts at once, so that an [env.DescriptorReserve] counts the descriptors of both.
func Start() (*Loop, error) {
	helperLoop, err := startLoop(helper{})
	if err != nil {
		return nil, err
	}
	l, err := startLoop(helper{loop: helperLoop})
	if err != nil {
		helperLoop.Stop()
	}
	return l, err
}

func startLoop(h helper) (*Loop, error) {
	poller, err := newPoller()
	if err != nil {
		return nil, fmt.Errorf("create an event loop: %w", err)
	}
	addRunningLoop()
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // never fails
	l := &Loop{
		poller:     poller,
		helper:     h,
		readBuffer: make([]byte, readBufferSize),
		random:     rand.New(rand.NewChaCha8(seed)),
		stopped:    make(chan struct{}),
	}
	l.workers = newWorkerPool(l)
	l.ready.classes[classDefault].SetBaseCap(maxEventsPerWait)
	l.ready.classes[classQuiet].SetBaseCap(maxEventsPerWait)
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
	if l.blockedPoller != nil {
		l.blockedPoller.interruptWait()
		l.blockedPoller = nil
	}
}

// Defer implements [env.Loop].
func (l *Loop) Defer(callback func()) { l.deferred = append(l.deferred, callback) }

// runIterations returns when the loop has stopped, or continues on another goroutine.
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
		l.workers.queueSubmittedJobs() // Workers run during the flush.
		l.flushOutput()
		if ownsLoop := l.workers.runQueuedJobs(); !ownsLoop {
			return
		}
		l.flushOutput()
	}
	l.helper.stopLoop()
	l.workers.stopWatchdog()
	l.closeDescriptors()
	removeRunningLoop()
	close(l.stopped)
}

// dispatchEvent ignores a descriptor that was closed after event was queued. If
// that was also reused, its new owner sees a harmless spurious event.
func (l *Loop) dispatchEvent(event readiness) {
	if owner := l.pollables[event.fd]; owner != nil {
		owner.onReady(event)
	}
}

func (l *Loop) flushOutput() {
	for index := 0; index < len(l.deferred); index++ { //nolint:intrange // callbacks may defer more
		l.deferred[index]()
	}
	clear(l.deferred)
	l.deferred = l.deferred[:0]
	l.sendBatch.flushSends()
}
