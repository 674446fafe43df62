package replay

import (
	"github.com/mabrook-studio/roomd/internal/host/outbox"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

const (
	// MaxBytes bounds the frames of one replay. It travels in the outbox like a snapshot of that size, so a mass resume
	// loads the links no more than a mass join can.
	MaxBytes = protocol.MaxInlineSendSize
	// maxEpochDistance bounds the changes of owner since a cursor. A restore or a forced
	// recovery, which can issue the number of an output again, raises the epoch by far more.
	maxEpochDistance = 1 << 10
)

// Outcome says whether a resume continues its socket. It is a metric label.
type Outcome string

// The values of [Outcome].
const (
	Replayed Outcome = "replayed"
	// InvalidCursor is of lost history, precedes the socket's connection, or counts more frames than the room has sent.
	InvalidCursor Outcome = "invalid_cursor"
	// Trimmed means that the missed output begins before the tail.
	Trimmed Outcome = "trimmed"
	// TooLarge means that the missed frames exceed [MaxBytes].
	TooLarge Outcome = "too_large"
	// Unlogged means that the missed output has a snapshot, a query's reply or a blob, of which the log has only a marker.
	Unlogged Outcome = "unlogged"
	// Ambiguous means that only the lost gateway knew what the socket got: the missed output has
	// a departure, or a tagged broadcast that precedes a change of the socket's tags.
	Ambiguous Outcome = "ambiguous"
)

// History is all that a room knows about its output.
type History struct {
	Tail  *Tail
	Epoch protocol.Epoch
	// SubmittedSeq is the last output of Tail, or the last before Unsubmitted if that is empty. Unicasts is the range as of then.
	SubmittedSeq uint64
	Unicasts     protocol.UnicastRange
	// Unsubmitted has the later outputs, in order. Those without a Seq are the last.
	Unsubmitted [2][]protocol.Output
}

// CheckCursor predicts the outcome of [History.EncodeFrames]. It takes every tagged broadcast for one of the socket's frames.
func (h History) CheckCursor(cursor *protocol.ReplayCursor) Outcome {
	return h.selectFrames(&selection{cursor: cursor, isDryRun: true})
}

// EncodeFrames returns the frames after cursor, for [subprotocol.DecodeReplay]. tags are the socket's current ones.
func (h History) EncodeFrames(cursor *protocol.ReplayCursor, tags []string) ([]byte, Outcome) {
	s := &selection{cursor: cursor, tags: tags}
	outcome := h.selectFrames(s)
	return s.encoded, outcome
}

func (h History) selectFrames(s *selection) Outcome {
	cursor := s.cursor
	if cursor.Epoch > h.Epoch || h.Epoch-cursor.Epoch > maxEpochDistance || cursor.Seq > h.SubmittedSeq {
		return InvalidCursor
	}
	preceding := h.Unicasts.EndAt(h.SubmittedSeq)
	if len(h.Tail.segments) > 0 {
		preceding = h.Tail.segments[0].preceding
	}
	if cursor.Seq < preceding.StartSeq || cursor.Seq < preceding.EndSeq && preceding.Recipients.MayContain(cursor.Connection) {
		return Trimmed
	}
	var decoder outbox.Decoder
	for _, segment := range h.Tail.listSegmentsAfter(cursor.Seq) {
		if !segment.recipients.MayContain(cursor.Connection) {
			continue
		}
		if outcome := s.addOutputs(decoder.DecodeOutputs(segment.data)); outcome != Replayed {
			return outcome
		}
	}
	for _, outputs := range h.Unsubmitted {
		if outcome := s.addOutputs(outputs); outcome != Replayed {
			return outcome
		}
	}
	if s.frameCount < cursor.FrameCount {
		return InvalidCursor
	}
	return Replayed
}

// selection applies a gateway's rules of delivery to the outputs after cursor.
type selection struct {
	cursor   *protocol.ReplayCursor
	tags     []string
	isDryRun bool

	// frameCount includes the frames that the client has, and size does not.
	frameCount         uint64
	size               int
	encoded            []byte
	hasTaggedBroadcast bool
}

func (s *selection) addOutputs(outputs []protocol.Output) Outcome {
	for index := range outputs {
		if output := &outputs[index]; output.Seq == 0 || output.Seq > s.cursor.Seq {
			if outcome := s.addOutput(output); outcome != Replayed {
				return outcome
			}
		}
	}
	return Replayed
}

func (s *selection) addOutput(output *protocol.Output) Outcome {
	namesSocket := output.Socket == s.cursor.Connection
	switch kind := output.Kind; {
	case kind == protocol.OutputBroadcast:
		s.hasTaggedBroadcast = s.hasTaggedBroadcast || len(output.Tags) > 0
		if !namesSocket && s.matchesTags(output.Tags) {
			return s.addFrame(output)
		}
	case isShared(output):
		return Ambiguous
	case !namesSocket:
	case kind == protocol.OutputAccept, kind == protocol.OutputRebind: // The client must not read what preceded its socket.
		return InvalidCursor
	case kind == protocol.OutputOmitted, output.Blob != nil:
		return Unlogged
	case kind == protocol.OutputSetTags && s.hasTaggedBroadcast:
		return Ambiguous
	case kind == protocol.OutputSend:
		return s.addFrame(output)
	}
	return Replayed
}

// matchesTags may use the current tags, because addOutput refuses a later change.
func (s *selection) matchesTags(tags []string) bool {
	return s.isDryRun || protocol.MatchesTags(s.tags, tags)
}

func (s *selection) addFrame(output *protocol.Output) Outcome {
	if s.frameCount++; s.frameCount <= s.cursor.FrameCount {
		return Replayed
	}
	if s.size += subprotocol.ReplayedFrameOverhead + len(output.Payload); s.size > MaxBytes {
		return TooLarge
	}
	if !s.isDryRun {
		s.encoded = subprotocol.ReplayedFrame{Payload: output.Payload, IsBinary: output.Binary}.Append(s.encoded)
	}
	return Replayed
}
