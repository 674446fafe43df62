package executor

import (
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/scheduler"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// maxIdleCount bounds the executors, and the coroutines, that are kept for reuse.
const maxIdleCount = 1024

// Config configures a [Pool]. Its functions run on the loop.
type Config struct {
	// TurnTimeout is how long a turn may compute or block. See turnClock.
	TurnTimeout time.Duration
	// IsIsolated reports whether a room's turns run in another process.
	IsIsolated func(protocol.RoomID) bool
	// OnTimeout reports a turn that has timed out, even if its batch was canceled.
	OnTimeout func(app.Fault)
}

// Pool reuses executors and enforces the turn timeout.
type Pool struct {
	loop           env.Loop
	config         Config
	all            slicesx.OrderedSet[*Executor]
	idle           []*Executor
	coroutines     coroutinePool
	abandonedCount int
	statistics     Statistics
	isClosed       bool
	// lastCheckTime is when CheckTimeouts last ran, and lastBusyTime the loop's busy time then.
	lastCheckTime env.Instant
	lastBusyTime  time.Duration
}

// Statistics covers the jobs that finished in an interval.
type Statistics struct {
	// ComputeTime is their total duration.
	ComputeTime   time.Duration
	cheapWait     time.Duration
	cheapJobCount int
}

// GetMeanWait returns the mean time that a room with cheap turns waited for a worker.
func (s Statistics) GetMeanWait() time.Duration {
	return s.cheapWait / time.Duration(max(s.cheapJobCount, 1))
}

// NewPool returns a pool for the workers of loop.
func NewPool(loop env.Loop, config Config) *Pool { return &Pool{loop: loop, config: config} }

// TakeExecutor returns an executor for a batch of instance.
func (p *Pool) TakeExecutor(owner Owner, instance *Instance) (e *Executor) {
	if count := len(p.idle); count > 0 {
		e, p.idle = p.idle[count-1], p.idle[:count-1]
	} else {
		e = &Executor{pool: p}
		e.job.Work, e.job.Done = e.resumeCoroutine, e.finishComputing
		p.all.Add(e)
	}
	e.owner, e.instance, instance.executor = owner, instance, e
	return e
}

// CountBatches returns the number of batches that are queued, computing or loading.
func (p *Pool) CountBatches() int { return len(p.all.Items) - len(p.idle) }

// CountAbandonedTurns returns the number of turns that timed out and are still running.
func (p *Pool) CountAbandonedTurns() int { return p.abandonedCount }

// TakeStatistics ends an interval.
func (p *Pool) TakeStatistics() (statistics Statistics) {
	statistics, p.statistics = p.statistics, Statistics{}
	return statistics
}

func (p *Pool) recordJob(job *scheduler.Job) {
	p.statistics.ComputeTime += job.Duration
	if job.Lane == scheduler.LaneCheap {
		p.statistics.cheapWait += job.Wait
		p.statistics.cheapJobCount++
	}
}

func (p *Pool) returnExecutor(e *Executor) {
	if e.isAbandoned {
		p.abandonedCount--
	}
	if len(p.idle) == maxIdleCount {
		p.all.Remove(e)
		return
	}
	e.resetEffects()
	e.batch = batch{events: slicesx.Truncate(e.events), effects: e.effects, turnDurations: e.turnDurations}
	e.owner, e.isAbandoned = nil, false
	p.idle = append(p.idle, e)
}

// CheckTimeouts must be called once per interval. It abandons the turns that exceed the turn timeout.
func (p *Pool) CheckTimeouts(interval time.Duration) {
	loopLoad := p.measureLoopLoad()
	for _, e := range p.all.Items {
		turn := e.currentTurn.Load()
		if !e.isComputing || turn == 0 {
			continue
		}
		if e.isAbandoned {
			p.loop.AbandonJob(&e.job) // A turn that timed out in a load has a new job, and may have recovered from its cancellation.
			continue
		}
		e.Interrupt() // a batch of slow turns must not hold back their output
		switch isNew := e.observeTurn(turn); {
		case isNew:
		case e.clock.needsInspection() && e.instance.isTurnBlocked(e.clock.observedTime):
			e.clock.addBlockedInterval(interval, e.instance.sampleCPU())
		default:
			e.clock.addInterval(interval, e.instance.sampleCPU(), loopLoad)
		}
		switch {
		case e.clock.chargedTime >= p.config.TurnTimeout:
			p.abandonTurn(e, int(turn)-1)
		case e.clock.observedTime >= p.config.TurnTimeout:
			p.loop.AbandonJob(&e.job) // The turn may be healthy and continues, but other rooms have waited long enough for its worker.
		}
	}
}

// measureLoopLoad returns the fraction of the time since its previous call that the loop spent in callbacks.
func (p *Pool) measureLoopLoad() float64 {
	now, busyTime := p.loop.Now(), p.loop.GetBusyTime()
	load := float64(busyTime-p.lastBusyTime) / float64(max(now.Sub(p.lastCheckTime), 1))
	p.lastCheckTime, p.lastBusyTime = now, busyTime
	return min(load, 1)
}

func (p *Pool) abandonTurn(e *Executor, index int) {
	e.isAbandoned = true
	p.abandonedCount++
	p.loop.AbandonJob(&e.job)
	cause := fmt.Errorf("the handler exceeded the turn timeout of %v", p.config.TurnTimeout)
	p.config.OnTimeout(app.Fault{Room: e.instance.RoomID, Cause: cause.Error()})
	if owner := e.owner; owner != nil {
		cause = app.NewInterruptionError(cause, e.listMigrationNeeds())
		e.Cancel()
		if e.isRepeating.Load() {
			cause = nil // It would fail the event's first turn. The room is now isolated, so each turn gets its own batch.
		}
		owner.FailTurn(index-e.collectedCount, cause)
	}
}

// Close ends every coroutine that is not running. The others end when they return.
func (p *Pool) Close() {
	p.isClosed = true
	p.coroutines.stopSuspended()
}
