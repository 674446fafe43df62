package host

import (
	"errors"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/blobstore"
	"github.com/mabrook-studio/roomd/internal/host/executor"
	"github.com/mabrook-studio/roomd/internal/host/pipeline"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (r *room) newInstance(epoch protocol.Epoch, isEmpty bool) *executor.Instance {
	return executor.NewInstance(r.host.config.Application, app.RoomConfig{ID: r.id, Epoch: epoch, IsEmpty: isEmpty, Logger: r.host.logger})
}

// updateCacheBytes must be called between batches.
func (r *room) updateCacheBytes() {
	a := r.activity
	size := a.loads.GetPrefetchBytes()
	if a.instance != nil {
		size += a.instance.MemorySize()
	}
	r.host.cacheBytes += size - a.cacheBytes
	a.cacheBytes = size
}

func (r *room) discardInstance() {
	if r.incoming != nil {
		r.incoming.isCacheInvalid = true
	}
	if r.activity.instance != nil {
		r.activity.instance.Close()
	}
	r.activity.instance = nil
	r.activity.loads.DiscardPrefetch()
	r.releaseLoadBudget()
	r.finishWake()
	r.updateCacheBytes()
	r.restartTimers()
}

// batchContext holds the fields that all events of a batch share.
type batchContext struct {
	room                                            *room
	time                                            time.Time
	history                                         *protocol.RoomHistory
	isStorageFull, acceptsMigrations, isAboutToMove bool
}

// prepareBatch gives the room an instance, and an executor that reports to owner.
func (r *room) prepareBatch(owner executor.Owner) batchContext {
	h, a := r.host, r.activity
	if a.instance == nil {
		a.instance = r.newInstance(r.header.Epoch, r.header.CommitSeq == 0 && !a.pipeline.HasPendingWrites())
	}
	a.lastUsed, a.executor = h.loop.Now(), h.executors.TakeExecutor(owner, a.instance)
	return batchContext{
		room: r, time: h.loop.WallTime(), history: r.getHistory(), isAboutToMove: r.isAboutToMove(),
		isStorageFull: h.store.IsStorageFull(r.id), acceptsMigrations: h.store.AcceptsMigrations(r.id),
	}
}

func (c batchContext) completeEvent(event app.Event) app.Event {
	h, a := c.room.host, c.room.activity
	event.Time, event.Instant, event.IsStorageFull = c.time, a.lastUsed, c.isStorageFull
	event.AcceptsMigrations = c.acceptsMigrations
	event.InterruptedMigrations, event.TurnTimeout = a.interruptedMigrations, h.config.TurnTimeout
	event.Format, event.HadTimers = h.storedFormat, a.timers.isPending
	event.History, event.IsAboutToMove = c.history, c.isAboutToMove
	event.CanReplay = c.room.canReplay(event.Input.Request)
	return event
}

// interruptBatch ends the running batch, if any, at its next turn boundary.
func (r *room) interruptBatch() {
	if a := r.activity; a != nil && a.executor != nil {
		a.executor.Interrupt()
		// Hung turns of the aborted build can hold every worker, so the queued events are left to the next owner.
		if r.host.hasAbortedBuild() && a.executor.Withdraw() {
			a.executor = nil
		}
	}
}

func (r *room) startBatch() {
	a, batch := r.activity, r.prepareBatch(r)
	for _, event := range a.queue.SelectBatch(a.instance.GetBatchLimit()) {
		a.executor.AddEvent(batch.completeEvent(event.Event))
	}
	a.executor.Start(executor.BatchOptions{
		EndsAtLargeReply:     a.canWaitForReply(),
		IsBacklogged:         a.hasBacklog(),
		ExpectedTurnDuration: a.queue.EstimateFirstTurnDuration(),
	})
}

// FinishBatch implements [executor.Owner].
func (r *room) FinishBatch(duration time.Duration) {
	a := r.activity
	a.executor = nil
	r.releaseLoadBudget()
	r.recordWakeBatch(duration)
	if a.instance != nil {
		if turnTime, isTimed := a.instance.GetLastTurnDuration(); isTimed {
			r.host.turnMeter.AddTurnTime(&a.turnTimes, turnTime)
		}
	}
	if a.construction != nil {
		a.construction.computeTime += duration
	}
	a.work.addWork(r.host.tickCount, int(duration))
	r.updateCacheBytes()
	r.runTurns()
}

// ApplyEffects implements [executor.Owner]. It adds effects to the pending commit.
func (r *room) ApplyEffects(effects *app.Effects, eventCount int) {
	h, a := r.host, r.activity
	r.recordFailures(effects)
	events := a.queue.GetBatch()[:eventCount]
	r.chargeTurns(a.executor.GetTurnDurations())
	r.applyTimerState(effects.Timers, events)
	if eventCount == 1 && events[0].Kind.IsConstruction() && len(effects.Writes)+len(effects.Outputs) == 0 {
		a.queue.RemoveEvents(1, h.loop.Now())
		return
	}
	if effects.Repeat {
		event := a.queue.GetBatch()[eventCount]
		event.PrepareRepetition(effects)
		a.interruptedMigrations = a.interruptedMigrations.MergePlan(effects.Migrations)
		event.IsRepeated = true
	}
	for _, event := range events {
		if event.Kind.IsFromTask() {
			r.finishTaskEvent(event.Kind)
		}
		if s := event.Source; s != nil {
			s.recordTurn(&event.Event)
			if effects.HasUnrecordedFailure && event.Kind == app.EventInput {
				s.revokeStream()
			}
		}
	}
	r.addToCommit(effects, events)
}

func (r *room) recordFailures(effects *app.Effects) {
	if h := r.host; effects.Failure != "" {
		h.recordError(r.id, effects.Failure)
		h.turnMeter.AddFailures(r.id, effects.FailureCount)
		h.metrics.failedTurns.Add(float64(effects.FailureCount))
	}
}

// addToCommit takes effects, and removes the events that their turns have consumed.
func (r *room) addToCommit(effects *app.Effects, events []*queuedEvent) {
	h, a, eventCount := r.host, r.activity, len(events)
	r.chargeOutputs(events, effects.Outputs)
	urgency := r.decideCommitUrgency(effects, events)
	for _, event := range events {
		if s := event.Source; s != nil {
			s.finishTurns(urgency != pipeline.NotRequested)
		}
	}
	a.work.addWork(h.tickCount, estimateWork(effects, eventCount, len(r.streams)))
	h.metrics.turns.Add(float64(eventCount))
	h.turnMeter.AddTurns(eventCount)

	for index := range effects.Outputs {
		if output := &effects.Outputs[index]; output.Blob != nil {
			output.Blob = h.storeBlob(blobstore.Recipient{Room: r.id, Socket: output.Socket}, output.Blob)
		}
	}
	r.applyReplayNeed(effects.ReplayNeed)
	r.insertReplays(effects.Outputs)
	a.loads.InvalidatePrefetch(effects.Writes)
	a.pipeline.AddWrites(&r.header, effects.Writes, effects.RequiredSchema)
	if r.outgoing != nil {
		r.outgoing.cache.RecordWrites(effects.Writes)
	}
	r.recordPresence(effects)
	a.pipeline.AddOutputs(&r.header, effects.Outputs...)
	r.outbox.RecordCloses(effects.Outputs)
	if len(effects.Outputs) > 0 && !isCloseBatch(events, effects.Outputs) {
		r.outbox.RecordAwaitedOutputs(a.pipeline.GetLastOutputSeq(&r.header))
	}
	r.recordQueries(events, effects)
	r.applyMessageEffects(&effects.Messages, events)
	r.continueTagDepartures(events)
	a.queue.RemoveEvents(eventCount, h.loop.Now())
	r.applyPresence(effects)
	// A task needs its instance from the turn that starts it until the turn that takes its result.
	a.taskCount += len(effects.Tasks)
	for _, task := range effects.Tasks {
		r.requestCommit()
		a.pipeline.AddCallback(func() { r.startTask(task) })
	}
	if effects.AlarmChanged {
		r.setAlarmTime(effects.AlarmTime)
	}
	if effects.HasConversionStep {
		r.reportConversionStep()
	}
	switch urgency {
	case pipeline.Urgent:
		r.requestCommit()
	case pipeline.Lazy:
		r.requestLazyCommit()
	}
}

// isCloseBatch reports whether outputs close a socket, and stem only from events that open or close sockets. An open
// closes the earlier socket of its session. Its own answer is never delayed, because that carries its stream's watermark.
func isCloseBatch(events []*queuedEvent, outputs []protocol.Output) bool {
	for _, event := range events {
		isOpenOrClose := event.Kind == app.EventInput && (event.Input.Kind == protocol.EventOpen || event.Input.Kind == protocol.EventClose)
		if !isOpenOrClose && event.Kind != app.EventStreamEnd {
			return false
		}
	}
	return slices.ContainsFunc(outputs, func(output protocol.Output) bool { return output.Kind == protocol.OutputClearPresence })
}

// storeBlob returns the marker of payload.
func (h *Host) storeBlob(recipient blobstore.Recipient, payload *protocol.Blob) *protocol.Blob {
	id, evictedCount := h.blobs.AddBlob(recipient, payload)
	h.metrics.refusedBlobs.Add(float64(evictedCount))
	return &protocol.Blob{Host: h.agent.Incarnation(), Address: h.config.AdvertiseAddress, ID: id, Size: payload.Size}
}

// FailTurn implements [executor.Owner]. The turns before that of the batch's event at index
// had no effect yet, so they run again, on a new instance.
func (r *room) FailTurn(index int, cause error) {
	h, a := r.host, r.activity
	if errors.Is(cause, app.ErrGoexit) {
		h.logger.Error("a turn ended its goroutine; discarding its instance", "room", r.id, "error", cause)
	} else {
		h.logger.Error("a turn timed out; abandoning its goroutine", "room", r.id, "turn_timeout", h.config.TurnTimeout)
		h.metrics.turnTimeouts.Inc()
	}
	event := a.queue.GetBatch()[index]
	event.Failure = cause
	a.queue.ChargeTurn(event, h.loop.Now().Sub(a.lastUsed), h.loop.Now())
	a.executor = nil
	r.discardInstance()
	r.runTurns()
}
