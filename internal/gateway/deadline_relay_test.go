package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startLongLinkWait returns a viewer and a sender whose link was lost 4 s ago. The host has not answered the next attach.
func startLongLinkWait(t *testing.T) (c *cluster, viewer, sender *client) {
	c = startCluster(t, Config{})
	c.controller.ConfirmsHosts = true
	viewer, sender = c.openSocket(testRoom), c.openSocket(testRoom)
	c.addHost()
	c.host.onAttach, c.host.isHolding = ignoreAttach, true
	sender.Send([]byte("edit"), false)
	c.host.getLastAttachment().link.Close()
	c.RunFor(4 * time.Second)
	require.True(t, viewer.isOpen && sender.isOpen)
	return c, viewer, sender
}

func TestReconnectToAConfirmedOwnerIsNoHandoff(t *testing.T) {
	c, viewer, sender := startLongLinkWait(t)
	c.host.acceptAttach(c.host.getLastAttachment())
	c.RunFor(3 * time.Second)
	require.True(t, viewer.isOpen && sender.isOpen)
}

func TestConfirmedOwnerThatRefusesLinksCausesNoAttachElsewhere(t *testing.T) {
	c, _, _ := startLongLinkWait(t)
	c.Network.SetBlocked("host-1", "gateway", true)
	c.RunFor(4 * time.Second)
	require.Empty(t, c.hosts[1].attachments)
}

func TestLongLinkWaitEndsAtTheFirstSignOfAHandoff(t *testing.T) {
	for name, test := range map[string]struct {
		signalHandoff func(*cluster, *attachment)
		timeout       time.Duration
	}{
		"replay of a new epoch": {func(c *cluster, a *attachment) {
			c.host.epoch++
			a.link.Send(&protocol.Attached{StreamHeader: a.getHeader(), ReplaySeq: a.lastOutputSeq + 1})
			a.sendOutputs(newBroadcast("late"))
		}, settleTime},
		"detach":             {func(_ *cluster, a *attachment) { a.sendDetach(protocol.DetachRetry) }, settleTime},
		"eviction":           {func(c *cluster, _ *attachment) { c.controller.RemoveMember(c.host.ID) }, settleTime},
		"no claim":           {func(c *cluster, _ *attachment) { c.controller.ConfirmsHosts = false }, sweepInterval + settleTime},
		"lost controller":    {func(c *cluster, _ *attachment) { c.Network.SetBlocked("controller", "gateway", true) }, protocol.MaxRelayedConfirmationAge + settleTime},
		"only stall timeout": {func(*cluster, *attachment) {}, stallLimit - 4*time.Second + settleTime},
	} {
		t.Run(name, func(t *testing.T) {
			c, viewer, sender := startLongLinkWait(t)
			test.signalHandoff(c, c.host.getLastAttachment())
			c.RunFor(test.timeout)
			require.Equal(t, closeLinkStalled.reason, viewer.reason)
			require.Empty(t, viewer.messages)
			require.Equal(t, protocol.CloseTryAgainLater, sender.code)
		})
	}
}
