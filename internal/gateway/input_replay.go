package gateway

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// replayBuffer holds the frames that have run without a durable effect, until a commit covers
// them. They are outside the windows, budgets and deadlines. [protocol.MaxHandledBytes] bounds them.
type replayBuffer []handledFrame

type handledFrame struct {
	protocol.Event
	seq, frameNumber uint64
	isReplayed       bool // a later attempt has sent it again, so it may run again with another result
}

// applyProgress drops the frames that message commits, and adds those that it reports as
// handled. events are the stream's waiting events, which follow number lastSeq.
func (b replayBuffer) applyProgress(message *protocol.Outputs, events []retainedEvent, lastSeq uint64) replayBuffer {
	if len(b) > 0 && b[0].seq <= message.Watermark {
		b = slices.DeleteFunc(b, func(frame handledFrame) bool { return frame.seq <= message.Watermark })
	}
	for seq := max(lastSeq, message.Watermark) + 1; seq <= min(message.HandledSeq, lastSeq+uint64(len(events))); seq++ {
		event := &events[seq-lastSeq-1]
		b = append(b, handledFrame{Event: event.Event, seq: seq, frameNumber: event.frameNumber})
	}
	if len(b) == 0 {
		return nil // an idle stream holds no buffer
	}
	return b
}

func (b replayBuffer) hasFrameOf(socket protocol.SocketID) bool {
	return slices.ContainsFunc(b, func(frame handledFrame) bool { return frame.Socket == socket })
}

func (b replayBuffer) hasReplayedFrameOf(socket protocol.SocketID) bool {
	return slices.ContainsFunc(b, func(frame handledFrame) bool { return frame.Socket == socket && frame.isReplayed })
}

func (b replayBuffer) markReplayed() {
	for index := range b {
		b[index].isReplayed = true
	}
}

// buildMessage requires at least one frame.
func (b replayBuffer) buildMessage(stream protocol.StreamID) *protocol.Events {
	message := &protocol.Events{Stream: stream, FirstSeq: b[0].seq}
	for _, frame := range b {
		message.Events = append(message.Events, frame.Event)
	}
	return message
}

// findFrameNumber returns the frame number of the uncommitted event seq, or zero.
func (s *socket) findFrameNumber(seq uint64) uint64 {
	st := s.stream
	if event := st.findEvent(seq); event != nil && event.socket == s {
		return event.frameNumber
	}
	for _, frame := range st.handledFrames {
		if frame.seq == seq && frame.Socket == s.id {
			return frame.frameNumber
		}
	}
	return 0
}
