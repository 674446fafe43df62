package client

import (
	"context"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// RefreshToken presents the result of [Options.GetToken] on the open connection, so that the room sees its claims. It does not
// wait for that, and does nothing without GetToken. The socket also does this by itself, when the gateway asks before an expiry.
func (s *Socket) RefreshToken() {
	select {
	case s.tokenRequests <- struct{}{}:
	default:
	}
}

// getUpgradeToken returns the token of an attempt, which supersedes all earlier ones.
func (s *Socket) getUpgradeToken(ctx context.Context) (string, error) {
	s.tokenMutex.Lock()
	defer s.tokenMutex.Unlock()
	s.lastTokenMessage.Store(nil)
	return s.options.GetToken(ctx)
}

// getTokenMessage returns the message that presents a new token on an open connection.
func (s *Socket) getTokenMessage(ctx context.Context) ([]byte, error) {
	s.tokenMutex.Lock()
	defer s.tokenMutex.Unlock()
	token, err := s.options.GetToken(ctx)
	if err != nil {
		return nil, err
	}
	message := subprotocol.Message{Kind: subprotocol.KindToken, Payload: []byte(token)}.Append(nil)
	s.lastTokenMessage.Store(&message)
	return message, nil
}

// fetchTokens passes a message to the writer for each request. After an error of GetToken, the gateway asks again.
func (c *connection) fetchTokens(messages chan<- []byte) {
	s := c.socket
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-s.tokenRequests:
		}
		if message, err := s.getTokenMessage(c.ctx); err == nil {
			select {
			case <-c.ctx.Done():
			case messages <- message:
			}
		} else if c.ctx.Err() != nil {
			s.RefreshToken() // The next connection takes the request.
			return
		}
	}
}
