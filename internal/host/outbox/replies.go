package outbox

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A query is a frame whose turn only replies to its sender. It commits like any frame, but the log
// gets an OutputOmitted in place of each reply. If a crash loses a reply, the gateway still has the
// frame, because a watermark never precedes its outputs, and the next owner runs the query again.
//
// That equals running it once only if no other turn has committed since. The commit
// of any other turn therefore logs the omitted replies that precede it, unless their gateway has acknowledged them.

// replyLog records which replies of an outbox the store lacks.
type replyLog struct {
	// The store has every unacknowledged output up to loggedSeq, and after the next commit every one up to requiredSeq.
	loggedSeq, requiredSeq uint64
	// restoredSeq is the last output of earlier owners. No later one in memory is an OutputOmitted.
	restoredSeq uint64
}

// RequireReplies makes the next commit log every reply up to lastSeq.
func (o *Outbox) RequireReplies(lastSeq uint64) { o.requiredSeq = lastSeq }

// HasRequiredReplies reports whether TakeRequiredReplies would return any.
func (o *Outbox) HasRequiredReplies(isAcknowledged func(*protocol.Output) bool) bool {
	return len(o.listRequiredReplies(isAcknowledged)) > 0
}

// TakeRequiredReplies returns the replies that earlier commits omitted and that the next one must log.
func (o *Outbox) TakeRequiredReplies(isAcknowledged func(*protocol.Output) bool) []protocol.Output {
	replies := o.listRequiredReplies(isAcknowledged)
	o.loggedSeq = o.requiredSeq
	return replies
}

func (o *Outbox) listRequiredReplies(isAcknowledged func(*protocol.Output) bool) (replies []protocol.Output) {
	for output := range o.IterateOutputs(o.loggedSeq, o.requiredSeq) {
		if output.IsQueryReply() && !isAcknowledged(output) {
			replies = append(replies, *output)
		}
	}
	return replies
}

// omitReplies returns outputs with an OutputOmitted for each query's reply above requiredSeq.
func omitReplies(outputs []protocol.Output, requiredSeq uint64) []protocol.Output {
	isOmitted := func(output protocol.Output) bool { return output.Seq > requiredSeq && output.IsQueryReply() }
	if !slices.ContainsFunc(outputs, isOmitted) {
		return outputs
	}
	outputs = slices.Clone(outputs)
	for index, output := range outputs {
		if isOmitted(output) {
			outputs[index] = protocol.Output{
				Seq: output.Seq, Kind: protocol.OutputOmitted, Socket: output.Socket, Stream: output.Stream, EventSeq: output.EventSeq,
			}
		}
	}
	return outputs
}

// ReplaceOutputs overwrites the outputs that have the Seq of a replacement. Those are of kind OutputOmitted.
func (o *Outbox) ReplaceOutputs(replacements []protocol.Output) (addedBytes int) {
	for _, replacement := range replacements {
		for output := range o.IterateOutputs(replacement.Seq-1, replacement.Seq) {
			*output = replacement
			o.listSegmentsAfter(output.Seq - 1)[0].size += len(output.Payload)
			addedBytes += len(output.Payload)
		}
	}
	o.size += addedBytes
	return addedBytes
}

// ListLostReplies returns the omitted replies to stream that c has not passed.
func (o *Outbox) ListLostReplies(c *Cursor, gateway protocol.Incarnation, stream protocol.StreamID) (replies []*protocol.Output) {
	for output := range o.IterateOutputs(c.scannedSeq, o.restoredSeq) {
		if output.Kind == protocol.OutputOmitted && output.Socket.Gateway == gateway && output.Stream == stream {
			replies = append(replies, output)
		}
	}
	return replies
}
