package host

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/outbox"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// storedOutboxFactor times Config.MaxOutboxBytes bounds a room's spill and outbox together. A store keeps
	// both in the room's record, which must fit in one message of a snapshot.
	storedOutboxFactor = 4
	// maxHostSpillBytes bounds what the rooms of one host add to the stores' memory.
	maxHostSpillBytes = 256 << 20
)

// spill lists the segments that have left a room's outbox, and that the store keeps because a stream may lack them.
//
// The invariant is that a stream's output is in the outbox, in the spill, or at most its TrimmedSeq. A segment
// stays until every stream has acknowledged it, for at most maxOutputWait and within the limits above.
//
// Suppose that four gateways are each sent a response of 3 MiB, and that the host crashes before they have arrived. Only
// the last three fit in its outbox. The next owner learns of the first from the room's header, and reads it for its gateway.
type spill struct {
	segments []spilledSegment
	size     int
	// trimSeq is the last output before the segments, or zero if an earlier owner has spilled the first.
	trimSeq uint64
	// isDirty says that the stored [protocol.Spill] is outdated.
	isDirty bool
}

// spilledSegment can also stand for all that an earlier owner has spilled.
type spilledSegment struct {
	lastSeq      uint64
	size         int
	creationTime env.Instant
	needs        []spillNeed
}

// spillNeed has the last and the size of the outputs of a segment that a stream lacked when the segment was spilled.
type spillNeed struct {
	stream  *stream
	lastSeq uint64
	size    int
}

func (n spillNeed) isPending() bool {
	return n.stream.needsOutput() && n.stream.cursor.GetSettledSeq() < n.lastSeq
}

// restoreSpill follows the creation of the stored streams.
func (r *room) restoreSpill() {
	stored := r.getHostState().Spill
	if stored == nil {
		return
	}
	segment := spilledSegment{lastSeq: stored.EndSeq, size: int(stored.Size), creationTime: r.host.loop.Now()}
	for _, need := range stored.Needs {
		if s := r.streams.findStream(need.Gateway, need.Stream); s != nil {
			segment.needs = append(segment.needs, spillNeed{s, need.LastSeq, int(need.Size)})
		}
	}
	r.addToSpill(segment, 0)
	r.spill.isDirty = false
}

// spillSegment takes each segment that leaves the outbox.
func (r *room) spillSegment(trimmed outbox.TrimmedSegment) {
	outputs := trimmed.Outputs
	segment := spilledSegment{lastSeq: outputs[len(outputs)-1].Seq, size: trimmed.StoredSize, creationTime: trimmed.CreationTime}
	for _, s := range r.streams {
		if !s.needsOutput() {
			continue
		}
		if s.cursor.GetAcknowledgedSeq() < segment.lastSeq {
			for index := range outputs {
				s.recordSentClear(&outputs[index])
			}
		}
		need := s.cursor.FindNeed(outputs, s.getState().Gateway)
		if need.ClearSeq > 0 {
			s.progress.RecordTrim(need.ClearSeq)
		}
		if need.MissingSeq > 0 {
			segment.needs = append(segment.needs, spillNeed{s, need.MissingSeq, need.MissingBytes})
		}
	}
	switch {
	case r.spill != nil && len(r.spill.segments) > 0, len(segment.needs) > 0 && r.canKeepSpilled(&segment):
		r.addToSpill(segment, outputs[0].Seq-1)
	default:
		segment.recordLoss()
	}
}

// addToSpill takes the last output before segment as trimSeq.
func (r *room) addToSpill(segment spilledSegment, trimSeq uint64) {
	if r.spill == nil {
		r.spill = new(spill)
		r.host.roomsWithSpills.Add(r)
	}
	p := r.spill
	if len(p.segments) == 0 {
		p.trimSeq = trimSeq
	}
	p.segments, p.isDirty = append(p.segments, segment), true
	p.size += segment.size
	r.host.spillBytes += segment.size
	for _, need := range segment.needs {
		need.stream.spilledSeq = need.lastSeq
	}
}

// countSpilledBytes returns the size of the stream's spilled outputs, in the segments where it has one above afterSeq.
func (s *stream) countSpilledBytes(afterSeq uint64) (byteCount int) {
	if p := s.room.spill; p != nil && s.spilledSeq > afterSeq {
		for _, segment := range p.segments {
			for _, need := range segment.needs {
				if need.stream == s && need.lastSeq > afterSeq {
					byteCount += need.size
				}
			}
		}
	}
	return byteCount
}

// canKeepSpilled applies the limits to the oldest segment.
func (r *room) canKeepSpilled(segment *spilledSegment) bool {
	h, size := r.host, r.outbox.GetSize()
	if r.spill != nil {
		size += r.spill.size
	}
	return h.storedFormat >= protocol.Format6 && h.loop.Now().Sub(segment.creationTime) <= maxOutputWait &&
		size <= storedOutboxFactor*h.config.MaxOutboxBytes && h.spillBytes <= maxHostSpillBytes
}

// trimSpill removes the oldest segments that no stream lacks or that exceed a limit.
func (r *room) trimSpill() {
	p := r.spill
	if p == nil || r.phase != phaseServing {
		return
	}
	for len(p.segments) > 0 && (!slices.ContainsFunc(p.segments[0].needs, spillNeed.isPending) || !r.canKeepSpilled(&p.segments[0])) {
		oldest := p.segments[0]
		p.segments, p.trimSeq, p.isDirty = slicesx.DropPrefix(p.segments, 1), oldest.lastSeq, true
		p.size -= oldest.size
		r.host.spillBytes -= oldest.size
		oldest.recordLoss()
	}
	if p.isDirty {
		r.ensureActivity()
		r.requestLazyCommit()
	}
}

// recordLoss precedes the deletion of the segment from the store. It raises TrimmedSeq for the outputs that an Attach could still ask for.
func (g *spilledSegment) recordLoss() {
	for _, need := range g.needs {
		s := need.stream
		if !s.needsOutput() {
			continue
		}
		s.progress.RecordTrim(need.lastSeq)
		if s.isSubscribed() && !s.cursor.HasPassed(need.lastSeq) {
			s.reportLostOutput()
		}
	}
}

func (h *Host) trimSpills() {
	for _, r := range h.roomsWithSpills.Items {
		r.trimSpill()
	}
}

// commitSpill adds the spill to the pending commit, and returns its [protocol.Batch.TrimSeq], given that of the outbox.
func (r *room) commitSpill(outboxTrimSeq uint64) uint64 {
	p := r.spill
	if p == nil {
		return outboxTrimSeq
	}
	if len(p.segments) == 0 {
		r.deleteSpill()
		return outboxTrimSeq
	}
	if p.isDirty {
		stored := &protocol.Spill{EndSeq: p.segments[len(p.segments)-1].lastSeq, Size: uint64(p.size)}
		for _, s := range r.streams {
			if state := s.getState(); (spillNeed{stream: s, lastSeq: s.spilledSeq}).isPending() {
				stored.Needs = append(stored.Needs, protocol.SpillNeed{
					Gateway: state.Gateway, Stream: state.ID, LastSeq: s.spilledSeq, Size: uint64(s.countSpilledBytes(s.cursor.GetSettledSeq())),
				})
			}
		}
		r.editHostState(func(state *protocol.HostState) { state.Spill = stored })
		p.isDirty = false
	}
	return p.trimSeq
}

// deleteSpill is for a commit that deletes the spilled segments.
func (r *room) deleteSpill() {
	if r.spill != nil {
		r.editHostState(func(state *protocol.HostState) { state.Spill = nil })
		r.discardSpill()
	}
}

func (r *room) discardSpill() {
	if r.spill != nil {
		r.host.spillBytes -= r.spill.size
		r.host.roomsWithSpills.Remove(r)
		r.spill = nil
	}
}
