package protocol

import (
	"sort"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// Spill describes the oldest segments of a stored outbox, which are too many for the owner's memory. Neither an
// OpAcquire nor a [HandoffCommit] carries them, and the owner reads them with [Command.ReadsOutbox]. It needs [Format6].
type Spill struct {
	// EndSeq is the last output of those segments, or zero if there is none. Size is that of their Data.
	EndSeq, Size uint64
	Needs        []SpillNeed
}

// SpillNeed says that LastSeq is the last output of a [Spill] which a stream had not acknowledged.
type SpillNeed struct {
	Gateway Incarnation
	Stream  StreamID
	LastSeq uint64
	// Size is the memory of all such outputs.
	Size uint64
}

func (n *SpillNeed) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &n.Gateway)
	wire.Uint(c, &n.Stream)
	wire.Uint(c, &n.LastSeq)
	wire.Uint(c, &n.Size)
}

func (s *Spill) VisitFields(c *wire.Codec) {
	wire.Uint(c, &s.EndSeq)
	wire.Uint(c, &s.Size)
	wire.List(c, &s.Needs)
}

// OmitSpill returns the [Result.Outbox] of an OpAcquire, given the room's stored outbox.
func (h *RoomHeader) OmitSpill(outbox []OutboxSegment) []OutboxSegment {
	if state, _ := h.Metadata.DecodeHostState(); state.Spill != nil {
		return listSegmentsAfter(outbox, state.Spill.EndSeq)
	}
	return outbox
}

// SelectOutboxPage returns the [Result.Outbox] of a command with ReadsOutbox. It has at least one segment, if any follows AfterSeq.
func (m *Command) SelectOutboxPage(outbox []OutboxSegment) []OutboxSegment {
	page, size := listSegmentsAfter(outbox, m.AfterSeq), 0
	for index, segment := range page {
		if size += len(segment.Data); size >= int(m.Range.MaxBytes) {
			return page[:index+1]
		}
	}
	return page
}

func listSegmentsAfter(outbox []OutboxSegment, seq uint64) []OutboxSegment {
	return outbox[sort.Search(len(outbox), func(index int) bool { return outbox[index].LastSeq > seq }):]
}
