// Package pool shares script runtimes between rooms.
//
// Invariant: a turn has a runtime to itself, and waits at most maxComputeWait for one. A room prefers the runtime
// that has its instances. Those are a cache, so the room can leave them and construct them again in another runtime.
//
// For example, rooms A and B share a runtime, and a turn of A is suspended within JavaScript while the store reads a page.
// A turn of B finds the runtime waiting, and joins a free one. If B blocked instead, it could hold the only worker on which A can resume.
package pool

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// sharedCount runtimes are created before any two rooms share one, and kept. More exist only while rooms use them.
	sharedCount = 32
	// A Go function of a runtime that has taken minSuspension is probably suspended, and not reading the cache.
	minSuspension = 500 * time.Microsecond
	// maxComputeWait bounds the wait for a turn that computes. Constructing instances again usually costs less.
	maxComputeWait = 20 * time.Millisecond
)

// Runtime is what the pool needs of a runtime. Only the holder calls it, except for GetWaitDuration.
type Runtime interface {
	// GetWaitDuration returns for how long the holder has been in a call that may be suspended, or zero.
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
}

// GetRuntime may be used between [Pool.Acquire] and [Lease.Release].
func (l *Lease[R]) GetRuntime() R { return l.slot.runtime }

// Acquire returns previous if it can take that runtime. Otherwise it ends previous, unless that is nil, and returns a new lease.
func (p *Pool[R]) Acquire(previous *Lease[R]) (*Lease[R], error) {
	if previous != nil {
		if previous.slot.awaitToken() {
			return previous, nil
		}
		p.RelocationCount.Add(1)
	}
	s := p.takeFreeSlot()
	if s == nil {
		runtime, err := p.newRuntime()
		if err != nil {
			return previous, err
		}
		s = &slot[R]{runtime: runtime, token: make(chan struct{}, 1), leaseCount: 1}
		p.mutex.Lock()
		p.slots = append(p.slots, s)
		p.mutex.Unlock()
	}
	if previous != nil {
		previous.End()
	}
	return &Lease[R]{p, s}, nil
}

func (s *slot[R]) tryToken() bool {
	select {
	case _, isOpen := <-s.token:
		return isOpen
	default:
		return false
	}
}

func (s *slot[R]) awaitToken() bool {
	if s.tryToken() {
		return true
	}
	for deadline := time.Now().Add(maxComputeWait); s.runtime.GetWaitDuration() < minSuspension && time.Now().Before(deadline); {
		select {
		case _, isOpen := <-s.token:
			return isOpen
		case <-time.After(minSuspension):
		}
	}
	return s.tryToken()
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
func (l *Lease[R]) Release() { l.pool.releaseSlot(l.slot) }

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
	if isClosed = s.runtime.HasFailed() || s.leaseCount == 0 && index >= sharedCount; isClosed {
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

// End must be called once, unless [Pool.Acquire] has replaced the lease.
func (l *Lease[R]) End() { l.requestCleanup(func() { l.slot.leaseCount-- }) }

func (l *Lease[R]) requestCleanup(change func()) {
	l.pool.mutex.Lock()
	change()
	l.slot.needsCleanup.Store(true)
	l.pool.mutex.Unlock()
	if l.slot.tryToken() {
		l.Release()
	}
}

// CountRuntimes includes those that are held.
func (p *Pool[R]) CountRuntimes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.slots)
}
