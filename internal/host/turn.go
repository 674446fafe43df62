package host

import (
	"context"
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
}

// queueEvent adds an event of s, or of the room itself if s is nil. The caller then calls runTurns.
func (r *room) queueEvent(s *stream, event app.Event) {
	now := r.host.loop.Now()
	// A stream that always has an uncommitted event can be replaying long after any handoff deadline.
	isReplayed := s != nil && s.progress.IsReplaying() && now.Sub(s.attachTime) < protocol.HandoffDeadline && len(r.streams) > 1
	r.ensureActivity().queue.addEvent(queuedEvent{Event: event, stream: s, arrivalTime: now}, isReplayed)
}

func (r *room) startBatch() {
	h, a := r.host, r.activity
	if a.instance == nil {
		a.instance = r.newInstance(r.header.Epoch, r.header.CommitSeq == 0 && !a.pipeline.HasPendingWrites())
	}
	a.lastUsed, a.executor = h.loop.Now(), h.executors.TakeExecutor(r, a.instance)
	now, isStorageFull := h.loop.WallTime(), h.store.IsStorageFull(r.id)
	acceptsMigrations := h.store.AcceptsMigrations(r.id)
	history := r.getHistory()
	for _, queued := range a.queue.selectBatch(a.instance.GetBatchLimit()) {
		queued.Time, queued.Instant, queued.IsStorageFull = now, a.lastUsed, isStorageFull
		queued.AcceptsMigrations = acceptsMigrations
		queued.InterruptedMigrations, queued.TurnTimeout = a.interruptedMigrations, h.config.TurnTimeout
		queued.Format = h.storedFormat
		queued.History = history
		a.executor.AddEvent(queued.Event)
	}
	a.executor.Start(executor.BatchOptions{
		EndsAtLargeReply: a.canWaitForReply(),
		IsBacklogged:     a.queue.hasBacklog(a.instance.GetBatchLimit(), a.lastUsed),
	})
}

// FinishBatch implements [executor.Owner].
func (r *room) FinishBatch(duration time.Duration) {
	a := r.activity
	a.executor = nil
	r.releaseLoadBudget()
	r.recordWakeBatch(duration)
	r.recordTurnTime(duration)
	a.queue.excludeStreamEndFromCredit(a.lastUsed, r.host.loop.Now())
	a.queue.recordCloseShare(duration)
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
	if effects.Failure != "" {
		h.recordError(r.id, effects.Failure)
		h.turnMeter.AddFailures(r.id, effects.FailureCount)
		h.metrics.failedTurns.Add(float64(effects.FailureCount))
	}
	events := a.queue.events[:eventCount]
	if eventCount == 1 && events[0].Kind.IsConstruction() && len(effects.Writes)+len(effects.Outputs) == 0 {
		a.queue.removeEvents(1)
		return
	}
	if effects.Repeat {
		event := &a.queue.events[eventCount]
		event.PrepareRepetition(effects)
		a.interruptedMigrations = a.interruptedMigrations.MergePlan(effects.Migrations)
		if !event.isRepeated {
			event.isRepeated = true
			event.repetitionStartTime = a.lastUsed
		}
	}
	r.addCreditSample(eventCount, effects.Repeat)
	for index := range events {
		event := &events[index]
		if event.Kind == app.EventTaskResult {
			a.taskCount--
		}
		if s := event.stream; s != nil {
			s.recordTurn(&event.Event)
		}
	}
	urgency := r.decideCommitUrgency(effects, events)
	for index := range events {
		if s := events[index].stream; s != nil {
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
	a.queue.removeEvents(eventCount)
	r.applyPresence(effects)
	// A task needs its instance from the turn that starts it until the turn that takes its result.
	a.taskCount += len(effects.Tasks)
	for _, task := range effects.Tasks {
		r.requestCommit()
		a.pipeline.AddCallback(func() { r.startTask(task) })
	}
	if effects.AlarmChanged {
		a.pipeline.EditMetadata(&r.header).AlarmTime = effects.AlarmTime
		r.scheduleAlarm()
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
func isCloseBatch(events []queuedEvent, outputs []protocol.Output) bool {
	for index := range events {
		event := &events[index]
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

// FailTurn implements [executor.Owner]. The turns before that of queue[index]
// had no effect yet, so they run again, on a new instance.
func (r *room) FailTurn(index int, cause error) {
	h, a := r.host, r.activity
	if errors.Is(cause, app.ErrGoexit) {
		h.logger.Error("a turn ended its goroutine; discarding its instance", "room", r.id, "error", cause)
	} else {
		h.logger.Error("a turn timed out; abandoning its goroutine", "room", r.id, "turn_timeout", h.config.TurnTimeout)
		h.metrics.turnTimeouts.Inc()
	}
	a.queue.events[index].Failure = cause
	a.executor = nil
	r.discardInstance()
	r.runTurns()
}

func (r *room) startTask(task app.Task) {
	a := r.activity
	if a.taskContext == nil {
		a.taskContext, a.cancelTasks = context.WithCancel(context.Background())
	}
	ctx := a.taskContext
	var result any
	r.host.loop.Go(func() { result = task(ctx) }, func() {
		if r.phase == phaseServing {
			r.queueEvent(nil, app.Event{Kind: app.EventTaskResult, TaskResult: result})
			r.runTurns()
		}
	})
}
