package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// A transfer moves a session's socket between gateways. Package subprotocol has the conversation with
// the client, and [protocol.Rebind] the room's part. The two gateways exchange no message.
//
// The invariant is that the old gateway sends its last message only behind all of the socket's output before the rebind.
// That message is queued like the room's Close frame, so whatever discards output discards it too, and the client then resumes.
//
// Suppose that a draining gateway asks a client, which never answers. Its socket works as before until
// transferTimeout, and then closes with 1012 like that of any other client.

const (
	// transferTimeout covers the time in which a load balancer notices that a gateway is not ready.
	transferTimeout = 10 * time.Second
	// transferPostponement is how often a request checks whether its client can take it.
	transferPostponement = 50 * time.Millisecond
	// conversionEndDelay is the time without a step after which a room's migration or revert counts as finished.
	conversionEndDelay = 2 * time.Second
	// ticketFormat encodes the [protocol.SocketKey] of the connection to replace.
	ticketFormat = "%x-%x"
)

var (
	closeTransferred = closure{protocol.CloseTryAgainLater, "transferred", "session transferred"}
	// closeTransferRefused ends only the second connection of a client, which keeps or has already closed its first.
	closeTransferRefused = closure{protocol.CloseTryAgainLater, "transfer_refused", protocol.CloseReasonTransferRefused}

	refuseOwnTicket   = closure{protocol.CloseTryAgainLater, "own_transfer", "transfer refused: the socket is on this gateway"}
	refuseEarlyFormat = closure{protocol.CloseTryAgainLater, causeInvalidRequest, "transfer refused: the stored format is below 6"}
)

// transferState says whether a session can be asked to move.
type transferState uint8

const (
	transferUnsupported transferState = iota
	transferPossible
	// transferRequested lasts for transferTimeout, which begins again while the room migrates or reverts.
	transferRequested
)

// arrival is the state of a socket that a transfer or a replay has brought to this gateway.
type arrival struct {
	protocol.Rebind
	arrivalPresence
	// expectsResend says that the next volatile message for the room may be the one of session.volatileDigest.
	expectsResend bool
}

// getArrival returns nil for a socket that has opened on this connection.
func (s *socket) getArrival() *arrival {
	if s.session == nil {
		return nil
	}
	return s.session.arrival
}

// isAwaitingSwitch accepts a nil receiver.
func (a *arrival) isAwaitingSwitch() bool { return a != nil && a.switchTime == 0 }

// The old gateway.

// hasTransferTarget reports whether the view has another gateway that takes sockets.
func (w *worker) hasTransferTarget() bool {
	return w.view != nil && slices.ContainsFunc(w.view.ListMembers(protocol.RoleGateway), func(member *protocol.Member) bool {
		return member.Incarnation != w.incarnation && member.State == protocol.MemberActive
	})
}

func (s *socket) canTransfer() bool {
	return s.session != nil && s.session.transfer != transferUnsupported && s.state == socketOpen && !s.isDraining() && !s.isDisconnected()
}

func (s *socket) isTransferRequested() bool {
	return s.session != nil && s.session.transfer == transferRequested
}

// requestTransfers asks up to maxCount of the stream's sockets to move to another gateway, and returns their number.
// It skips those that cannot, and those that were asked within transferTimeout. One that does not move stays open.
func (st *stream) requestTransfers(maxCount int) (count int) {
	if st.sessionCount == 0 || !st.worker.hasTransferTarget() {
		return 0
	}
	for _, s := range st.sockets.sockets {
		if count < maxCount && s.canTransfer() && !s.isTransferRequested() {
			s.requestTransfer(func() {})
			count++
		}
	}
	return count
}

// transferOrDrain removes the socket from this gateway: by a transfer if that succeeds in time, and otherwise with closeStatus.
func (s *socket) transferOrDrain(closeStatus closure) {
	if s.canTransfer() && s.stream.worker.hasTransferTarget() {
		s.requestTransfer(func() { s.beginDrain(closeStatus) })
	} else {
		s.beginDrain(closeStatus)
	}
}

// requestTransfer calls onTimeout if the socket is still open after a transferTimeout without a step of a conversion.
// A room rebinds no socket before the last step.
func (s *socket) requestTransfer(onTimeout func()) {
	loop := s.stream.worker.loop
	requestTime := loop.Now()
	s.session.transfer = transferRequested
	s.queueTransferRequest(requestTime.Add(transferTimeout))
	loop.AfterFunc(transferTimeout, func() {
		if s.canTransfer() && s.stream.conversionTime > requestTime {
			s.requestTransfer(onTimeout)
		} else if s.state == socketOpen {
			s.session.transfer = transferPossible
			onTimeout()
		}
	})
}

// queueTransferRequest waits until the socket's ID is final, and until this gateway knows the presence that the client has.
// It also waits for the end of a conversion, which could outlast the client's attempt.
func (s *socket) queueTransferRequest(deadline env.Instant) {
	w := s.stream.worker
	switch timeout := deadline.Sub(w.loop.Now()); {
	case !s.canTransfer() || timeout <= 0:
	case s.isOpenPending() || s.getArrival().isReconciling() || s.stream.isConverting(w.loop.Now()):
		w.loop.AfterFunc(transferPostponement, func() { s.queueTransferRequest(deadline) })
	default:
		s.stream.flushPresence() // The new gateway needs the values to verify the client's summary.
		request := &subprotocol.TransferRequest{Ticket: s.formatTicket(), TimeoutMilliseconds: timeout.Milliseconds()}
		s.queueFrame(websocket.OpText, subprotocol.Message{Kind: subprotocol.KindTransfer, Transfer: request}.Append(nil))
	}
}

// queueLastMessage follows the room's rebind of the socket to another connection.
func (s *socket) queueLastMessage() {
	if safeguard.IsRemoved(safeguard.TransferOrder) {
		s.discardOutput()
	}
	// A client discards a summary above the size limit of its messages.
	const summaryOverhead = 1
	maxCount := s.stream.worker.getMaxMessageSize(s.stream.room)/listedValueOverhead - summaryOverhead
	summary, isComplete := s.summarizePresence(min(max(maxCount, 0), maxListedValues))
	if !isComplete {
		s.queueClose(closePayloadLost)
		return
	}
	summary.volatileDigest = s.getHandledVolatileDigest()
	s.queueFrame(websocket.OpText, subprotocol.Message{Kind: subprotocol.KindEnd, Payload: summary.encodeSummary()}.Append(nil))
	s.queueClose(closeTransferred)
}

// The new gateway.

// parseTicket returns the zero value for an empty ticket.
func parseTicket(ticket string) (key protocol.SocketKey, _ *httpwire.Error) {
	if ticket == "" {
		return key, nil
	}
	if _, err := fmt.Sscanf(ticket, ticketFormat, &key.Gateway, &key.ID); err != nil || key.ID == 0 {
		return key, httpwire.NewError(http.StatusBadRequest, "the parameter %s is not the ticket of a gateway", subprotocol.TransferParameter)
	}
	return key, nil
}

// checkTransfer precedes the join of request, and removes what the view's format does not allow.
func (w *worker) checkTransfer(request *protocol.Request) (refusal closure, isRefused bool) {
	switch {
	case request.IsTransfer() && request.Replaces.Gateway == w.incarnation:
		return refuseOwnTicket, true
	case w.view.Format >= protocol.Format6:
	case request.IsTransfer():
		return refuseEarlyFormat, true
	default:
		request.Attempt, request.CanTransfer, request.CanReplay, request.Cursor = 0, false, false, nil
	}
	return closure{}, false
}

// applyRebind is the counterpart of an accept, for a socket that the room has moved to this connection.
func (s *socket) applyRebind(output *protocol.Output) {
	arrived := new(arrival)
	if s.session == nil || wire.Decode(output.Payload, &arrived.Rebind) != nil {
		s.abortOutput(closePayloadLost)
		return
	}
	s.session.arrival, arrived.rebindSeq = arrived, output.Seq
	s.beginArrival(arrived)
	s.subscribeToBroadcasts()
	s.queueWelcome(&protocol.Output{Resumed: true, CanReplay: arrived.CanReplay, FrameCount: output.FrameCount})
}

// completeSwitch takes the first message after the welcome of a transfer.
func (s *socket) completeSwitch(message subprotocol.Message) {
	if message.Kind != subprotocol.KindSwitch {
		message.Payload = nil
	}
	s.adoptSummary(message.Payload)
}
