// Package executor runs a room's turns in batches, on the workers of a loop.
//
// A batch runs on a coroutine, so that a turn can wait for a load in the middle of application
// code without holding a worker. It is the only state of a host that is used off the loop.
package executor

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/scheduler"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// maxBatchBytes ends a batch once its effects reach this size.
const maxBatchBytes = 256 << 10

// maxBatchBlobBytes does the same for its blobs, which the host can count against its limit only after the batch.
const maxBatchBlobBytes = 16 << 20

// maxBatchElapsedTime ends a batch whose turns take longer than the earlier ones predicted, so that other senders get theirs.
const maxBatchElapsedTime = 25 * time.Millisecond

var errCanceled = errors.New("the host no longer owns the room")

// Owner receives the results of a batch, on the loop.
type Owner interface {
	// ApplyEffects takes the effects of the turns that consumed the next eventCount events.
	ApplyEffects(effects *app.Effects, eventCount int)
	// RequestLoad says that the batch is suspended until [Executor.ResumeLoad].
	RequestLoad(keys protocol.KeyRange)
	// FinishBatch ends a batch that computed for duration. Some events may not have been consumed.
	FinishBatch(duration time.Duration)
	// FailTurn ends a batch whose turn has timed out, or failed with [app.ErrGoexit]. index counts from the first event that was not consumed.
	// cause is the [app.Event.Failure] of that event's next turn, and nil if it must run again without one.
	FailTurn(index int, cause error)
}

// Executor runs one batch. Its methods must be called on the loop.
type Executor struct {
	pool *Pool

	// Used only on the loop.
	owner         Owner // nil once the batch is canceled
	job           scheduler.Job
	isComputing   bool
	isAbandoned   bool
	observedTurn  int32
	clock         turnClock // of observedTurn
	loadStartTime env.Instant

	// Used by a worker while isComputing is set, and by the loop otherwise.
	batch
	coroutine *coroutine // nil unless the batch has started and not ended

	// Used by both at any time.
	currentTurn   atomic.Int32 // 1 + the index in events of the running turn, or zero
	lastTurnIndex atomic.Int32 // in events, of the turn that began last, also while it waits for a load
	isInterrupted atomic.Bool
	// isClaimed is set by whichever comes first: the batch's first worker, or Withdraw.
	isClaimed   atomic.Bool
	isRepeating atomic.Bool // the running turn's event has had another in this batch
	// migrationNeeds has those of the running turn, or is nil. Its elements never change.
	migrationNeeds atomic.Pointer[[]app.MigrationNeed]
}

// batch is the input and output of an executor.
type batch struct {
	instance *Instance
	events   []app.Event
	duration time.Duration
	// waitEstimate is from the effects that were reset last.
	waitEstimate waitEstimate
	// constructionDuration is the part of duration that constructors took, without a running one since constructionStartTime.
	constructionDuration  time.Duration
	constructionStartTime env.Instant
	isConstructing        bool
	// An event is repeated only while turnCount is below repeatLimit.
	turnCount, repeatLimit int
	endsAtLargeReply       bool
	expectedTurnDuration   time.Duration
	// The owner has collected the effects of events[:collectedCount], and effects
	// holds those of the rest of events[:consumedCount].
	collectedCount, consumedCount int
	effects                       app.Effects
	hasEffects                    bool
	// size covers the first measuredWrites writes and measuredOutputs outputs of effects.
	size, measuredWrites, measuredOutputs int
	blobBytes                             uint64 // of those outputs
	// turnDurations has the time that each event in effects took, without its waits for loads.
	turnDurations []time.Duration
	// turnStartTime is on the job clock, and elapsedTime is the sum of all turnDurations so far.
	turnStartTime, elapsedTime time.Duration

	isLoading bool
	loadRange protocol.KeyRange
	page      protocol.Page
	loadError error
	// blockingWork is what a turn has yielded for, until the loop has started it.
	blockingWork func()
	// exitError is set if the turn of events[consumedCount] called [runtime.Goexit], which leaves instance unusable.
	exitError error
}

// AddEvent must precede [Executor.Start].
func (e *Executor) AddEvent(event app.Event) {
	event.MeasuresWait = e.instance.waitMeter.needsMeasurement()
	e.events = append(e.events, event)
}

// BatchOptions says how a batch is scheduled.
type BatchOptions struct {
	// EndsAtLargeReply ends the batch after a query whose reply is large.
	EndsAtLargeReply bool
	// IsBacklogged is [scheduler.Job.IsBacklogged].
	IsBacklogged bool
	// ExpectedTurnDuration selects the costly lane if it is long, even if the room's last turns were cheap.
	ExpectedTurnDuration time.Duration
}

// Start queues the batch for a worker.
func (e *Executor) Start(options BatchOptions) {
	e.endsAtLargeReply = options.EndsAtLargeReply
	e.expectedTurnDuration = options.ExpectedTurnDuration
	e.job.IsBacklogged = options.IsBacklogged
	e.lastTurnIndex.Store(0)
	e.isInterrupted.Store(false)
	e.isClaimed.Store(false)
	e.isRepeating.Store(false)
	if !e.pool.config.IsIsolated(e.instance.RoomID) {
		e.repeatLimit = e.instance.GetBatchLimit()
	}
	e.job.IsResumed = false
	e.observedTurn = 0
	e.submitJob()
}

// IsLoading reports whether the batch waits for [Executor.ResumeLoad].
func (e *Executor) IsLoading() bool { return !e.isComputing && e.isLoading }

// ResumeLoad continues the suspended turn, or fails it if it has timed out.
func (e *Executor) ResumeLoad(page protocol.Page) {
	// CheckTimeouts rarely finds a turn computing that spends most of its time in loads.
	e.observeTurn(int32(e.consumedCount) + 1)
	if isReload := e.clock.addLoad(e.loadRange, page, e.pool.loop.Now().Sub(e.loadStartTime)); isReload {
		e.Interrupt() // The further turns of a repeated event would share this clock.
		if e.clock.chargedTime >= e.pool.config.TurnTimeout {
			e.pool.abandonTurn(e, e.consumedCount)
			return
		}
	}
	e.resumeTurn(page)
}

// observeTurn starts a new clock unless turn, a value of currentTurn, already has one.
func (e *Executor) observeTurn(turn int32) (isNew bool) {
	if isNew = turn != e.observedTurn; isNew {
		e.observedTurn, e.clock = turn, turnClock{}
	}
	return isNew
}

func (e *Executor) resumeTurn(page protocol.Page) {
	e.isLoading, e.page, e.job.IsResumed = false, page, true
	e.submitJob()
}

// GetPosition returns the number of the batch's events whose effects the owner has not collected, and the index
// among them of the running turn. runningIndex is only a hint, because a worker advances it.
func (e *Executor) GetPosition() (eventCount, runningIndex int) {
	return len(e.events) - e.collectedCount, max(int(e.lastTurnIndex.Load())-e.collectedCount, 0)
}

// GetTurnDurations returns the time that each event of the current [Owner.ApplyEffects] call took. It has one
// further element if the next event has had a turn, and needs another. It must be called only during that call.
func (e *Executor) GetTurnDurations() []time.Duration { return e.turnDurations }

// Interrupt ends the batch after the running turn.
func (e *Executor) Interrupt() { e.isInterrupted.Store(true) }

// Withdraw discards the batch if no worker has started it. Its owner then gets no further calls, and its instance stays usable.
func (e *Executor) Withdraw() (isWithdrawn bool) {
	if isWithdrawn = e.isClaimed.CompareAndSwap(false, true); isWithdrawn {
		e.owner = nil
	}
	return isWithdrawn
}

// Cancel discards the batch, whose owner gets no further calls. A suspended turn unwinds with an error.
func (e *Executor) Cancel() {
	e.owner = nil
	e.Interrupt()
	if !e.isComputing {
		e.loadError = errCanceled
		e.resumeTurn(protocol.Page{})
	}
}

// mayConstruct reports whether the batch probably runs a constructor.
func (b *batch) mayConstruct() bool { return !b.instance.hasRun || b.events[0].Kind.IsConstruction() }

func (e *Executor) submitJob() {
	e.isComputing = true
	switch {
	case e.pool.config.IsIsolated(e.instance.RoomID):
		e.job.Lane = scheduler.LaneWaiting
	case e.mayConstruct() || max(e.instance.turnDuration, e.expectedTurnDuration, e.duration) > maxCheapDuration:
		e.job.Lane = scheduler.LaneCostly
	default:
		e.job.Lane = scheduler.LaneCheap
	}
	e.job.IsBrief = e.job.Lane == scheduler.LaneCheap && e.instance.HasBriefTurns()
	e.job.NeedsOwnCPU = e.job.Lane == scheduler.LaneCostly && !e.instance.HasBriefTurns() && e.instance.GetBatchLimit() == 1
	e.job.VirtualTime = e.instance.virtualTime
	e.pool.loop.Compute(&e.job)
}

// resumeCoroutine runs on a worker, until the batch ends or needs a load.
func (e *Executor) resumeCoroutine() {
	if e.coroutine == nil {
		if !e.isClaimed.CompareAndSwap(false, true) {
			return
		}
		e.coroutine = e.pool.coroutines.takeCoroutine(e)
	}
	switch e.coroutine.resumeBatch(); {
	case e.isLoading, e.blockingWork != nil:
		return
	case e.exitError != nil:
		e.pool.coroutines.stopIfSuspended(e.coroutine)
	default:
		e.pool.coroutines.returnCoroutine(e.coroutine)
	}
	e.coroutine = nil
}

func (e *Executor) runBatch() {
	defer e.currentTurn.Store(0)
	e.turnStartTime = e.pool.loop.ReadJobClock()
	for e.consumedCount < len(e.events) {
		event := &e.events[e.consumedCount]
		if e.migrationNeeds.Load() != nil {
			e.migrationNeeds.Store(nil)
		}
		e.currentTurn.Store(int32(e.consumedCount) + 1)
		e.lastTurnIndex.Store(int32(e.consumedCount))
		err := e.instance.RunTurn(event, &e.effects)
		releaseThread()
		if err != nil {
			return // only a canceled batch has errors
		}
		e.recordTurnDuration()
		e.hasEffects, event.Failure = true, nil
		e.turnCount++
		e.isRepeating.Store(e.effects.Repeat)
		if !e.effects.Repeat {
			e.consumedCount++
		} else if e.turnCount >= e.repeatLimit || e.effects.Migrations != nil {
			return // the event stays at the head of the queue
		}
		turnOutputs := e.effects.Outputs[e.measuredOutputs:]
		e.size += app.MeasureWrites(e.effects.Writes[e.measuredWrites:]) + app.MeasureOutputs(turnOutputs)
		e.measuredWrites, e.measuredOutputs = len(e.effects.Writes), len(e.effects.Outputs)
		for index := range turnOutputs {
			if blob := turnOutputs[index].Blob; blob != nil {
				e.blobBytes += blob.Size
			}
		}
		isFull := e.size >= maxBatchBytes || e.blobBytes >= maxBatchBlobBytes || e.elapsedTime >= maxBatchElapsedTime
		if isFull || e.isInterrupted.Load() || e.endsAtLargeReply && protocol.FindLastLargeReply(turnOutputs) != nil {
			return
		}
	}
}

// recordTurnDuration runs on the coroutine, after a turn of events[consumedCount].
func (e *Executor) recordTurnDuration() {
	now, index := e.pool.loop.ReadJobClock(), e.consumedCount-e.collectedCount
	if index == len(e.turnDurations) {
		e.turnDurations = append(e.turnDurations, 0)
	}
	e.turnDurations[index] += now - e.turnStartTime
	e.elapsedTime += now - e.turnStartTime
	e.turnStartTime = now
}

// loadPage implements [app.RoomConfig.Load]. It runs on the coroutine.
func (e *Executor) loadPage(keys protocol.KeyRange) (protocol.Page, error) {
	if e.loadError == nil {
		e.isLoading, e.loadRange = true, keys
		if !e.suspendTurn() {
			e.page, e.loadError = protocol.Page{}, errCanceled
		}
	}
	return e.page, e.loadError
}

// suspendDuring implements [app.RoomConfig.Suspend]. It runs on the coroutine.
func (e *Executor) suspendDuring(work func()) {
	if e.loadError == nil {
		if e.blockingWork = work; !e.suspendTurn() {
			e.loadError = errCanceled
		}
	}
}

// startBlockingWork leaves isComputing set, so the owner sees a batch that waits for a worker.
func (e *Executor) startBlockingWork() {
	work := e.blockingWork
	e.blockingWork, e.isComputing = nil, true
	if e.owner != nil {
		e.deliverEffects()
	}
	e.pool.loop.Go(work, func() {
		if !e.pool.isClosed {
			e.resumeTurn(protocol.Page{})
		}
	})
}

// suspendTurn runs on the coroutine, and reports false if that was stopped.
func (e *Executor) suspendTurn() (isResumed bool) {
	// The turn timeout must not count the wait for a worker after the page has arrived.
	defer e.currentTurn.Store(e.currentTurn.Swap(0))
	if e.isConstructing { // duration omits the wait too
		e.setConstructing(false)
		defer e.setConstructing(true)
	}
	turnTime := e.pool.loop.ReadJobClock() - e.turnStartTime
	isResumed = e.coroutine.suspendTurn()
	e.turnStartTime = e.pool.loop.ReadJobClock() - turnTime
	return isResumed
}

// addMigrationNeed implements [app.RoomConfig.OnMigrationNeed]. It runs on the coroutine.
func (e *Executor) addMigrationNeed(need app.MigrationNeed) {
	e.migrationNeeds.Store(new(append(e.listMigrationNeeds(), need)))
}

func (e *Executor) listMigrationNeeds() []app.MigrationNeed {
	if needs := e.migrationNeeds.Load(); needs != nil {
		return *needs
	}
	return nil
}

// setConstructing implements [app.RoomConfig.OnConstruction]. It runs on the coroutine.
func (e *Executor) setConstructing(isConstructing bool) {
	now := e.pool.loop.Now()
	if e.isConstructing {
		e.constructionDuration += now.Sub(e.constructionStartTime)
	}
	e.isConstructing, e.constructionStartTime = isConstructing, now
}

// recordDuration gives the instance the cost of the turns of a finished batch.
func (e *Executor) recordDuration() {
	instance, turnCount := e.instance, time.Duration(max(e.turnCount, 1))
	instance.waitMeter.recordBatch(e.duration, e.waitEstimate, int(turnCount))
	if !e.mayConstruct() {
		instance.previousTurnDuration = instance.turnDuration
		instance.turnDuration = e.duration / turnCount
	}
	hasRemoteConstruction := !instance.hasRun && e.job.Lane == scheduler.LaneWaiting
	instance.isLastBatchTimed = !e.events[0].Kind.IsConstruction() && !e.events[0].IsConversion() && !hasRemoteConstruction
	instance.handlerDuration = max(e.duration-e.constructionDuration, 0) / turnCount
}

// finishComputing runs on the loop after resumeCoroutine.
func (e *Executor) finishComputing() {
	e.isComputing = false
	e.duration += e.job.Duration
	e.pool.recordJob(&e.job)
	switch owner := e.owner; {
	case e.pool.isClosed:
		e.pool.coroutines.stopSuspended()
	case e.blockingWork != nil:
		e.startBlockingWork()
	case owner == nil && e.isLoading:
		e.Cancel()
	case owner == nil:
		e.pool.returnExecutor(e)
	case e.isLoading:
		e.deliverEffects()
		e.loadStartTime = e.pool.loop.Now()
		owner.RequestLoad(e.loadRange)
	case e.exitError != nil:
		e.deliverEffects()
		cause := app.NewInterruptionError(e.exitError, e.listMigrationNeeds())
		e.pool.returnExecutor(e)
		owner.FailTurn(0, cause)
	default:
		e.deliverEffects()
		duration := e.duration
		e.recordDuration()
		e.instance.hasRun = true
		// The jobs before a load are charged only now, or else new batches would overtake this one after each load.
		e.instance.virtualTime = e.job.VirtualTime + min(duration-e.job.Duration, maxBatchDuration)
		e.pool.returnExecutor(e)
		owner.FinishBatch(duration)
	}
}

func (e *Executor) deliverEffects() {
	if e.hasEffects {
		e.owner.ApplyEffects(&e.effects, e.consumedCount-e.collectedCount)
		e.collectedCount = e.consumedCount
		e.resetEffects()
	}
}

func (b *batch) resetEffects() {
	b.waitEstimate = waitEstimate{b.effects.WaitShare, b.effects.IsWaitSampled}
	b.effects = app.Effects{
		Writes: slicesx.Truncate(b.effects.Writes), Outputs: slicesx.Truncate(b.effects.Outputs), Presence: slicesx.Truncate(b.effects.Presence),
	}
	if b.size > maxBatchBytes {
		b.effects = app.Effects{} // an idle executor does not keep large buffers
	}
	b.hasEffects, b.size, b.measuredWrites, b.measuredOutputs = false, 0, 0, 0
	b.blobBytes, b.turnDurations = 0, b.turnDurations[:0]
}
