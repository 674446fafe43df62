package engine

import "github.com/mabrook-studio/roomd/internal/protocol"

// The invariant is that the application has authorized the claims of a socket's current token, apart from their times.
// A type without OnToken sees claims only in OnOpen, so other claims need a new socket. So do those of a transfer or a replay,
// and those that arrive without the upgrade request, which a gateway keeps only if it knew of OnToken at the join.

var claimsChangedStatus = CloseStatus{Code: CloseTryAgainLater, Reason: "claims changed: reconnect with the new token"}

// handleToken handles a frame event with a Request.
func (s *socketState) handleToken(object Object, event *protocol.Event) error {
	onToken, digest := object.state.definition.OnToken, event.Request.ClaimsDigest
	if onToken == nil || event.Request.Method == "" {
		if !s.record.canRebind || s.record.claimsDigest != digest { // Only a record with canRebind has a digest.
			s.closeWithStatus(claimsChangedStatus)
		}
		return nil
	}
	request := newRequest(event)
	if _, err := s.room.routeOpen(request); err != nil || s.isClosed { // An ancestor may have admitted the socket for its claims.
		return err
	}
	if s.record.canRebind && s.record.claimsDigest != digest {
		s.record.claimsDigest = digest
		s.saveRecord()
	}
	return onToken(object, s.newHandle(), request)
}
