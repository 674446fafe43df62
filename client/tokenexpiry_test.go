package client

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

func TestClientThatHasNotBeenAskedSendsATokenAtItsExpiryByTheGatewaysClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getGatewayTime := func() time.Time { return time.Now().Add(time.Hour) }
		callCount := 0
		s := &Socket{options: Options{GetToken: func(context.Context) (string, error) {
			if callCount++; callCount == 2 {
				return "", errors.New("the issuer is unavailable")
			}
			claims := jwt.MapClaims{"exp": getGatewayTime().Add(time.Minute).Unix()}
			return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString([]byte("secret"))
		}}}
		_, err := s.getUpgradeToken(t.Context())
		require.NoError(t, err)
		c := &connection{socket: s, ctx: t.Context(), welcome: &subprotocol.Welcome{UnixMilli: getGatewayTime().UnixMilli()}, welcomeTime: time.Now()}
		messages := make(chan []byte)
		go c.fetchTokens(messages)
		for _, expectedDelay := range []time.Duration{time.Minute + minRefreshInterval, time.Minute} {
			startTime := time.Now()
			<-messages
			require.Equal(t, expectedDelay, time.Since(startTime))
		}
	})
}
