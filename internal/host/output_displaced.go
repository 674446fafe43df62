package host

import (
	"bytes"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/outbox"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// displacedLimitFactor times Config.MaxOutboxBytes bounds a room's displacedOutputs.
// It exceeds one because the outbox of the previous owner also holds its oldest segment and its last commits.
const displacedLimitFactor = 2

// displacedOutputs keeps in memory what a new owner trims before all streams of the previous owner have attached.
// No turn waits for those streams, so a crashed gateway only costs that memory, for [protocol.HandoffDeadline].
//
// The store and TrimmedSeq record each trim regardless. Discarding displacedOutputs is therefore safe
// at any moment: a stream that lacks one of them is then told that it has lost output.
//
// For example, the redirect of gateway A waits behind a response on its old link, and the moved outbox has A's next response.
// Gateway B attaches first, and its responses displace that of A from the outbox. A is sent it from here when it attaches.
type displacedOutputs struct {
	box outbox.Outbox
	// For each stream of startSeqs, box has every trimmed output above that Seq which the stream needs.
	startSeqs map[*stream]uint64
	timer     env.Timer
}

// stopAwaitingUnreplayableStreams ends the retention for each stream whose outputs of this owner exceed Config.MaxOutboxBytes.
// Its gateway has none of them, so canReplayDisplacedOutputs would refuse it. Each output is counted once per stream.
func (r *room) stopAwaitingUnreplayableStreams() {
	hasAwaitedStream := false
	for _, s := range r.streams {
		if s.isAwaited {
			s.unsentOutputs.CountNewOutputs(&r.outbox, s.getState().Gateway)
			s.isAwaited = s.unsentOutputs.GetByteCount() <= r.host.config.MaxOutboxBytes
			hasAwaitedStream = hasAwaitedStream || s.isAwaited
		}
	}
	if !hasAwaitedStream {
		r.discardDisplacedOutputs()
	}
}

// retainDisplacedOutputs must be called with each trimmed segment, before the streams record that trim.
func (r *room) retainDisplacedOutputs(outputs []protocol.Output, limit int) {
	h := r.host
	awaited := slicesx.Filter(r.streams, func(s *stream) bool { return s.isAwaited && s.needsOutput() })
	if len(awaited) == 0 {
		return
	}
	outputs = slicesx.Filter(outputs, func(output protocol.Output) bool {
		return slices.ContainsFunc(awaited, func(s *stream) bool { return output.IsFor(s.getState().Gateway) })
	})
	if len(outputs) == 0 {
		return
	}
	if r.displaced == nil {
		r.displaced = &displacedOutputs{
			startSeqs: make(map[*stream]uint64),
			timer:     h.loop.AfterFunc(protocol.HandoffDeadline, r.discardDisplacedOutputs),
		}
		for _, s := range awaited {
			r.displaced.startSeqs[s] = s.getState().TrimmedSeq
		}
	}
	size := app.MeasureOutputs(outputs)
	hostLimit := min(h.config.MaxDisplacedBytes, maxHostOutboxBytes-h.outboxBytes)
	if r.displaced.box.GetSize()+size > displacedLimitFactor*limit || h.displacedBytes+size > hostLimit {
		r.discardDisplacedOutputs()
		return
	}
	// A restored Payload shares the buffer of its whole segment, which size does not count.
	for index := range outputs {
		outputs[index].Payload = bytes.Clone(outputs[index].Payload)
	}
	h.displacedBytes += r.displaced.box.AppendTrimmedOutputs(outputs)
}

// discardDisplacedOutputs also ends the retention for the rest of this ownership, if it has begun.
func (r *room) discardDisplacedOutputs() {
	if r.displaced == nil {
		return
	}
	r.displaced.timer.Stop()
	r.host.displacedBytes -= r.displaced.box.GetSize()
	r.displaced = nil
	for _, s := range r.streams {
		s.isAwaited = false
	}
}

// canReplayDisplacedOutputs reports whether the room has every trimmed output above outputAck that the stream needs. As in
// sendDisplacedOutputs, the link's backlog and all that the gateway lacks must be within Config.MaxOutboxBytes, which bounds that backlog.
func (s *stream) canReplayDisplacedOutputs(outputAck uint64) bool {
	r, state := s.room, s.getState()
	if r.displaced == nil || !s.isAwaited {
		return false
	}
	var cursor outbox.Cursor
	cursor.StartAfter(outputAck)
	startSeq, isRetained := r.displaced.startSeqs[s]
	if !isRetained || outputAck < startSeq || len(r.displaced.box.ListLostReplies(&cursor, state.Gateway, state.ID)) > 0 {
		return false
	}
	unreadBytes := r.displaced.box.CountUnreadBytesFor(&cursor, state.Gateway) + r.outbox.CountUnreadBytesFor(&cursor, state.Gateway)
	return s.link.Backlog()+unreadBytes <= r.host.config.MaxOutboxBytes
}
