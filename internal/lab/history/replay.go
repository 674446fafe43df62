package history

// A suspended socket stays the same for every rule on order, so the checker finds any frame that a replay loses or
// repeats, and any leave that it causes. Only the time limits pause, and presence starts again.

func (r *Room) observeSuspension(s *socket, record *Record) {
	if !s.hasJoined() {
		r.rejectRecord(record, "the socket has no snapshot yet")
		return
	}
	r.checkClose(s, record)
	s.isSuspended, s.connectionEnd = true, nil
}

func (r *Room) observeResume(s *socket, record *Record) {
	if !s.isSuspended {
		r.rejectRecord(record, "the socket is not suspended")
		return
	}
	if leave := s.peer.firstLeave; leave != nil {
		r.reportViolation(Delivery, "resume-after-leave", "a socket continued after its peers were told of its close", leave, record)
	}
	s.isSuspended, s.gateway = false, record.Detail
	s.transferTime, s.resumeTime = record.Time, record.Time
	s.isResuming, s.pathDowntime, s.inputDelays = true, nil, nil
	s.observePathEvent(record)
	if record.ID == 0 {
		s.peer.cursorLogicalTime = 0 // Its last cursor may have been lost with the connection, so it is due to no socket.
	}
	for _, p := range r.presence.peers {
		if last, hasReceipt := p.receipts[s.number]; hasReceipt {
			last.precedesResume = true
			p.receipts[s.number] = last
		}
	}
	r.report.ResumeCount++
}

// finishResume takes a [KindHandoffEnd]. That of a welcome follows the replayed frames, and precedes the frames that
// the client resends. Those thus wait for an owner that the socket knows, as after a transfer.
func (r *Room) finishResume(s *socket, record *Record) {
	if s.isResuming {
		r.checkPause(s, record)
		s.isResuming, s.transferTime = false, record.Time+1
	}
}
