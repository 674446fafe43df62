package host

import "github.com/mabrook-studio/roomd/internal/protocol"

// receiveEventPart queues a large event once it is complete. The gateway starts again after each Attach.
func (s *stream) receiveEventPart(part *protocol.EventPart) {
	if s.isEnding || s.room.phase != phaseServing || s.progress.HasReceived(part.Seq) {
		return
	}
	if int(part.Index) != len(s.eventParts) || part.Count > protocol.MaxEventParts {
		s.detachLink(protocol.Detach{Reason: protocol.DetachRetry})
		return
	}
	s.eventParts = append(s.eventParts, part.Event.Payload)
	if len(s.eventParts) >= int(part.Count) {
		part.Event.Payload, part.Event.Tail, s.eventParts = nil, s.eventParts, nil
		s.queueInputs(&protocol.Events{FirstSeq: part.Seq, Events: []protocol.Event{part.Event}})
	}
}
