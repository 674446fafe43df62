package client

import (
	"context"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// transfer opens the connection that replaces another, while that one keeps serving.
//
// The invariant is that the socket switches only if it has both the last message of the old connection and the
// welcome of the new one, so that the application misses no output. Otherwise it reconnects as after a lost connection.
//
// Suppose that a gateway asks for a transfer, and the load balancer sends the first attempt to that same gateway, which
// refuses it. The second attempt reaches another. The old connection then ends with its last message, and finish returns the new one.
type transfer struct {
	old *connection
	// socketContext is the parent of the new connection, which outlives the old one.
	socketContext context.Context
	// requests has the latest request that runAttempts has not taken.
	requests chan *subprotocol.TransferRequest
	// done is nil until the first request, and is closed when runAttempts has returned. next is then its result, or nil.
	done chan struct{}
	next *connection
	// cancelAttempt closes the connection of any attempt.
	cancelAttempt context.CancelCauseFunc
}

func newTransfer(socketContext context.Context, old *connection) *transfer {
	return &transfer{old: old, socketContext: socketContext}
}

// handleRequest begins the attempts, or extends their time.
func (t *transfer) handleRequest(request *subprotocol.TransferRequest) {
	if t.done == nil {
		ctx, cancel := context.WithCancelCause(t.socketContext)
		t.requests, t.done, t.cancelAttempt = make(chan *subprotocol.TransferRequest, 1), make(chan struct{}), cancel
		go func() {
			defer close(t.done)
			t.next = t.runAttempts(ctx)
		}()
	}
	select {
	case <-t.requests:
	default:
	}
	t.requests <- request
}

// runAttempts returns a connection that has the socket, or nil once the old connection has ended.
func (t *transfer) runAttempts(ctx context.Context) *connection {
	options := &Options{InitialBackoff: subprotocol.MinTransferBackoff, MaxBackoff: subprotocol.MaxTransferBackoff, StableDuration: time.Hour}
	var (
		ticket     string
		deadline   time.Time
		delays     backoff
		retryTimer <-chan time.Time
	)
	for {
		select {
		case <-t.old.ctx.Done():
			return nil
		case request := <-t.requests:
			ticket, deadline, delays = request.Ticket, time.Now().Add(request.GetTimeout()), backoff{options: options}
		case <-retryTimer:
			if time.Now().After(deadline) {
				continue
			}
		}
		next, err := t.old.socket.openConnection(ctx, ticket)
		if err == nil && next.welcome.Transferred {
			return next // The last message follows the old connection's backlog, so only the liveness timeout limits the wait for it.
		}
		if err == nil {
			next.cancel(errProtocol)
		}
		retryTimer = time.After(delays.drawDelay(0))
	}
}

// abandon follows any end of the old connection but its last message.
func (t *transfer) abandon() {
	if t.done != nil {
		t.cancelAttempt(context.Canceled)
		<-t.done
	}
}

// finish follows the last message of the old connection, which has ended. It returns the new one, or the reason to reconnect.
func (t *transfer) finish(endPayload []byte) (*connection, error) {
	if t.done == nil {
		return nil, errConnectionReplaced
	}
	select {
	case <-t.done:
	case <-time.After(subprotocol.SwitchTimeout):
		t.abandon()
		return nil, errSwitchTimeout
	}
	next, s := t.next, t.old.socket
	if next == nil {
		t.abandon()
		return nil, errConnectionReplaced
	}
	next.switchMessage = subprotocol.EncodeSwitch(endPayload, next.welcome)
	context.AfterFunc(next.ctx, func() { t.cancelAttempt(context.Canceled) })
	if err := s.updateBuffer(next.takeOverBuffer); err != nil {
		t.abandon()
		return nil, err
	}
	s.raiseEpoch(next.welcome.Epoch)
	return next, nil
}
