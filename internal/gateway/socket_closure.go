package gateway

import (
	"strings"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// closure is the reason for closing a socket or failing an HTTP request.
type closure struct {
	code   protocol.CloseCode
	cause  string // a metric label, from a fixed set
	reason string // for the client
}

// roomReasonPrefix precedes a room's reason that a client would otherwise take for a statement of the gateway.
const roomReasonPrefix = "room: "

// encodePayload returns the payload of a socket's Close frame. Only an echo can have the reserved reason.
func (c closure) encodePayload() []byte {
	reason := websocket.SanitizeCloseReason(c.reason)
	if c.cause != causeClient && strings.HasPrefix(reason, protocol.CloseReasonCommitted) {
		reason = roomReasonPrefix + reason
	}
	return websocket.EncodeClose(c.code, reason)
}

// Causes that several places report.
const (
	causeClient         = "client"
	causeConnectionLost = "connection_lost"
	causeProtocolError  = "protocol_error"
	causeInvalidRequest = "invalid_request"
	causeOverload       = "overload"
	causeRoom           = "room"
	causeSocketLimit    = "socket_limit"
)

var (
	closeDraining         = closure{protocol.CloseGatewayDraining, "draining", errDraining.Error()}
	closeRebalancing      = closure{protocol.CloseGatewayDraining, "rebalancing", "gateway is rebalancing"}
	closeDrainTimeout     = closure{protocol.CloseTryAgainLater, "drain_timeout", "overload: messages did not commit before the gateway's shutdown"}
	closeInputUnconfirmed = closure{protocol.CloseTryAgainLater, causeRoom, "the room closed the socket: its last messages may not have committed"}
	closeNotMember        = closure{protocol.CloseTryAgainLater, "not_member", "gateway has not joined the cluster"}
	closeGatewayRemoved   = closure{protocol.CloseTryAgainLater, "gateway_removed", "gateway was removed from the cluster"}
	closeGatewaySuspended = closure{protocol.CloseTryAgainLater, "gateway_suspended", "gateway was suspended: its process did not run"}
	closeHandoffTimeout   = closure{protocol.CloseTryAgainLater, "handoff_timeout", "handoff timeout: the room has no reachable owner"}
	closeStalled          = closure{protocol.CloseTryAgainLater, "stall_timeout", "overload: the room stopped committing in time"}
	closeLinkStalled      = closure{protocol.CloseTryAgainLater, "stall_timeout", "overload: the link to the room's owner has stalled"}
	closeStreamEnded      = closure{protocol.CloseTryAgainLater, "stream_ended", "the room ended this gateway's stream"}
	closeOutputLost       = closure{protocol.CloseTryAgainLater, "output_lost", "lost output: the gateway fell behind the room"}
	closePayloadLost      = closure{protocol.CloseTryAgainLater, "output_lost", "lost output: a message is no longer available"}
	closeStorageFull      = closure{protocol.CloseTryAgainLater, "storage_full", "storage full: the stores accept no writes"}
	closeOutputLag        = closure{protocol.CloseTryAgainLater, "output_lag", "overload: the gateway cannot send the room's output in time"}
	closeSlowReader       = closure{protocol.CloseTryAgainLater, "slow_reader", "slow reader: too much output is queued"}
	closePeerTimeout      = closure{protocol.CloseTryAgainLater, "peer_timeout", "ping timeout"}
	closeMessageTimeout   = closure{protocol.CloseTryAgainLater, "peer_timeout", "timeout while receiving a message"}
	closeUnknownType      = closure{protocol.ClosePolicyViolation, "unknown_type", "unknown room type"}

	refuseDraining       = closure{protocol.CloseTryAgainLater, closeDraining.cause, closeDraining.reason}
	refuseDegraded       = closure{protocol.CloseTryAgainLater, "degraded", "overload: the gateway is degraded"}
	refuseGatewayFull    = closure{protocol.CloseTryAgainLater, causeSocketLimit, "overload: the gateway is at its socket limit"}
	refuseRoomFull       = closure{protocol.CloseTryAgainLater, causeSocketLimit, "overload: the room is at its socket limit"}
	refuseAddressFull    = closure{protocol.CloseTryAgainLater, causeSocketLimit, "overload: the client's address is at its socket limit in this room"}
	refuseSubjectFull    = closure{protocol.CloseTryAgainLater, causeSocketLimit, "overload: the token's subject is at its socket limit"}
	refuseJoins          = closure{protocol.CloseTryAgainLater, causeOverload, "overload: too many joins"}
	refuseKeyUnavailable = closure{protocol.CloseTryAgainLater, "key_unavailable", "the token's key is not in the key set, or cannot be fetched now"}
	refuseEarlyInput     = closure{protocol.CloseTryAgainLater, "not_authorized", "no token among the first messages"}
	refuseBuffersFull    = closure{protocol.CloseTryAgainLater, causeOverload, "overload: the buffers for this room are full"}
)
