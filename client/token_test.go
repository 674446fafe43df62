package client_test

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/client"
)

func signRoleToken(role string, lifetime time.Duration) (string, error) {
	secret, err := os.ReadFile(getSecretPath())
	if err != nil {
		return "", err
	}
	claims := jwt.MapClaims{"sub": "ada", "room_prefixes": []string{"recorder/"}, "role": role, "exp": time.Now().Add(lifetime).Unix()}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(secret)
}

func TestGatewayAsksForATokenAgainAfterAnError(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int32
	c := joinRoom(t, client.Options{GetToken: func(context.Context) (string, error) {
		if callCount.Add(1) == 2 {
			return "", errors.New("the issuer is unavailable")
		}
		return signRoleToken("editor", 0) // The gateway allows 30 s of clock skew.
	}})
	waitUntil(t, func() bool { return callCount.Load() >= 3 })
	require.NoError(t, c.sendText("record"))
	require.EqualValues(t, 1, c.openCount.Load())
}

func TestNewClaimsReopenASocketWhoseRoomHasNoOnToken(t *testing.T) {
	var role atomic.Value
	role.Store("editor")
	c := joinRoom(t, client.Options{GetToken: func(context.Context) (string, error) { return signRoleToken(role.Load().(string), time.Hour) }})
	role.Store("viewer")
	c.RefreshToken()
	waitUntil(t, func() bool { return c.openCount.Load() == 2 })
	require.Contains(t, c.lastFailure.Load(), "claims changed")
	require.NoError(t, c.sendText("record"))
	require.Zero(t, c.expiryCount.Load())
}
