// Package outbox holds the outputs of a room's submitted commits until every stream has them.
//
// An output is appended when its commit is submitted, becomes readable through a [Cursor] when the
// store acknowledges that commit, and is trimmed once every gateway has acknowledged it.
package outbox

import (
	"bytes"
	"fmt"
	"iter"
	"sort"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// Outbox is the output of one room, in order of Seq. The zero value is empty.
type Outbox struct {
	segments []segment
	size     int
	// committedSeq is the output gate: no later output may leave the host.
	committedSeq     uint64
	uncommittedBytes int
	// trimSeq is the last output that was removed from memory. The store follows
	// with the next commit, and until then holds staleBytes more.
	trimSeq    uint64
	staleBytes int
	// lastWithheldSeq is the last OutputPresence whose value was not sent before its commit.
	lastWithheldSeq uint64
	lastCloseSeq    uint64 // of an OutputClose
	// Every output after lastAwaitedSeq was caused by a socket that closed.
	lastAwaitedSeq uint64
	replyLog
}

// segment holds the outputs of one commit, of which there is at least one.
type segment struct {
	outputs []protocol.Output
	// replacements are those for earlier owners' outputs. The commit's acknowledgment applies them, but a move can complete without it.
	replacements []protocol.Output
	lastSeq      uint64
	// size is the memory of outputs, and storedSize the length of their encoding in the store.
	size, storedSize int
	// creationTime is when this owner submitted or restored the segment.
	creationTime env.Instant
}

// GetSize returns the bytes of the outputs in memory.
func (o *Outbox) GetSize() int { return o.size }

// GetStaleBytes returns the bytes that the store holds for trimmed outputs until the next commit.
func (o *Outbox) GetStaleBytes() int { return o.staleBytes }

// RestoreSegments installs the committed outputs of earlier owners, which end at lastSeq.
func (o *Outbox) RestoreSegments(segments []protocol.OutboxSegment, lastSeq uint64, now env.Instant) error {
	o.committedSeq = lastSeq
	o.trimSeq = lastSeq
	o.replyLog = replyLog{loggedSeq: lastSeq, requiredSeq: lastSeq, restoredSeq: lastSeq}
	o.lastAwaitedSeq = lastSeq
	for _, stored := range segments {
		var decoded storedSegment
		if err := wire.Decode(bytes.Clone(stored.Data), &decoded); err != nil || len(decoded.outputs) == 0 {
			return fmt.Errorf("outbox segment %d is not in a format from 1 to %d", stored.LastSeq, segmentFormat)
		}
		o.appendSegment(decoded.outputs, stored, now)
		o.trimSeq = min(o.trimSeq, decoded.outputs[0].Seq-1)
		o.ReplaceOutputs(decoded.replacements)
	}
	return nil
}

// ExportSegments encodes every output in memory, for the target of a move.
func (o *Outbox) ExportSegments(encoder *Encoder) (segments []protocol.OutboxSegment) {
	for _, segment := range o.segments {
		stored := encoder.encodeSegment(&storedSegment{outputs: segment.outputs, replacements: segment.replacements})
		stored.Data = bytes.Clone(stored.Data)
		segments = append(segments, stored)
	}
	return segments
}

// AppendOutputs keeps the outputs of a commit, of which there must be at least one, and returns what the commit stores.
// That is valid until the next use of encoder.
func (o *Outbox) AppendOutputs(outputs, replacements []protocol.Output, encoder *Encoder, now env.Instant) (stored protocol.OutboxSegment, addedBytes int) {
	stored = encoder.encodeSegment(&storedSegment{outputs: omitSnapshots(omitReplies(outputs, o.requiredSeq)), replacements: replacements})
	addedBytes = o.appendSegment(outputs, stored, now)
	o.segments[len(o.segments)-1].replacements = slicesx.Filter(replacements, func(output protocol.Output) bool { return output.Seq <= o.restoredSeq })
	o.uncommittedBytes += addedBytes
	return stored, addedBytes
}

func (o *Outbox) appendSegment(outputs []protocol.Output, stored protocol.OutboxSegment, now env.Instant) (size int) {
	size = app.MeasureOutputs(outputs)
	o.segments = append(o.segments, segment{outputs: outputs, lastSeq: outputs[len(outputs)-1].Seq, size: size, storedSize: len(stored.Data), creationTime: now})
	o.size += size
	return size
}

// CommitOutputs opens the output gate for the outputs of an acknowledged commit.
func (o *Outbox) CommitOutputs(outputs []protocol.Output) {
	if len(outputs) > 0 {
		o.committedSeq = outputs[len(outputs)-1].Seq
		o.uncommittedBytes -= app.MeasureOutputs(outputs)
	}
}

// RecordCloses notes each OutputClose among outputs, which are numbered and not yet appended.
func (o *Outbox) RecordCloses(outputs []protocol.Output) {
	for index := range outputs {
		if outputs[index].Kind == protocol.OutputClose {
			o.lastCloseSeq = outputs[index].Seq
		}
	}
}

// HasUncommittedClose reports whether an OutputClose is behind the output gate.
func (o *Outbox) HasUncommittedClose() bool { return o.lastCloseSeq > o.committedSeq }

// RecordWithheldPresence makes every OutputPresence up to lastSeq urgent.
func (o *Outbox) RecordWithheldPresence(lastSeq uint64) { o.lastWithheldSeq = lastSeq }

// IsUrgent reports whether output is more than the logged copy of a presence value that was already sent.
func (o *Outbox) IsUrgent(output protocol.Output) bool {
	return output.Kind != protocol.OutputPresence || output.Seq <= o.lastWithheldSeq
}

// RecordAwaitedOutputs notes that no output up to lastSeq may be treated as a close notice.
func (o *Outbox) RecordAwaitedOutputs(lastSeq uint64) { o.lastAwaitedSeq = lastSeq }

// IsCloseNotice reports whether output only tells the room's sockets that another one has closed.
func (o *Outbox) IsCloseNotice(output protocol.Output) bool {
	return output.Seq > o.lastAwaitedSeq && (output.Kind == protocol.OutputBroadcast || output.Kind == protocol.OutputClearPresence)
}

// TrimmedSegment is a commit whose outputs have left an [Outbox].
type TrimmedSegment struct {
	Outputs []protocol.Output
	// Size is the memory of Outputs, and StoredSize the length of their encoding in the store.
	Size, StoredSize int
	CreationTime     env.Instant
}

// GetTrimSeq returns the last output before those in memory.
func (o *Outbox) GetTrimSeq() uint64 { return o.trimSeq }

// TrimSegment removes the oldest segment if it ends by settledSeq, or if the committed segments after it exceed maxBytes.
func (o *Outbox) TrimSegment(settledSeq uint64, maxBytes int) (_ TrimmedSegment, isTrimmed bool) {
	if len(o.segments) == 0 {
		return TrimmedSegment{}, false
	}
	oldest := o.segments[0]
	if oldest.lastSeq > min(settledSeq, o.committedSeq) && o.size-o.uncommittedBytes-oldest.size <= maxBytes {
		return TrimmedSegment{}, false
	}
	o.segments, o.trimSeq = slicesx.DropPrefix(o.segments, 1), oldest.lastSeq
	o.size -= oldest.size
	o.staleBytes += oldest.storedSize
	return TrimmedSegment{oldest.outputs, oldest.size, oldest.storedSize, oldest.creationTime}, true
}

// TakeTrimSeq returns the [protocol.Batch.TrimSeq] that deletes the stale bytes.
func (o *Outbox) TakeTrimSeq() uint64 {
	o.staleBytes = 0
	return o.trimSeq
}

// RecordEmptyStore notes that a commit deletes every stored output, the last of which is lastSeq.
func (o *Outbox) RecordEmptyStore(lastSeq uint64) {
	for index := range o.segments {
		o.segments[index].storedSize = 0
	}
	o.loggedSeq, o.requiredSeq = lastSeq, lastSeq
}

// ReleaseMemory frees the capacity of an empty outbox.
func (o *Outbox) ReleaseMemory() {
	if len(o.segments) == 0 {
		o.segments = nil
	}
}

// IterateOutputs yields the outputs whose Seq is in (afterSeq, lastSeq].
func (o *Outbox) IterateOutputs(afterSeq, lastSeq uint64) iter.Seq[*protocol.Output] {
	return func(yield func(*protocol.Output) bool) {
		if afterSeq >= lastSeq {
			return
		}
		for _, segment := range o.listSegmentsAfter(afterSeq) {
			for index := range segment.outputs {
				if output := &segment.outputs[index]; output.Seq > lastSeq || output.Seq > afterSeq && !yield(output) {
					return
				}
			}
		}
	}
}

// IterateSegments yields all outputs of each commit that has one above afterSeq.
func (o *Outbox) IterateSegments(afterSeq uint64) iter.Seq[[]protocol.Output] {
	return func(yield func([]protocol.Output) bool) {
		for _, segment := range o.listSegmentsAfter(afterSeq) {
			if !yield(segment.outputs) {
				return
			}
		}
	}
}

// listSegmentsAfter returns the segments that have an output above seq.
func (o *Outbox) listSegmentsAfter(seq uint64) []segment {
	return o.segments[sort.Search(len(o.segments), func(index int) bool { return o.segments[index].lastSeq > seq }):]
}
