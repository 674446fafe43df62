package host

import "github.com/mabrook-studio/roomd/internal/protocol"

// revokeStream ends the stream on this owner, and on any later one before another of its events runs.
// The revocation commits with the watermark of the turns so far.
//
// For example, frame 5 fails because the host cannot decode the room, and the room then moves to a host that can. If that one
// ran frame 6, the session would count five frames. Its client would take frame 5 for committed, and send frame 6 again.
func (s *stream) revokeStream() {
	r := s.room
	s.progress.RecordTrim(protocol.RevokedSeq)
	r.host.loop.Defer(func() { // The batch's effects are not complete yet.
		if r.phase == phaseServing && !s.getState().Ended {
			s.endStream()
			r.runTurns()
		}
	})
}
