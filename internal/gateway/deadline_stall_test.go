package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// stallNetwork holds all packets of the gateway's machine for duration. Its last writes to clients are still in flight.
func (g *busyGateway) stallNetwork(duration time.Duration) {
	for _, h := range g.hosts {
		for _, a := range h.attachments {
			a.link.RelaxKeepalives() // as a real host does
		}
	}
	peers := []string{"client", "controller", "host-1", "host-2", "host-3"}
	for _, peer := range peers {
		g.Network.SetBlocked("gateway", peer, true)
	}
	g.runWithTraffic(sweepInterval)
	for _, peer := range peers {
		g.Network.SetBlocked(peer, "gateway", true)
	}
	g.runWithTraffic(duration - sweepInterval)
	g.Network.Heal()
}

func TestStallOfTheMachinesNetworkClosesNoSocketAndNoLink(t *testing.T) {
	for _, duration := range []time.Duration{1500 * time.Millisecond, 3 * time.Second} {
		g := startBusyGateway(t)
		attachmentCount := len(g.host.attachments)
		g.stallNetwork(duration)
		g.runWithTraffic(3 * time.Second)
		assert.Zero(t, countClosed(g.clients), duration)
		assert.Len(t, g.host.attachments, attachmentCount, duration)
	}
}

func TestOnlyAStallThatPostponesClosesIsLogged(t *testing.T) {
	for duration, expectedCount := range map[time.Duration]int{time.Second: 0, 3 * time.Second: 1} {
		g := startBusyGateway(t)
		log := g.captureGatewayLog()
		g.stallNetwork(duration)
		g.runWithTraffic(3 * time.Second)
		assert.Equal(t, expectedCount*len(g.gateway.workers), strings.Count(log.String(), "the network had stalled"), log.String())
	}
}

func TestSocketsCloseSoonAfterAStallIfNoConfirmationFollowsIt(t *testing.T) {
	g := startBusyGateway(t)
	g.isConfirming = false
	g.stallNetwork(3 * time.Second)
	g.runWithTraffic(600 * time.Millisecond)
	assert.Equal(t, len(g.clients), countClosed(g.clients))
}

func TestRoomThatLostItsOwnerEarlyInAStallClosesAtItsEnd(t *testing.T) {
	g := startBusyGateway(t)
	moved, st := g.openSocket(testRoom), g.getStream(testRoom)
	a := g.hosts[st.host.incarnation-1].byStream[st.id]
	g.AfterFunc(3*sweepInterval, func() {
		a.link.Send(&protocol.Detach{
			StreamHeader: protocol.StreamHeader{Stream: st.id, Attempt: st.attempt, Epoch: st.epoch}, Reason: protocol.DetachRetry,
		})
	})
	g.stallNetwork(3 * time.Second)
	g.RunFor(settleTime)
	assert.Equal(t, 1, countClosed([]*client{moved}))
	assert.Zero(t, countClosed(g.clients))
}
