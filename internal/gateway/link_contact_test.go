package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatewayIsUnreadyOnlyWithoutBothControllersAndHosts(t *testing.T) {
	c := startCluster(t, Config{})
	c.addHost()
	setBlocked := func(machine string, isBlocked bool) {
		c.Network.SetBlocked("gateway", machine, isBlocked)
		c.Network.SetBlocked(machine, "gateway", isBlocked)
	}
	isUnready := func() bool { return c.gateway.CheckReady() != nil }

	setBlocked("controller", true)
	setBlocked("host-1", true)
	require.False(t, c.RunUntil(time.Minute, isUnready), "host-2 is reachable")

	setBlocked("host-2", true)
	c.RunFor(isolationTimeout + time.Second)
	require.ErrorIs(t, c.gateway.CheckReady(), errIsolated)

	c.RunFor(time.Minute)
	setBlocked("host-1", false)
	require.True(t, c.RunUntil(5*time.Second, func() bool { return !isUnready() }))
}
