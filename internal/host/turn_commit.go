package host

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/pipeline"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

const (
	// lazyCommitDelay is how long a session waits for the acknowledgment of a frame that only set presence.
	lazyCommitDelay = 500 * time.Millisecond
	// lazyCommitPeriod is the time between the instants at which a shard gets lazy commits.
	lazyCommitPeriod = lazyCommitDelay / 4
)

// commitQueue lists the rooms to commit at the end of the loop's iteration, so
// that all the batches which a room runs in one iteration share a commit.
type commitQueue struct {
	rooms         deque.Deque[*room]
	flushCallback func()
}

// getMetadata returns the metadata as of the last turn.
func (r *room) getMetadata() *protocol.RoomMetadata {
	if r.activity == nil {
		return &r.header.Metadata
	}
	return r.activity.pipeline.GetMetadata(&r.header)
}

// decideCommitUrgency says when the turns of events, which had effects, must commit. Their streams must have recorded them.
//
// For example, a frame that only moves a cursor needs no commit, because its gateway retains it and resends it after a crash.
// If that frame belongs to a session, its count is a lazy write, and the client's acknowledgment can wait for lazyCommitDelay.
func (r *room) decideCommitUrgency(effects *app.Effects, events []*queuedEvent) pipeline.Urgency {
	switch {
	case len(effects.Writes) != effects.LazyWriteCount, len(effects.Outputs) > 0, len(effects.Tasks) > 0, effects.AlarmChanged:
		return pipeline.Urgent
	case !r.canGatewaysRetain(events):
		return pipeline.Urgent
	case effects.LazyWriteCount == 0:
		return pipeline.NotRequested
	case len(effects.Presence) < len(events): // A session may be waiting for a frame that is not presence.
		return pipeline.Urgent
	default:
		return pipeline.Lazy
	}
}

// canGatewaysRetain reports whether the gateways of events can keep them until a later commit.
func (r *room) canGatewaysRetain(events []*queuedEvent) bool {
	for _, event := range events {
		if event.Source == nil {
			continue
		}
		// A gateway that lacks a close would acknowledge a session's discarded frame.
		if r.outbox.HasUncommittedClose() || !event.Source.progress.CanPostponeCommit(&event.Event) {
			return false
		}
	}
	return true
}

func (r *room) requestCommit() {
	if !r.ensureActivity().pipeline.RaiseUrgency(pipeline.Urgent) {
		return
	}
	queue := &r.host.commits
	queue.rooms.PushBack(r)
	if queue.rooms.Len() == 1 {
		r.host.loop.Defer(queue.flushCallback)
	}
}

func (r *room) requestLazyCommit() {
	a := r.activity
	if !a.pipeline.RaiseUrgency(pipeline.Lazy) {
		return
	}
	if a.lazyTimer != nil {
		a.lazyTimer.Reset(r.getLazyCommitDelay())
		return
	}
	a.lazyTimer = r.host.loop.AfterFunc(r.getLazyCommitDelay(), func() {
		if a.pipeline.GetUrgency() == pipeline.Lazy {
			r.requestCommit()
		}
	})
}

// getLazyCommitDelay shortens lazyCommitDelay to end at an instant that all hosts
// choose for the room's shard, so that their commits share log entries. Shards have
// different phases. An offset between clocks only makes the entries smaller.
func (r *room) getLazyCommitDelay() time.Duration {
	shardCount := max(r.host.agent.View().DataShardCount(), 1)
	phase := lazyCommitPeriod * time.Duration(r.id.Shard(shardCount)) / time.Duration(shardCount)
	now := r.host.loop.WallTime().Add(phase)
	return lazyCommitDelay - now.Sub(now.Truncate(lazyCommitPeriod))
}

func (h *Host) flushCommits() {
	for h.commits.rooms.Len() > 0 {
		h.commits.rooms.PopFront().advancePipeline()
	}
}

// advancePipeline submits the pending commit or the waiting load, if it is their turn.
func (r *room) advancePipeline() {
	a := r.activity
	if a == nil || r.phase != phaseServing {
		return
	}
	if a.pipeline.ShouldSubmit() {
		r.submitCommit()
	}
	if a.loads.HasWaitingLoad() && a.pipeline.GetInFlightCount() == 0 {
		r.submitLoad(a.loads.TakeWaitingLoad())
	}
}

func (r *room) submitCommit() {
	c := takeSubmittedCommit(r)
	command := protocol.Command{Operation: protocol.OpCommit, Batch: r.buildBatch(c)}
	c.submitTime = r.host.loop.Now()
	r.header.ApplyBatch(&command.Batch)
	r.submitRequest(&c.request, &command, c.resultCallback)
	if safeguard.IsRemoved(safeguard.OutputGate) {
		r.releaseCommit(c)
	}
}

func (r *room) handleCommitResult(c *submittedCommit, status protocol.Status) {
	if status == protocol.StatusDiskFull && r.phase == phaseServing {
		r.restartActivation() // the gateways resend the events, which then run with IsStorageFull
		return
	}
	if status != protocol.StatusOK {
		// The room's own transfer can fence a resent commit. Its result then decides.
		if r.phase == phaseServing {
			r.dropFenced()
		}
		return
	}
	h, a := r.host, c.activity
	a.lockstep.lastCommitTime = h.loop.Now()
	latency := a.lockstep.lastCommitTime.Sub(c.submitTime)
	h.metrics.commitSeconds.Observe(latency.Seconds())
	h.mover.reverts.recordCommit(latency)
	a.pipeline.FinishCommit(c.Commit)
	if !safeguard.IsRemoved(safeguard.OutputGate) {
		r.releaseCommit(c)
	}
	r.advancePipeline()
	r.runTurns()
}

// buildBatch moves the pending commit to c, and its outputs to the outbox.
func (r *room) buildBatch(c *submittedCommit) protocol.Batch {
	h, a, box := r.host, r.activity, &r.outbox
	r.logUnacknowledgedPresence()
	trimSeq := box.TakeTrimSeq()
	var replacements []protocol.Output
	var unicasts protocol.UnicastRange
	if r.hasSuspendedSockets() || slices.ContainsFunc(r.streams, (*stream).needsOutput) {
		if box.GetSize() >= pipeline.MaxUncommittedBytes { // bounds the replies that a later commit must log
			box.RequireReplies(a.pipeline.GetLastOutputSeq(&r.header))
		}
		replacements = a.pipeline.CollectReplacements(&r.header, box.TakeRequiredReplies(r.streams.hasAcknowledgedReply))
		unicasts = r.extendUnicasts()
		trimSeq = r.commitSpill(trimSeq)
	} else {
		// The stored outbox becomes empty, so the room's release needs no further commit.
		trimSeq = r.header.OutputSeq
		a.presence.ForgetOpens()
		a.pipeline.DiscardPendingOutputs()
		box.RecordEmptyStore(trimSeq)
		r.disableReplay()
		r.deleteSpill()
	}
	batch, commit := a.pipeline.StartCommit()
	a.pipeline.SetWriteBuffer(c.writes)
	batch.TrimSeq = trimSeq
	batch.Streams = append(c.states, batch.Streams...)
	for _, s := range r.streams {
		batch.Streams = s.progress.AppendChangedState(batch.Streams)
	}
	c.Commit, c.writes, c.states = commit, batch.Writes, batch.Streams
	if len(commit.Outputs) > 0 {
		segment, size := box.AppendOutputs(commit.Outputs, replacements, &c.encoder, h.loop.Now())
		batch.Outbox = segment
		h.outboxBytes += size
		r.appendToTail(commit.Outputs, segment.Data, unicasts)
		h.metrics.loggedOutputBytes.Add(float64(len(segment.Data)))
	}
	return batch
}

// releaseCommit opens the output gate for an acknowledged commit.
func (r *room) releaseCommit(commit *submittedCommit) {
	r.outbox.CommitOutputs(commit.Outputs)
	r.activity.presence.RecordCommit(commit.Outputs)
	r.host.outboxBytes += r.outbox.ReplaceOutputs(commit.Replacements)
	for _, state := range commit.states {
		r.applyCommittedState(state)
	}
	for _, s := range r.streams {
		s.flushOutputs()
	}
	r.trimOutbox()
	for _, callback := range commit.Callbacks {
		if r.phase == phaseServing {
			callback()
		}
	}
}

// hasUnsubmittedChanges reports whether the room's memory has changes that no commit carries yet.
func (r *room) hasUnsubmittedChanges() bool {
	if a := r.activity; a != nil && a.pipeline.GetUrgency() != pipeline.NotRequested {
		return true
	}
	return slices.ContainsFunc(r.streams, func(s *stream) bool { return s.progress.IsDirty() })
}
