package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const outputDelay = 600 * time.Millisecond

// busyGateway has so many sockets that a loop which is cut off begins to close them after [deadline.MinHandoffLimit].
// Its clients keep it writing, and three hosts confirm its links.
type busyGateway struct {
	*cluster
	clients []*client
	// isConfirming is false while the host's confirmations are lost or wait in a queue.
	isConfirming bool
	stepCount    int
}

func startBusyGateway(t *testing.T) *busyGateway {
	const roomCount, socketsPerRoom = 100, 10
	g := &busyGateway{cluster: startCluster(t, Config{}), isConfirming: true}
	g.addHost()
	g.addHost()
	for index := range roomCount * socketsPerRoom {
		g.clients = append(g.clients, g.dialSocket(fmt.Sprint("board/", index/socketsPerRoom), ""))
	}
	g.RunFor(5 * time.Second)
	for _, w := range g.gateway.workers {
		w.closeSlack.MachineLoopCount = 100
	}
	g.runWithTraffic(time.Second)
	return g
}

func (g *busyGateway) runWithTraffic(duration time.Duration) {
	const socketStride = 25
	for range duration / sweepInterval {
		for index := g.stepCount % socketStride; index < len(g.clients); index += socketStride {
			if g.clients[index].isOpen {
				g.clients[index].sendText("ping") // The gateway answers it, so no frame waits for the host.
			}
		}
		if g.isConfirming {
			g.sendConfirmations()
		}
		g.stepCount++
		g.RunFor(sweepInterval)
	}
}

func (g *busyGateway) sendConfirmations() {
	for _, h := range g.hosts {
		for _, a := range h.attachments {
			a.link.Send(&protocol.Confirmation{Time: int64(g.Now())})
		}
	}
}

// delayOutput makes what the gateway sends to each of peers wait for outputDelay, so their acknowledgments are late.
func (g *busyGateway) delayOutput(peers ...string) {
	for _, peer := range peers {
		g.Network.SetLatency("gateway", peer, simenv.Latency{Min: outputDelay, Max: outputDelay + time.Millisecond})
	}
}

func TestCongestedMachineKeepsItsSocketsIfConfirmationsArriveWithinTheDeadline(t *testing.T) {
	g := startBusyGateway(t)
	g.isConfirming = false
	g.delayOutput("client", "host-1", "host-2", "host-3")
	g.runWithTraffic(1500 * time.Millisecond)
	g.isConfirming = true
	g.Network.Heal()
	g.runWithTraffic(3 * time.Second)
	assert.Zero(t, countClosed(g.clients))
}

func TestCongestedMachineClosesAllSocketsWithinTheDeadlineIfNoConfirmationArrives(t *testing.T) {
	g := startBusyGateway(t)
	g.isConfirming = false
	g.delayOutput("client", "host-1", "host-2", "host-3")
	g.runWithTraffic(protocol.HandoffDeadline - sweepInterval) // The last confirmation was one step earlier.
	g.RunFor(outputDelay)
	assert.Equal(t, len(g.clients), countClosed(g.clients))
}

func TestGatewayThatReachesOnlyItsClientsClosesEarly(t *testing.T) {
	g := startBusyGateway(t)
	g.isConfirming = false
	g.delayOutput("host-1", "host-2", "host-3")
	g.runWithTraffic(deadline.MinHandoffLimit + sweepInterval)
	assert.NotZero(t, countClosed(g.clients))
	g.runWithTraffic(700 * time.Millisecond)
	assert.Equal(t, len(g.clients), countClosed(g.clients))
}

func TestGatewayWithoutLargeRoomsNoticesItsQueueAndPostponesPingsAndPresence(t *testing.T) {
	g := startBusyGateway(t)
	w := g.gateway.workers[0]
	assert.Equal(t, 30*time.Second, w.getPingDelay())
	g.delayOutput("client", "host-1", "host-2", "host-3")
	g.runWithTraffic(time.Second)
	assert.Equal(t, 40*time.Second, w.getPingDelay())
	assert.Equal(t, flow.MaxPresenceInterval, w.overload.GetPresenceInterval(w.loop))
}

func TestRelayedPresenceOfAnOverloadedGatewayWaitsForTheNextWriteToItsHost(t *testing.T) {
	g := startBusyGateway(t)
	sender, st := g.openSocket(testRoom), g.getStream(testRoom)
	a := g.hosts[st.host.incarnation-1].byStream[st.id]
	relay := wire.Append(nil, &protocol.Relay{Match: []string{"cursor"}})
	a.sendOutputs(protocol.Output{Kind: protocol.OutputSetRelay, Socket: a.getSocket(0), Payload: relay})
	g.delayOutput("client", "host-1", "host-2", "host-3")
	g.runWithTraffic(time.Second)
	g.Network.Heal()
	g.runWithTraffic(time.Second) // The queue is gone, and the level holds.

	sendCursor := func(duration time.Duration) (hasArrived bool) {
		messageCount := len(a.messages)
		sender.sendText("cursor")
		g.RunFor(duration)
		return len(a.messages) > messageCount
	}
	arrivals := []bool{sendCursor(settleTime), sendCursor(settleTime)}
	assert.Contains(t, arrivals, false, "a keepalive can carry only one of them")
	assert.True(t, sendCursor(500*time.Millisecond))
}
