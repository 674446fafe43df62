package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/coder/websocket"
)

const firstApplicationCode = 3000

// runConnections runs one connection after another, and returns the error that ends the socket.
func (s *Socket) runConnections(ctx context.Context) error {
	backoff := backoff{options: &s.options}
	for {
		openDuration, cause := s.runConnection(ctx)
		if err := s.updateBuffer(func() error { return s.detachTransport(cause) }); err != nil {
			return err
		}
		if ctx.Err() != nil || !s.isRetryable(cause) {
			return cause
		}
		s.lastAttemptError = cause
		delay := backoff.drawDelay(openDuration)
		if s.options.OnReconnecting != nil {
			s.options.OnReconnecting(cause, delay)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return cause
		}
	}
}

// detachTransport drops the message whose handler failed, if cause names one. The caller holds the mutex.
func (s *Socket) detachTransport(cause error) error {
	wasAccepted := s.transport != nil
	s.transport, s.nextTransport = nil, nil
	if status, _ := errors.AsType[websocket.CloseError](cause); wasAccepted && status.Code == websocket.StatusInternalError {
		var failedNumber uint64
		if _, err := fmt.Sscanf(status.Reason, "frame %d:", &failedNumber); err == nil {
			return s.buffer.failMessage(failedNumber)
		}
	}
	return nil
}

func (s *Socket) isRetryable(cause error) bool {
	status, hasStatus := errors.AsType[websocket.CloseError](cause)
	if !hasStatus {
		return !errors.Is(cause, errProtocol) && !errors.Is(cause, errUpgradeRefused) && !errors.Is(cause, websocket.ErrMessageTooBig)
	}
	switch status.Code {
	case websocket.StatusGoingAway, websocket.StatusNoStatusRcvd, websocket.StatusInternalError,
		websocket.StatusServiceRestart, websocket.StatusTryAgainLater, websocket.StatusBadGateway:
		return true
	default:
		return status.Code >= firstApplicationCode && s.options.ShouldReconnect != nil && s.options.ShouldReconnect(status)
	}
}

// isPermanentStatus reports whether an HTTP status blames the request itself, so that repeating it cannot succeed.
func isPermanentStatus(status int) bool {
	switch status {
	case http.StatusRequestTimeout, http.StatusMisdirectedRequest, http.StatusTooEarly, http.StatusTooManyRequests:
		return false
	default:
		return status >= http.StatusBadRequest && status < http.StatusInternalServerError
	}
}

// backoff is exponential, with jitter. A connection that opens and fails soon afterwards does not reset it.
type backoff struct {
	options    *Options
	upperBound time.Duration
}

// drawDelay returns the delay after a connection that was open for openDuration,
// which is zero for a failed attempt.
func (b *backoff) drawDelay(openDuration time.Duration) time.Duration {
	if b.upperBound == 0 || openDuration >= b.options.StableDuration {
		b.upperBound = min(b.options.InitialBackoff, b.options.MaxBackoff)
	} else {
		b.upperBound += min(b.upperBound, b.options.MaxBackoff-b.upperBound)
	}
	return b.upperBound - rand.N(b.upperBound/2+1)
}
