package gateway

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// prepareRepeatableAccept precedes the application of outputs[0], whose commit's other outputs follow
// it. If they lack a payload for the socket, it gets a new ID, so that none of them reaches it.
func (s *socket) prepareRepeatableAccept(outputs []protocol.Output) {
	accept, events := &outputs[0], s.stream.events
	openIndex := slices.IndexFunc(events, func(event retainedEvent) bool { return event.Socket == s.id })
	if openIndex < 0 {
		return
	}
	request, isFirstMessage := events[openIndex].Request, s.session == nil
	for index := range outputs {
		output := &outputs[index]
		isReply := output.Kind == protocol.OutputSend && output.Socket == accept.Socket
		switch {
		case isReply && output.Blob != nil && s.stream.worker.isBlobLost(output.Blob):
			if s.session != nil {
				request = s.session.buildRepeatedRequest(request, accept)
			}
			s.repeatableOpen = request
			s.handleLostPayload()
			return
		case isReply && output.Blob != nil && isFirstMessage:
			s.repeatableOpen = request
		}
		isFirstMessage = isFirstMessage && !isReply && output.Kind != protocol.OutputBroadcast
	}
}

// handleLostPayload opens the socket again if its client cannot notice that, and otherwise closes it.
func (s *socket) handleLostPayload() {
	st, w, request := s.stream, s.stream.worker, s.repeatableOpen
	if request == nil || s.frameCount > 0 || s.state != socketOpen {
		s.abortOutput(closeBlobLost)
		return
	}
	if s.isSubscribed() {
		s.discardOutput()
	}
	st.appendEvent(retainedEvent{Event: protocol.Event{Kind: protocol.EventClose, Socket: s.id, Code: protocol.CloseAbnormal}, socket: s})
	delete(w.socketsByID, s.id)
	s.id += protocol.ReopenIncrement
	s.appendOpenEvent(request)
	// The client has waited since its upgrade.
	st.events[len(st.events)-1].acceptTime = s.replyTime
	st.expiry.recordWait(s.replyTime)
}
