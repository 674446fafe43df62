package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/replay"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// The host decides before a resume's turn whether its tail has the missed frames, and inserts them after the turn, at the rebind.
// The invariant is that a rebind with a cursor is followed by exactly those frames, or by a lost blob, which closes the connection.
//
// Suppose that an earlier turn of the same batch sends the socket a blob. The room has then rebound a socket whose replay is
// incomplete. The client resumes again with the cursor of a connection that no longer has the socket, and gets a new one.

const (
	// tailRetention exceeds the 30 s in which a client notices that its connection is silent.
	tailRetention = 35 * time.Second
	maxTailBytes  = 1 << 20
	// Once the tails of a host hold maxHostTailBytes, none grows beyond minTailBytes, and larger ones shrink.
	maxHostTailBytes = 64 << 20
	minTailBytes     = 2 << 10
)

// replayState is that of a room with [protocol.ReplayState.IsEnabled].
type replayState struct {
	// ReplayState is as of the last turn, except that Unicasts is as of the last submitted commit.
	protocol.ReplayState
	tail replay.Tail
	// hasLimitedSuspensions is set by an early alarm, until the wall clock steps. See hasProlongedSuspension.
	hasLimitedSuspensions bool
}

// restoreReplay follows restoreOutbox.
func (r *room) restoreReplay(segments []protocol.OutboxSegment) {
	stored := r.getHostState().Replay
	if !stored.IsEnabled {
		return
	}
	r.replay = &replayState{ReplayState: stored}
	index := 0
	for outputs := range r.outbox.IterateSegments(0) {
		r.appendToTail(outputs, segments[index].Data, stored.Unicasts)
		index++
	}
}

func (r *room) saveReplayState(state protocol.ReplayState) {
	r.replay.ReplayState = state
	r.editHostState(func(hostState *protocol.HostState) { hostState.Replay = state })
}

// applyReplayNeed takes the [app.Effects.ReplayNeed] of a batch.
func (r *room) applyReplayNeed(need app.ReplayNeed) {
	if need == app.ReplayNeedUnchanged {
		return
	}
	if r.replay == nil {
		r.replay = new(replayState)
	}
	state := r.replay.ReplayState
	state.IsEnabled, state.HasSuspendedSockets = true, need == app.ReplayForSuspendedSockets
	if state != r.replay.ReplayState {
		r.saveReplayState(state)
	}
}

func (r *room) hasSuspendedSockets() bool { return r.replay != nil && r.replay.HasSuspendedSockets }

// disableReplay is for a commit after which the room has no socket.
func (r *room) disableReplay() {
	if r.replay != nil {
		r.saveReplayState(protocol.ReplayState{})
		r.discardReplay()
	}
}

func (r *room) discardReplay() {
	if r.replay != nil {
		r.editTail(func(tail *replay.Tail) { tail.TrimToSize(0) })
		r.replay = nil
	}
}

// extendUnicasts adds the range of the pending outputs to their commit, and returns the previous one.
// An empty range is implied, so a commit that ends with a broadcast stores nothing.
func (r *room) extendUnicasts() (previous protocol.UnicastRange) {
	outputs := r.activity.pipeline.GetPendingOutputs()
	if r.replay == nil || len(outputs) == 0 {
		return previous
	}
	state := r.replay.ReplayState
	previous, state.Unicasts = state.Unicasts, replay.ExtendUnicasts(state.Unicasts, outputs)
	if state.Unicasts.StartSeq < state.Unicasts.EndSeq {
		r.saveReplayState(state)
	}
	return previous
}

func (r *room) appendToTail(outputs []protocol.Output, data []byte, unicasts protocol.UnicastRange) {
	if r.replay == nil {
		return
	}
	r.editTail(func(tail *replay.Tail) {
		limit := maxTailBytes
		if r.host.tailBytes > maxHostTailBytes {
			limit = max(minTailBytes, tail.GetSize()/2)
		}
		if len(data) > limit {
			tail.TrimToSize(0)
			return
		}
		tail.AppendSegment(outputs, data, unicasts, r.host.loop.Now())
		tail.TrimToSize(limit)
	})
}

// editTail keeps the host's account of the tail that edit changes.
func (r *room) editTail(edit func(*replay.Tail)) {
	h, tail := r.host, &r.replay.tail
	previousSize := tail.GetSize()
	edit(tail)
	h.tailBytes += tail.GetSize() - previousSize
	if tail.GetSize() == 0 {
		h.roomsWithTails.Remove(r)
	} else if previousSize == 0 {
		h.roomsWithTails.Add(r)
	}
}

// expireTails checks a tenth of the tails, so each about once per second. A tail keeps
// what a suspended socket may lack, and the output that a gateway, which may have crashed, has not acknowledged.
func (h *Host) expireTails() {
	cutoff := h.loop.Now().Add(-tailRetention)
	// Descending, because the removal of an empty tail moves the last room to the current index.
	for index := len(h.roomsWithTails.Items) - 1 - h.tickCount%ticksPerSecond; index >= 0; index -= ticksPerSecond {
		if r := h.roomsWithTails.Items[index]; !r.hasSuspendedSockets() {
			r.editTail(func(tail *replay.Tail) { tail.TrimBefore(cutoff, r.streams.getSettledSeq()) })
		}
	}
}

// getOutputHistory takes the outputs that follow the pending commit's.
func (r *room) getOutputHistory(laterOutputs []protocol.Output) replay.History {
	return replay.History{
		Tail: &r.replay.tail, Epoch: r.header.Epoch, SubmittedSeq: r.header.OutputSeq, Unicasts: r.replay.Unicasts,
		Unsubmitted: [2][]protocol.Output{r.activity.pipeline.GetPendingOutputs(), laterOutputs},
	}
}

// canReplay returns [app.Event.CanReplay]. request is nil for most events.
func (r *room) canReplay(request *protocol.Request) bool {
	if request == nil || request.Cursor == nil {
		return false
	}
	outcome := replay.Trimmed
	if r.replay != nil {
		outcome = r.getOutputHistory(nil).CheckCursor(request.Cursor)
	}
	if outcome != replay.Replayed {
		r.host.metrics.replays.WithLabelValues(string(outcome)).Inc()
	}
	return outcome == replay.Replayed
}

// insertReplays fills the send that follows each rebind with a cursor. outputs are those of a batch, and are not numbered yet.
func (r *room) insertReplays(outputs []protocol.Output) {
	for index := range outputs {
		if outputs[index].Kind != protocol.OutputRebind {
			continue
		}
		rebind := new(protocol.Rebind)
		if wire.Decode(outputs[index].Payload, rebind) != nil || rebind.Cursor == nil {
			continue
		}
		send, tags := &outputs[index+1], outputs[index+2].Tags
		if r.replay == nil { // A commit during the batch has found the room without sockets.
			send.Blob = new(protocol.Blob)
			continue
		}
		frames, outcome := r.getOutputHistory(outputs[:index]).EncodeFrames(rebind.Cursor, tags)
		r.host.metrics.replays.WithLabelValues(string(outcome)).Inc()
		if outcome == replay.Replayed {
			send.Payload = frames
			r.host.metrics.replayedBytes.Add(float64(len(frames)))
		} else {
			send.Blob = new(protocol.Blob)
		}
	}
}
