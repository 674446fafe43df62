package history

import (
	"fmt"
	"time"
)

// Each gateway enforces the time limits for the frames that it has read, and a client resends its frames after a transfer.
// A wait across a transfer therefore has three parts, which are checked apart: up to the old gateway's
// last message, from there to the switch, which has the limit of a handoff, and on the new gateway.
// Their sum has the limit of any frame, however many transfers there are.

func (r *Room) observeTransfer(s *socket, record *Record) {
	if !s.hasJoined() && record.Kind == KindTransfer {
		r.reportViolation(Delivery, "transfer-before-snapshot", "a socket changed gateways without its first snapshot", record)
		return
	}
	r.checkPause(s, record)
	r.checkSwitchTime(s, record)
	s.transferTime = record.Time + 1 // A KindHandoffEnd of the same moment precedes the next wait.
	if record.Kind == KindConnectionEnd {
		s.connectionEnd = new(*record)
		return
	}
	s.connectionEnd, s.gateway = nil, record.Detail
	r.report.TransferCount++
}

// checkSwitchTime takes the switch or the close that follows the end of a connection.
func (r *Room) checkSwitchTime(s *socket, record *Record) {
	end := s.connectionEnd
	if end == nil {
		return
	}
	if wait := record.Time - end.Time - (record.RecorderStall - end.RecorderStall); wait > r.options.MaxHandoffPause {
		message := fmt.Sprintf("socket %d stayed open for %v without a gateway, limit %v", s.number, wait.Round(time.Millisecond), r.options.MaxHandoffPause)
		r.reportViolation(BoundedPause, "long-transfer", message, end, record)
	}
}
