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

func (s *Socket) getToken(ctx context.Context) (string, error) {
	s.tokenMutex.Lock()
	defer s.tokenMutex.Unlock()
	return s.options.GetToken(ctx)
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
		if token, err := s.getToken(c.ctx); err == nil {
			select {
			case <-c.ctx.Done():
			case messages <- subprotocol.Message{Kind: subprotocol.KindToken, Payload: []byte(token)}.Append(nil):
			}
		}
	}
}
