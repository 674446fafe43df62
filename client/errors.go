package client

import "errors"

// The reasons why a message is not acknowledged. Test for them with [errors.Is].
// Unless the error also wraps [ErrOutcomeUnknown], the room has not applied the
// message and never will, so it is safe to send again.
var (
	// ErrBufferFull means that the message would exceed [Options.MaxBufferedBytes].
	ErrBufferFull = errors.New("client: send buffer is full")
	// ErrTooLarge means that the message exceeds the gateway's limit, or the whole send buffer.
	ErrTooLarge = errors.New("client: message is too large")
	// ErrHandlerFailed means that the room's handler failed, and its turn was rolled back.
	ErrHandlerFailed = errors.New("client: handler failed")
	// ErrSessionExpired means that the session could not be resumed.
	ErrSessionExpired = errors.New("client: session expired")
	// ErrClosed means that the socket has ended. If the server ended it, the error
	// also wraps a websocket.CloseError.
	ErrClosed = errors.New("client: socket is closed")

	// ErrOutcomeUnknown accompanies another error if the message may have committed, or still may.
	ErrOutcomeUnknown = errors.New("the message's outcome is unknown")
)

var (
	errProtocol           = errors.New("protocol error")
	errUpgradeRefused     = errors.New("upgrade refused")
	errConnectTimeout     = errors.New("connect timeout")
	errLivenessTimeout    = errors.New("liveness timeout")
	errConnectionReplaced = errors.New("another connection has taken the socket")
	errSwitchTimeout      = errors.New("timeout while changing gateways")
)
