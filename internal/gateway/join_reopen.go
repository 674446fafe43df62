package gateway

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The log omits what a read-only open sends to its socket. If a crash loses that, the gateway closes
// the socket towards the room and opens it again under a new ID, while the client stays connected.
//
// The invariant is that the client misses only the outputs of the open's own turn, which runs again. Suppose
// that the room broadcasts a message after the first open, and counts the socket as a recipient. The second open
// need not send that message. Any later output for the first ID therefore closes the client with 1013 instead.
// The exception is a broadcast after an open that the application has declared a snapshot, since the second one covers it.

// maxOpenRepetitions bounds the repetitions of one socket's open, because a host at its memory limit can discard every snapshot.
const maxOpenRepetitions = 3

// provisionalOpen is a committed open whose outputs have not reached the client.
// It may have been repeated already, and then its socket has a new ID.
type provisionalOpen struct {
	socket *socket
	// lastSeq is the last output of the open's turn.
	lastSeq uint64
	// isSnapshot says that the outputs of a repeated open make all earlier broadcasts obsolete.
	isSnapshot bool
}

// provisionalOpens has the provisional opens of a stream, by the socket's ID in that open.
type provisionalOpens map[protocol.SocketID]provisionalOpen

func (p *provisionalOpens) addOpen(s *socket, accept *protocol.Output) {
	if *p == nil {
		*p = provisionalOpens{}
	}
	(*p)[s.id] = provisionalOpen{socket: s, lastSeq: accept.GetLastSeqOfOpen(), isSnapshot: accept.IsSnapshot()}
}

func (p *provisionalOpens) removeOpen(id protocol.SocketID) {
	if delete(*p, id); len(*p) == 0 {
		*p = nil // An idle stream holds no map.
	}
}

// observeOutput must precede the application of output. id is the ID of output.Socket on this gateway, or zero.
func (p *provisionalOpens) observeOutput(output *protocol.Output, id protocol.SocketID) {
	if len(*p) == 0 {
		return
	}
	switch output.Kind {
	case protocol.OutputBroadcast:
		for _, recipient := range p.listOpensThatNeedBroadcasts() {
			if recipient != id {
				p.preventRepetition(recipient, output.Seq)
			}
		}
	case protocol.OutputSend, protocol.OutputClose:
		p.preventRepetition(id, output.Seq)
	case protocol.OutputClearPresence:
		p.removeOpen(id) // The room has closed this ID, and sends it nothing more.
	}
}

func (p *provisionalOpens) listOpensThatNeedBroadcasts() (ids []protocol.SocketID) {
	for id, open := range *p {
		if !open.isSnapshot {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// preventRepetition notes that output seq is for the socket id. If the open has been repeated, the client has lost that output.
func (p *provisionalOpens) preventRepetition(id protocol.SocketID, seq uint64) {
	open, exists := (*p)[id]
	if !exists || seq <= open.lastSeq {
		return
	}
	p.removeOpen(id)
	switch s := open.socket; {
	case s.id == id && s.download.hasRepeatableOpen():
		s.download.becomeStreaming()
	case s.id != id && s.state != socketClosed && !s.isDisconnected():
		s.abortOutput(closePayloadLost)
	}
}

// prepareRepeatableAccept precedes the application of outputs[0], whose commit's other outputs follow it. If the open has sent
// a blob, it stays repeatable. If that blob is lost already, the socket gets a new ID, so that none of the outputs reaches it.
func (s *socket) prepareRepeatableAccept(outputs []protocol.Output) {
	accept, st := &outputs[0], s.stream
	openIndex := slices.IndexFunc(st.events, func(event retainedEvent) bool { return event.Socket == s.id })
	if openIndex < 0 {
		return
	}
	hasBlob, hasLostBlob := false, false
	for index := 0; index < len(outputs) && outputs[index].Seq <= accept.GetLastSeqOfOpen(); index++ {
		if output := &outputs[index]; output.Kind == protocol.OutputSend && output.Socket == accept.Socket && output.Blob != nil {
			hasBlob = true
			hasLostBlob = hasLostBlob || st.worker.isBlobHostRemoved(output.Blob)
		}
	}
	if !hasBlob || s.hasSentPlainFrame() || s.isDisconnected() {
		return
	}
	request := st.events[openIndex].Request
	if s.session != nil {
		request = s.session.buildRepeatedRequest(request, accept)
	}
	st.provisionalOpens.addOpen(s, accept)
	if hasLostBlob {
		s.repeatOpen(request)
	} else {
		s.ensureDownload().prefetchOpen(request)
	}
}

// prefetchOpen withholds all output of the socket, even a session's welcome, until its blobs have arrived.
func (d *download) prefetchOpen(request *protocol.Request) {
	d.state = downloadPrefetching
	d.open = request
}

// hasSentPlainFrame reports whether a socket without a session has sent a frame. While
// its open is pending, only those that arrived together with the upgrade request can have been read.
func (s *socket) hasSentPlainFrame() bool { return s.session == nil && s.frameCount > 0 }

// finalizeOpen forgets what a repetition of the socket's open would need.
func (s *socket) finalizeOpen() {
	s.stream.provisionalOpens.removeOpen(s.id)
	if s.session != nil {
		s.session.forgetIDs()
	}
}

// repeatOpen opens the socket again with request if its client cannot notice that, and otherwise closes it.
func (s *socket) repeatOpen(request *protocol.Request) {
	st, w := s.stream, s.stream.worker
	if s.hasSentPlainFrame() || s.state != socketOpen || s.id/protocol.ReopenIncrement >= maxOpenRepetitions {
		s.abortOutput(closePayloadLost)
		return
	}
	if s.isSubscribed() {
		s.discardOutput()
	}
	st.appendEvent(retainedEvent{Event: protocol.Event{Kind: protocol.EventClose, Socket: s.id, Code: protocol.CloseAbnormal}, socket: s})
	delete(w.socketsByID, s.id)
	s.id += protocol.ReopenIncrement
	s.appendOpenEvent(request, s.replyTime) // The client has waited since its upgrade.
}
