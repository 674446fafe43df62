package host

// A stream's events are suspended while its congested link has not taken the room's output. Their own output would
// otherwise overflow the outbox, and in the end close all of the stream's sockets. The events of other streams overtake them,
// so a gateway that is behind delays no other. If their broadcasts overflow the outbox, the suspended stream gets those from the spill.
//
// A suspension only chooses when turns start, so ending it at any moment is safe. It lasts until all output has been sent,
// because only then does the gateway get a watermark.
//
// For example, ten requests with responses of 3 MiB arrive together. The first response congests the link, and the second
// waits in the outbox. The third request runs once the link has taken that, while the second response is in transit.

// suspensionDivisor selects the share of Config.MaxOutboxBytes at which a suspension begins. The rest is for the output that is
// not committed by then: up to pipeline.MaxUncommittedBytes, and one further batch with up to 4 MiB from its last turn.
const suspensionDivisor = 8

// suspendIfBehind must be called when the stream's link is congested.
func (s *stream) suspendIfBehind() {
	r := s.room
	threshold := r.host.config.MaxOutboxBytes / suspensionDivisor
	if !s.isSuspended && r.outbox.GetSize() > threshold && r.outbox.CountUnreadBytes(&s.cursor) > threshold {
		s.isSuspended = true
		if s.sender != nil {
			r.activity.queue.BlockSender(s.sender)
		}
		r.host.loop.Defer(r.runTurns)
	}
}

// resumeEvents ends the stream's suspension, if it has one.
func (s *stream) resumeEvents() {
	r := s.room
	if !s.isSuspended {
		return
	}
	s.isSuspended = false
	if s.sender != nil {
		r.activity.queue.UnblockSender(s.sender, r.host.loop.Now())
		r.host.loop.Defer(r.runTurns)
	}
}
