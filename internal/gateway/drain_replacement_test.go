package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestShutdownSpreadsClosesOverAnExplicitDrainDuration(t *testing.T) {
	const socketCount, quarter = 100, 10 * time.Second
	c := startCluster(t, Config{DrainDuration: 4 * quarter})
	clients := c.openSockets("board/idle", socketCount)
	isDone := false
	c.gateway.Shutdown(func(error) { isDone = true })
	for quarterCount := 1; quarterCount <= 4; quarterCount++ {
		c.RunFor(quarter)
		require.InDelta(t, quarterCount*socketCount/4, countClosed(clients), 2)
	}
	c.RunFor(time.Second)
	require.True(t, isDone)
}

func TestReplacedGatewayKeepsItsSocketsUntilTheDrainDurationEnds(t *testing.T) {
	for drainDuration, expectedRetention := range map[time.Duration]time.Duration{0: defaultRetention, time.Minute: time.Minute} {
		c := startCluster(t, Config{DrainDuration: drainDuration})
		clients := c.openSockets("board/idle", 20)
		isDone := false
		c.gateway.Retire(func() { c.gateway.Shutdown(func(error) { isDone = true }) })
		c.RunFor(expectedRetention - time.Second)
		require.Zero(t, countClosed(clients))
		require.Equal(t, protocol.MemberDraining, c.controller.View().FindByID("gateway").State)
		c.RunFor(time.Second)
		require.Equal(t, len(clients), countClosed(clients))
		c.expectClose(clients[0], protocol.CloseGatewayDraining, "draining")
		c.RunFor(time.Second)
		require.True(t, isDone)
	}
}

func TestReplacedGatewayExpiresWithItsLastConnection(t *testing.T) {
	c := startCluster(t, Config{})
	c.openSocket(testRoom)
	hasExpired := false
	c.gateway.Retire(func() { hasExpired = true })
	c.RunFor(time.Second)
	require.False(t, hasExpired)
	c.conns[0].Abort()
	c.RunFor(time.Second)
	require.True(t, hasExpired)
}
