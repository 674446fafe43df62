package executor

import (
	"iter"
	"runtime"
	"sync"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// maxThreadLockDepth is the number of unmatched calls of [runtime.LockOSThread] that are reversed after a turn.
// Go does not expose that count. A turn that exceeds it crashes the process.
const maxThreadLockDepth = 8

// coroutine runs one batch at a time.
//
// Application code runs on its goroutine, and can do two things that [iter.Pull] does not tolerate. A switch from
// a goroutine that is locked to its thread is a fatal error, and a [runtime.Goexit] is passed on to the worker.
type coroutine struct {
	executor *Executor
	yield    func(struct{}) bool

	mutex sync.Mutex // serializes next and stop
	next  func() (struct{}, bool)
	stop  func()
}

func (c *coroutine) runBatches(yield func(struct{}) bool) {
	c.yield = yield
	hasReturned := false
	defer func() {
		if value := recover(); value != nil {
			panic(value)
		}
		if !hasReturned {
			// A Goexit cannot be recovered, so it is suspended here until stopIfSuspended.
			c.executor.exitError = app.NewGoexitError()
			releaseThread()
			yield(struct{}{})
		}
	}()
	for c.executor.runBatch(); yield(struct{}{}); {
		c.executor.runBatch()
	}
	hasReturned = true
}

// suspendTurn yields from within application code, and reports false if the coroutine was stopped.
// Another goroutine makes the switch, so the caller may be locked to its thread.
func (c *coroutine) suspendTurn() (isResumed bool) {
	app.RunOnNewGoroutine(func() { isResumed = c.yield(struct{}{}) })
	return isResumed
}

// releaseThread reverses the thread locks that a turn has left, as one that panics can.
func releaseThread() {
	for range maxThreadLockDepth {
		runtime.UnlockOSThread()
	}
}

// resumeBatch returns when the batch ends or yields.
func (c *coroutine) resumeBatch() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.next()
}

// coroutinePool is safe for concurrent use. A batch takes a coroutine only once it has a worker, so
// consecutive batches share one stack, which has already grown and is in the CPU's cache.
type coroutinePool struct {
	mutex sync.Mutex
	all   slicesx.OrderedSet[*coroutine]
	idle  []*coroutine
}

func (p *coroutinePool) takeCoroutine(e *Executor) (c *coroutine) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if count := len(p.idle); count > 0 {
		c, p.idle = p.idle[count-1], p.idle[:count-1]
	} else {
		c = new(coroutine)
		c.next, c.stop = iter.Pull(c.runBatches)
		p.all.Add(c)
	}
	c.executor = e
	return c
}

func (p *coroutinePool) returnCoroutine(c *coroutine) {
	p.mutex.Lock()
	isKept := len(p.idle) < maxIdleCount
	if isKept {
		p.idle = append(p.idle, c)
	}
	p.mutex.Unlock()
	if !isKept {
		p.stopIfSuspended(c)
	}
}

// stopSuspended ends every coroutine that is not running. A turn that waits for a load unwinds with an error.
func (p *coroutinePool) stopSuspended() {
	p.mutex.Lock()
	all := p.all.CopyItems()
	p.mutex.Unlock()
	for _, c := range all {
		p.stopIfSuspended(c)
	}
}

func (p *coroutinePool) stopIfSuspended(c *coroutine) {
	if !c.mutex.TryLock() {
		return
	}
	app.RunOnNewGoroutine(c.stop) // It passes on a turn's Goexit.
	c.mutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.all.Remove(c)
}
