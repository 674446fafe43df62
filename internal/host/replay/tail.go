// Package replay keeps a room's recent output in memory, and finds in it the frames that a client has missed.
//
// Gateways' acknowledgments do not trim a [Tail], because a gateway can crash before it has written what it has
// acknowledged. The invariant is that a tail has every output from its first one to the room's last submitted one, as the log has
// it. Its owner may therefore drop its oldest segment at any time, which only makes a later resume open a new socket.
//
// Suppose that a client has the frames up to output 10, and that its gateway crashes after acknowledging 14. The outbox then
// starts at 15. The client resumes through another gateway at output 20, and gets its frames of 11 to 19 from the tail.
package replay

import (
	"bytes"
	"slices"
	"sort"
	"unsafe"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Tail holds the encoded outputs of consecutive commits. The zero value is empty.
type Tail struct {
	segments []segment
	size     int
}

// segment is one commit. Its outputs stay encoded, so the garbage collector does not scan them.
type segment struct {
	data []byte
	// preceding ends at the output before the segment's first.
	preceding    protocol.UnicastRange
	lastSeq      uint64
	creationTime env.Instant
	// recipients has every connection that an output names. It is full if one is for all gateways.
	recipients protocol.SocketFilter
}

func (s *segment) getSize() int { return int(unsafe.Sizeof(*s)) + cap(s.data) }

// GetSize returns the memory of the segments.
func (t *Tail) GetSize() int { return t.size }

// AppendSegment copies data, which is the [protocol.OutboxSegment.Data] of outputs. unicasts is the room's range before them.
func (t *Tail) AppendSegment(outputs []protocol.Output, data []byte, unicasts protocol.UnicastRange, now env.Instant) {
	added := segment{
		data: bytes.Clone(data), preceding: unicasts.EndAt(outputs[0].Seq - 1), lastSeq: outputs[len(outputs)-1].Seq, creationTime: now,
	}
	for index := range outputs {
		if output := &outputs[index]; isShared(output) {
			added.recipients = ^protocol.SocketFilter(0)
		} else {
			added.recipients.AddSocket(output.Socket)
		}
	}
	t.segments = append(t.segments, added)
	t.size += added.getSize()
}

// TrimToSize drops the oldest segments until the others use at most maxBytes.
func (t *Tail) TrimToSize(maxBytes int) {
	for len(t.segments) > 0 && t.size > maxBytes {
		t.dropSegment()
	}
}

// TrimBefore drops the segments that were appended before cutoff, and that end by maxSeq.
func (t *Tail) TrimBefore(cutoff env.Instant, maxSeq uint64) {
	for len(t.segments) > 0 && t.segments[0].creationTime < cutoff && t.segments[0].lastSeq <= maxSeq {
		t.dropSegment()
	}
}

func (t *Tail) dropSegment() {
	t.size -= t.segments[0].getSize()
	t.segments[0] = segment{}
	if t.segments = t.segments[1:]; len(t.segments) == 0 {
		t.segments = nil
	}
}

func (t *Tail) listSegmentsAfter(seq uint64) []segment {
	return t.segments[sort.Search(len(t.segments), func(index int) bool { return t.segments[index].lastSeq > seq }):]
}

// isShared reports whether output can give any socket a frame.
func isShared(output *protocol.Output) bool {
	return output.Kind == protocol.OutputBroadcast || output.Kind == protocol.OutputClearPresence && len(output.Payload) > 0
}

// ExtendUnicasts returns the range that ends at the last of outputs, which are those of one commit. previous is the range before them.
//
// A gateway gets a commit in one message. A client that is sent one of its broadcasts therefore gets a position that is not below
// its last output for all gateways, and a new socket gets one after all that the commit has sent it.
func ExtendUnicasts(previous protocol.UnicastRange, outputs []protocol.Output) protocol.UnicastRange {
	unicasts := previous.EndAt(outputs[0].Seq - 1)
	hasSharedOutput := false
	var opened []protocol.SocketKey
	for index := range outputs {
		output := &outputs[index]
		hasSharedOutput = hasSharedOutput || isShared(output)
		switch output.Kind {
		case protocol.OutputBroadcast, protocol.OutputPresence, protocol.OutputClearPresence:
			if hasSharedOutput {
				unicasts = protocol.UnicastRange{StartSeq: output.Seq}
			}
		case protocol.OutputAccept, protocol.OutputRebind:
			opened = append(opened, output.Socket)
		case protocol.OutputSend:
			if !slices.Contains(opened, output.Socket) {
				unicasts.Recipients.AddSocket(output.Socket)
			}
		}
	}
	unicasts.EndSeq = outputs[len(outputs)-1].Seq
	return unicasts
}
