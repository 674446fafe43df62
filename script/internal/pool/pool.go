// Package pool shares script runtimes between rooms.
//
// Invariant: a turn has a runtime to itself, and blocks its worker for at most maxComputeWait. A room prefers the runtime
// that has its instances. Those are a cache, so the room can leave them and construct them again in another runtime.
// A room that would lose timers waits longer instead, but without a worker. One that keeps such rooms waiting must leave.
//
// For example, rooms A and B share a runtime, and a turn of A is suspended within JavaScript while the store reads a page.
// A turn of B finds the runtime waiting, and joins a free one. If B blocked instead, it could hold the only worker on which A can resume.
package pool

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sharedCount runtimes are created before any two rooms share one, and kept. More exist only while rooms use them.
	sharedCount = 32
	// A load that has taken minSuspension probably waits for the store, and not for a prefetched page.
	minSuspension = 500 * time.Microsecond
	// maxComputeWait bounds the wait for a turn that computes. Constructing instances again usually costs less.
	maxComputeWait = 20 * time.Millisecond
)

// The errors of [Lease.Reacquire].
var (
	ErrBusy   = errors.New("another room holds the JavaScript runtime for too long")
	ErrFailed = errors.New("another room has exceeded a limit of the shared JavaScript runtime")
	ErrSlow   = errors.New("the room's long turns have kept other rooms waiting for the shared JavaScript runtime")
)

// Runtime is what the pool needs of a runtime. Only the holder calls it, except for GetWaitDuration.
type Runtime interface {
	// GetWaitDuration returns for how long the holder has waited for a load, or zero.
	GetWaitDuration() time.Duration
	HasFailed() bool
	// FreeInstances gets the IDs that [Lease.DiscardInstance] got.
	FreeInstances(ids []int)
	Close()
}

// Pool is safe for concurrent use.
type Pool[R Runtime] struct {
	newRuntime func() (R, error)
	// RelocationCount is the number of times that a room has left its instances.
	RelocationCount atomic.Int64

	mutex     sync.Mutex
	slots     []*slot[R]
	nextIndex int
}

type slot[R Runtime] struct {
	runtime R
	// token has an element while the slot is free. It is closed with the runtime.
	token chan struct{}
	// isHolderSuspended says that the holder has got the token without a worker, and waits for one.
	isHolderSuspended atomic.Bool
	contention        contention

	// The pool's mutex guards these.
	leaseCount   int
	discardedIDs []int
	// needsCleanup lets the holder skip that mutex.
	needsCleanup atomic.Bool
}

// New creates no runtime yet.
func New[R Runtime](newRuntime func() (R, error)) *Pool[R] { return &Pool[R]{newRuntime: newRuntime} }

// Lease is one room's stay in one runtime.
type Lease[R Runtime] struct {
	pool *Pool[R]
	slot *slot[R]

	turnStartTime time.Time
	streak        streakShare
	mustLeave     bool
}

// GetRuntime may be used between [Pool.Acquire] and [Lease.Release].
func (l *Lease[R]) GetRuntime() R { return l.slot.runtime }

// Acquire returns a new lease, whose runtime the caller holds.
func (p *Pool[R]) Acquire() (*Lease[R], error) {
	if s := p.takeFreeSlot(); s != nil {
		return &Lease[R]{pool: p, slot: s, turnStartTime: time.Now()}, nil
	}
	lease, err := p.AcquirePrivate()
	if err == nil {
		p.mutex.Lock()
		p.slots = append(p.slots, lease.slot)
		p.mutex.Unlock()
	}
	return lease, err
}

// AcquirePrivate is like Acquire, for a new runtime that ends with the lease.
func (p *Pool[R]) AcquirePrivate() (*Lease[R], error) {
	runtime, err := p.newRuntime()
	if err != nil {
		return nil, err
	}
	s := &slot[R]{runtime: runtime, token: make(chan struct{}, 1), leaseCount: 1}
	return &Lease[R]{pool: p, slot: s, turnStartTime: time.Now()}, nil
}

// Reacquire takes the runtime for another turn. If timeout is positive, it waits that long within
// suspend, behind those that have waited longer. After an error, the caller must call [Lease.End].
func (l *Lease[R]) Reacquire(timeout time.Duration, suspend func(work func())) (err error) {
	s := l.slot
	if l.mustLeave {
		err = ErrSlow
	} else if timeout == 0 {
		err = s.awaitToken(maxComputeWait)
	} else if err = s.awaitToken(minSuspension); errors.Is(err, ErrBusy) {
		result := make(chan error, 1)
		s.contention.waiterCount.Add(1)
		suspend(func() { result <- s.awaitHandoff(timeout) })
		s.contention.waiterCount.Add(-1)
		select {
		case err = <-result:
		default: // The process is ending, so suspend has not waited.
		}
		if err == nil {
			s.isHolderSuspended.Store(false)
		}
	}
	if err != nil {
		l.pool.RelocationCount.Add(1)
	}
	l.turnStartTime = time.Now()
	return err
}

func (s *slot[R]) tryToken() bool { return s.receiveToken(0) == nil }

// awaitToken blocks a worker, so it ends early if the holder may need one.
func (s *slot[R]) awaitToken(timeout time.Duration) error {
	err := s.receiveToken(0)
	for waitTime := time.Duration(0); errors.Is(err, ErrBusy) && waitTime < timeout; {
		if s.isHolderSuspended.Load() || s.runtime.GetWaitDuration() >= minSuspension {
			break
		}
		startTime := time.Now()
		err = s.receiveToken(minSuspension)
		waitTime += time.Since(startTime)
	}
	return err
}

func (s *slot[R]) awaitHandoff(timeout time.Duration) error {
	err := s.receiveToken(timeout)
	if err == nil {
		s.isHolderSuspended.Store(true)
	}
	return err
}

func (s *slot[R]) receiveToken(timeout time.Duration) error {
	var isOpen bool
	select {
	case _, isOpen = <-s.token:
	default:
		if timeout == 0 {
			return ErrBusy
		}
		select {
		case _, isOpen = <-s.token:
		case <-time.After(timeout):
			return ErrBusy
		}
	}
	if !isOpen {
		return ErrFailed
	}
	return nil
}

// takeFreeSlot prefers an unused runtime, then a new one up to sharedCount, and then takes turns.
func (p *Pool[R]) takeFreeSlot() *slot[R] {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	sharedSlots := p.slots[:min(len(p.slots), sharedCount)]
	for offset := range p.slots {
		s := p.slots[offset]
		if offset < len(sharedSlots) {
			s = sharedSlots[(p.nextIndex+offset)%len(sharedSlots)]
		}
		if (s.leaseCount == 0 || len(p.slots) >= sharedCount) && s.tryToken() {
			s.leaseCount++
			p.nextIndex += offset + 1
			return s
		}
	}
	return nil
}

// Release ends a turn. It closes a runtime that has failed, so all its rooms construct their instances again.
func (l *Lease[R]) Release() {
	l.mustLeave = l.slot.contention.recordTurn(&l.streak, l.turnStartTime)
	l.pool.releaseSlot(l.slot)
}

func (p *Pool[R]) releaseSlot(s *slot[R]) {
	for {
		if (s.needsCleanup.Load() || s.runtime.HasFailed()) && p.cleanSlot(s) {
			return
		}
		s.token <- struct{}{}
		if !s.needsCleanup.Load() || !s.tryToken() { // A request may have found the slot held after the first check.
			return
		}
	}
}

func (p *Pool[R]) cleanSlot(s *slot[R]) (isClosed bool) {
	p.mutex.Lock()
	s.needsCleanup.Store(false)
	ids := s.discardedIDs
	s.discardedIDs = nil
	p.mutex.Unlock()
	if len(ids) > 0 && !s.runtime.HasFailed() {
		s.runtime.FreeInstances(ids)
	}

	p.mutex.Lock()
	index := slices.Index(p.slots, s)
	isKept := index >= 0 && index < sharedCount
	if isClosed = s.runtime.HasFailed() || s.leaseCount == 0 && !isKept; isClosed && index >= 0 {
		p.slots = slices.Delete(p.slots, index, index+1)
	}
	p.mutex.Unlock()
	if isClosed {
		close(s.token)
		s.runtime.Close()
	}
	return isClosed
}

// DiscardInstance frees an instance now, or when the runtime's turn ends. It may be called at any time, also after End.
func (l *Lease[R]) DiscardInstance(id int) {
	l.requestCleanup(func() { l.slot.discardedIDs = append(l.slot.discardedIDs, id) })
}

// End must be called once.
func (l *Lease[R]) End() { l.requestCleanup(func() { l.slot.leaseCount-- }) }

func (l *Lease[R]) requestCleanup(change func()) {
	l.pool.mutex.Lock()
	change()
	l.slot.needsCleanup.Store(true)
	l.pool.mutex.Unlock()
	if l.slot.tryToken() {
		l.pool.releaseSlot(l.slot)
	}
}

// CountRuntimes includes those that are held, and no private one.
func (p *Pool[R]) CountRuntimes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.slots)
}
