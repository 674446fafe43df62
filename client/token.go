package client

import (
	"context"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

// minRefreshInterval is the least time between two tokens that nobody has asked for.
const minRefreshInterval = 5 * time.Second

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
	return s.fetchToken(ctx)
}

// getTokenMessage returns the message that presents a new token on an open connection.
func (s *Socket) getTokenMessage(ctx context.Context) ([]byte, error) {
	s.tokenMutex.Lock()
	defer s.tokenMutex.Unlock()
	token, err := s.fetchToken(ctx)
	if err != nil {
		return nil, err
	}
	message := subprotocol.Message{Kind: subprotocol.KindToken, Payload: []byte(token)}.Append(nil)
	s.lastTokenMessage.Store(&message)
	return message, nil
}

// fetchToken must be called with tokenMutex.
func (s *Socket) fetchToken(ctx context.Context) (string, error) {
	token, err := s.options.GetToken(ctx)
	if err == nil {
		s.lastToken.Store(&token)
	}
	return token, err
}

// waitForExpiry returns a channel that fires when token reaches its claim "exp" by the gateway's clock, or nil if either is unknown.
// The gateway asks earlier, but its request can wait behind a download.
func (c *connection) waitForExpiry(token string) <-chan time.Time {
	var claims jwt.RegisteredClaims
	if _, _, err := jwt.NewParser().ParseUnverified(token, &claims); err != nil || claims.ExpiresAt == nil || c.welcome.UnixMilli == 0 {
		return nil
	}
	gatewayTime := time.UnixMilli(c.welcome.UnixMilli).Add(time.Since(c.welcomeTime))
	return time.After(max(claims.ExpiresAt.Sub(gatewayTime), minRefreshInterval))
}

// fetchTokens passes a message to the writer for each request. After an error of GetToken, the gateway asks again.
func (c *connection) fetchTokens(messages chan<- []byte) {
	s := c.socket
	token := *s.lastToken.Load()
	for {
		select {
		case <-c.ctx.Done():
			return
		case <-s.tokenRequests:
		case <-c.waitForExpiry(token):
		}
		if message, err := s.getTokenMessage(c.ctx); err == nil {
			token = string(message[1:])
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
