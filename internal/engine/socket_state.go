package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// socketIDFormat parses the result of [protocol.AppendSocketName].
const socketIDFormat = "%x-%x-%x"

const socketKeySize = len(socketPrefix) + 3*8

// socketAddress identifies the connection that carries a socket. Its key groups sockets by gateway and stream,
// so the end of a stream finds them without a scan. A socket's first address is its ID: see rebind.go.
type socketAddress struct {
	protocol.SocketKey
	stream protocol.StreamID
}

func getSenderAddress(event *app.Event) socketAddress {
	return socketAddress{protocol.SocketKey{Gateway: event.Gateway, ID: event.Input.Socket}, event.Stream}
}

func (a socketAddress) toKey() string {
	return socketPrefix + encodeUint64(uint64(a.Gateway)) + encodeUint64(uint64(a.stream)) + encodeUint64(uint64(a.ID))
}

func parseSocketKey(key string) (address socketAddress) {
	fields := key[len(socketPrefix):]
	address.Gateway = protocol.Incarnation(decodeUint64(fields))
	address.stream = protocol.StreamID(decodeUint64(fields[8:]))
	address.ID = protocol.SocketID(decodeUint64(fields[16:]))
	return address
}

func parseSocketID(id string) (address socketAddress, err error) {
	_, err = fmt.Sscanf(id, socketIDFormat, &address.Gateway, &address.stream, &address.ID)
	return address, err
}

// socketState is a loaded socket. A socket is open exactly while its record exists,
// which is what limits it to one close event.
type socketState struct {
	room     *room
	address  socketAddress
	id       string
	record   socketRecord
	isClosed bool
	// isUnindexedByDelete says that closeSocketsBeforeDelete removes the socket's index entries.
	isUnindexedByDelete bool
	// closeEvent is set for a closed socket that Migrate sees. It behaves like an open one whose
	// client has left: its record can change, and its output is discarded.
	closeEvent *closeEvent
	tagChange  *tagChange // the last, or nil
}

func (r *room) newSocketState(address socketAddress, record socketRecord) *socketState {
	socket := &socketState{room: r, address: address, record: record}
	origin := socket.getOrigin()
	socket.id = string(protocol.AppendSocketName(make([]byte, 0, 64), origin.SocketKey, origin.stream))
	return socket
}

func (s *socketState) newHandle() Socket { return Socket{s, s.room.turn.number} }

// isConvertible reports whether the socket is a closed one that a running Migrate may modify.
func (s *socketState) isConvertible() bool {
	return s.closeEvent != nil && s.room.turn.migrationDepth > 0
}

func (s *socketState) saveRecord() {
	if s.closeEvent != nil {
		s.closeEvent.saveSocket(s.room, s.record)
	} else {
		s.room.writeRecord(s.address.toKey(), &s.record)
	}
}

// emitOutput addresses output to the socket, unless that has closed.
func (s *socketState) emitOutput(output protocol.Output) {
	if !s.isClosed {
		output.Socket = s.address.SocketKey
		s.room.turn.emitOutput(output)
	}
}

// findSocket returns the open socket at address, or nil.
func (r *room) findSocket(address socketAddress) *socketState {
	if socket := r.sockets[address]; socket != nil {
		return socket
	}
	var record socketRecord
	if r.readClientRecord(address.toKey(), &record) {
		r.sockets[address] = r.newSocketState(address, record)
	}
	return r.sockets[address]
}

func (r *room) handleOpen(event *app.Event) error {
	address, source := getSenderAddress(event), event.Input.Request
	if r.isStaleAttempt(source) {
		r.turn.emitOutput(staleAttemptStatus.toOutput(address.SocketKey))
		return nil
	}
	if source.IsTransfer() {
		r.handleTransfer(event)
		return nil
	}
	if r.tryReplay(event) {
		return nil
	}
	record := socketRecord{subject: source.Subject, canRebind: source.CanTransfer}
	if record.canRebind {
		record.claimsDigest = source.ClaimsDigest
	}
	record.canReplay = source.CanReplay && r.definition.ResumeGracePeriod > 0
	r.turn.changesReplayNeed = r.turn.changesReplayNeed || record.canReplay
	accept := protocol.Output{Kind: protocol.OutputAccept, Socket: address.SocketKey, CanReplay: record.canReplay}
	if source.Session != "" {
		record.sessionKey = r.chooseSessionKey(source)
		accept.FrameCount, accept.Resumed = r.attachSession(record.sessionKey, address, source.Attempt)
		if len(r.turn.pendingCloses) == 0 {
			r.turn.senderEffectSize = r.turn.size
		}
		if err := r.runPreviousCloseHandlers(); err != nil {
			return err
		}
	}
	request := newRequest(&event.Input)
	object, err := r.routeOpen(request)
	if err != nil {
		return err
	}
	record.objectPrefix = object.prefix
	socket := r.newSocketState(address, record)
	r.sockets[address], r.turn.sender = socket, socket
	initialTurnSize := r.turn.size
	socket.saveRecord()
	acceptIndex := len(r.turn.outputs)
	r.turn.emitOutput(accept)
	if object.parent != nil {
		socket.publishTags()
	}
	r.turn.senderEffectSize += r.turn.size - initialTurnSize
	err = object.handler.OnOpen(object.newHandle(), socket.newHandle(), request)
	isReply := func(output protocol.Output) bool {
		return output.Kind == protocol.OutputSend && output.Socket == accept.Socket
	}
	if !r.turn.hasSharedWrite && !socket.isClosed && slices.ContainsFunc(r.turn.outputs, isReply) {
		r.turn.outputs[acceptIndex].MarkRepeatable(len(r.turn.outputs)-acceptIndex-1, object.definition.OpenSendsSnapshot)
	}
	return err
}

// routeOpen activates the object at request.Path, with the consent of each ancestor.
func (r *room) routeOpen(request *Request) (*objectState, error) {
	object, err := r.activateRoot()
	if err != nil || request.Path == "" {
		return object, err
	}
	for name := range strings.SplitSeq(request.Path, "/") {
		notFound := NewRefusal(&CloseError{r.definition.refusalCode, fmt.Sprintf("child %q does not exist", name)})
		if ValidateChildName(name) != nil || object.depth >= MaxChildDepth {
			return nil, notFound
		}
		initialTurnSize := r.turn.size
		if err := object.handler.OnChildOpen(object.newHandle(), name, request); err != nil {
			return nil, err
		}
		r.turn.hasSharedWrite = r.turn.hasSharedWrite || r.turn.size > initialTurnSize
		prefix, found := object.findChildPrefix(name)
		if !found {
			return nil, notFound
		}
		if object, err = r.activateObject(prefix); err != nil {
			return nil, err
		}
	}
	return object, nil
}

func (r *room) handleFrame(event *app.Event) error {
	socket := r.findSocket(getSenderAddress(event))
	if socket == nil {
		return nil // The room closed or refused the socket while this frame was in flight.
	}
	return r.callObject(socket.record.objectPrefix, func(handler Handler, object Object) error {
		if socket.isClosed {
			return nil // New or Migrate closed it.
		}
		r.turn.sender = socket
		if event.Input.HasToken() {
			return socket.handleToken(object, &event.Input)
		}
		isCounted := socket.record.sessionKey != "" && !event.Input.IsVolatile
		if isCounted {
			r.countSessionFrame(socket.record.sessionKey)
		}
		// The handler may modify the payload, and the event may run again.
		err := handler.OnFrame(object, socket.newHandle(), Frame{Data: event.Input.CopyPayload(), Binary: event.Input.Binary})
		if !errors.Is(err, app.ErrContinueFrame) {
			return err
		}
		r.turn.isFrameContinued = true
		if isCounted {
			r.uncountSessionFrame(socket.record.sessionKey)
		}
		return nil
	})
}

// handleDisconnect removes or suspends the socket of a close event, or sockets of an ended stream.
func (r *room) handleDisconnect(event *app.Event) {
	if event.Kind != app.EventInput {
		r.disconnectStream(event)
		return
	}
	switch socket := r.findSocket(getSenderAddress(event)); {
	case socket == nil || socket.isSuspended():
	case event.Input.MayResume && socket.canResume():
		socket.beginSuspension()
	default:
		socket.removeRecord(getClientStatus(event))
	}
}

func (s *socketState) closeWithStatus(status CloseStatus) {
	s.closeWithOutput(status.toOutput(s.address.SocketKey))
}

// closeWithOutput closes the socket from the room's side.
func (s *socketState) closeWithOutput(output protocol.Output) {
	if status, hasDisconnected := s.findPendingDisconnect(); hasDisconnected {
		s.removeRecord(status)
		return
	}
	s.emitClose(output)
	s.removeRecord(CloseStatus{Code: int(output.Code), Reason: string(output.Payload)})
}

// findPendingDisconnect returns the status with which the turn's event closes the socket, if that event waits for this
// turn's migration. The client closed first, so its status takes precedence over that of Migrate.
func (s *socketState) findPendingDisconnect() (status CloseStatus, found bool) {
	switch event := s.room.turn.event; {
	case len(s.room.turn.getPendingMigrations()) == 0:
		return CloseStatus{}, false
	case event.Kind == app.EventStreamEnd:
		return CloseStatus{Code: CloseAbnormal}, s.address.Gateway == event.Gateway && s.address.stream <= event.Stream
	default:
		return getClientStatus(event), isInput(event, protocol.EventClose) && s.address == getSenderAddress(event)
	}
}

func getClientStatus(event *app.Event) CloseStatus {
	return CloseStatus{Code: int(event.Input.Code), Reason: string(event.Input.Payload)}
}

// emitClose adds the session's frame count to output, and emits it.
func (s *socketState) emitClose(output protocol.Output) {
	if s.record.sessionKey != "" {
		session, _ := s.room.readSession(s.record.sessionKey)
		output.FrameCount = session.frameCount
	}
	s.room.turn.emitOutput(output)
}

// removeRecord deletes the socket's stored state and queues its close event.
func (s *socketState) removeRecord(status CloseStatus) {
	r, key := s.room, s.address.toKey()
	s.endSuspension()
	s.isClosed = true
	delete(r.sockets, s.address)
	r.deleteKey(key)
	s.unindexTags()
	if s.record.originKey != "" {
		r.deleteKey(originPrefix + s.record.originKey)
	}
	if s.record.sessionKey != "" {
		r.detachSession(s.record.sessionKey)
	}
	s.clearPresence()
	closed := &closeRecord{key, s.record, status, r.record.lastID}
	r.turn.pendingCloses = append(r.turn.pendingCloses, closed)
	if r.turn.migrationDepth > 0 { // Migrate may have a handle, and may not have converted the socket yet.
		s.bindCloseEvent(&closeEvent{record: closed})
	}
}
