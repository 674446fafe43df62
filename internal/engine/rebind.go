package engine

import (
	"cmp"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// A rebind moves a socket's record and the index of its tags to the address of another connection. It runs no
// application code and loads no object. [protocol.Rebind] describes its outputs.
//
// The invariant is that a socket is stored under the address of the one connection that carries it. Events of any
// other find no socket, and the end of a stream finds exactly the sockets that it still carries. Only a lookup
// by ID needs the first address, from which a key under originPrefix leads to the current one.

var transferRefusedStatus = CloseStatus{Code: CloseTryAgainLater, Reason: protocol.CloseReasonTransferRefused}

// getOrigin returns the socket's first address.
func (s *socketState) getOrigin() socketAddress {
	if s.record.originKey == "" {
		return s.address
	}
	return parseSocketKey(s.record.originKey)
}

// findSocketByOrigin returns the open socket whose first address is origin, or nil.
func (r *room) findSocketByOrigin(origin socketAddress) *socketState {
	if socket := r.findSocket(origin); socket != nil && socket.record.originKey == "" {
		return socket
	}
	if key, found := r.cache.Get(originPrefix + origin.toKey()); found {
		return r.findSocket(parseSocketKey(key))
	}
	return nil
}

// handleTransfer handles an open with [protocol.Request.Replaces]. A refusal leaves the socket as it is.
func (r *room) handleTransfer(event *app.Event) {
	request := event.Input.Request
	if socket := r.findReplacedSocket(request, request.Replaces); socket != nil {
		socket.rebindTo(event, nil)
	} else {
		r.turn.emitOutput(transferRefusedStatus.toOutput(getSenderAddress(event).SocketKey))
	}
}

// findReplacedSocket returns the socket of the request's session if it is on connection and at the request's path, or nil.
// Had another attempt taken the socket since, the client would miss the output that went to that one.
func (r *room) findReplacedSocket(request *protocol.Request, connection protocol.SocketKey) *socketState {
	session, _ := r.readSession(getSessionKey(request.Subject, request.Session))
	if session.socketKey == "" {
		return nil
	}
	socket := r.findSocket(parseSocketKey(session.socketKey))
	switch {
	case socket == nil || !socket.record.canRebind || socket.record.rebindCount == protocol.MaxRebindCount:
		return nil
	case socket.address.SocketKey != connection:
		return nil
	case socket.record.claimsDigest != request.ClaimsDigest: // The application must see the new claims: see token.go.
		return nil
	case r.readObjectPath(socket.record.objectPrefix) != request.Path: // The gateway has authorized only that path.
		return nil
	}
	return socket
}

// rebindTo moves the socket and its session to the connection of the open event. cursor is nil for a transfer.
func (s *socketState) rebindTo(event *app.Event, cursor *protocol.ReplayCursor) {
	r, previous, origin, address := s.room, s.address, s.getOrigin(), getSenderAddress(event)
	session, _ := r.readSession(s.record.sessionKey)
	session.socketKey, session.attempt = address.toKey(), event.Input.Request.Attempt
	r.writeRecord(s.record.sessionKey, session)
	frameCount := session.frameCount // The previous connection can add nothing to it.
	s.endSuspension()
	s.emitOutput(protocol.Output{Kind: protocol.OutputClose, Code: protocol.CloseRebound, FrameCount: frameCount})
	s.unindexTags()
	r.deleteKey(previous.toKey())
	delete(r.sockets, previous)

	s.address, s.record.originKey = address, cmp.Or(s.record.originKey, previous.toKey())
	s.record.rebindCount++
	s.record.canReplay = s.record.canReplay && event.Input.Request.CanReplay
	r.sockets[address] = s
	s.saveRecord()
	r.putKey(originPrefix+s.record.originKey, address.toKey())

	rebind := &protocol.Rebind{
		Origin: origin.SocketKey, OriginStream: origin.stream, Count: s.record.rebindCount, Epoch: r.config.Epoch,
		CanReplay: s.record.canReplay, Cursor: cursor,
	}
	s.emitOutput(protocol.Output{Kind: protocol.OutputRebind, FrameCount: frameCount, Payload: wire.Append(nil, rebind)})
	if cursor != nil {
		s.emitOutput(protocol.Output{Kind: protocol.OutputSend, Binary: true}) // The host inserts the missed frames.
	}
	s.publishTags()
	if s.record.relay != "" {
		s.emitOutput(protocol.Output{Kind: protocol.OutputSetRelay, Payload: []byte(s.record.relay)})
	}
}
