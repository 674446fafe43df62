package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestHostStaysLaggingAcrossALostLinkUntilItConfirms(t *testing.T) {
	c := startCluster(t, Config{})
	viewer := c.openSocket(testRoom)
	a, start := c.host.getLastAttachment(), c.Now()
	c.repeatConfirmation(a, laggingHostThreshold+maxLagAllowance+2*sweepInterval, func() env.Instant { return start })
	c.host.onAttach = ignoreAttach
	a.link.Close()
	for range 4 {
		c.RunFor(sweepInterval)
		require.Equal(t, []protocol.Incarnation{c.host.Incarnation}, c.gateway.sumStatistics().hosts.lagging)
	}
	require.NotSame(t, a.link, c.host.getLastAttachment().link)
	c.host.acceptAttach(c.host.getLastAttachment())
	c.repeatConfirmation(c.host.getLastAttachment(), 2*sweepInterval, c.Now)
	require.Empty(t, c.gateway.sumStatistics().hosts.lagging)
	require.True(t, viewer.isOpen)
}

func TestLostLinkIsNoEvidenceAgainstAConfirmedHostOnceATakeoverWouldBeLate(t *testing.T) {
	c := startCluster(t, Config{})
	c.controller.ConfirmsHosts = true
	c.openSocket(testRoom)
	c.host.getLastAttachment().link.Close()
	c.waitUntil(func() bool { return c.getStream(testRoom).state != streamAttached })
	c.Network.SetBlocked("host-1", "gateway", true)
	c.RunFor(maxTakeoverLag - 2*sweepInterval)
	require.NotEmpty(t, c.gateway.sumStatistics().hosts.lagging)
	c.RunFor(time.Second)
	require.Empty(t, c.gateway.sumStatistics().hosts.lagging)
}
