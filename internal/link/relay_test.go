package link_test

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// relayCluster has a gateway that redials its link to a host, and two stores that can relay it.
type relayCluster struct {
	*simenv.World
	gateway, host *peer
	relays        map[string]*simenv.Process // by address
	link          *link.Link
	dialCount     int
}

func startRelayCluster(t *testing.T) *relayCluster {
	c := &relayCluster{relays: map[string]*simenv.Process{}}
	c.World, c.gateway, c.host = startPeers(t)
	view := &protocol.View{Cluster: 1, Members: []protocol.Member{
		{ID: "host", Role: protocol.RoleHost, Address: hostAddress},
		{ID: "store-0", Role: protocol.RoleStore, Address: "store-0:1"},
		{ID: "store-1", Role: protocol.RoleStore, Address: "store-1:1"},
	}}
	for _, member := range view.Members[1:] {
		c.relays[member.Address] = startRelay(t, c.World, view, member)
	}
	c.gateway.SetView(view, &node.Config{})
	return c
}

func startRelay(t *testing.T, world *simenv.World, view *protocol.View, member protocol.Member) *simenv.Process {
	process := world.NewProcess(string(member.ID))
	endpoint := link.NewEndpoint(process, protocol.Identity{Node: member.ID}, nil, slog.New(slog.DiscardHandler))
	endpoint.SetView(view, &node.Config{})
	_, err := endpoint.Listen(member.Address, func(*link.Link) link.Handler { return nil })
	require.NoError(t, err)
	return process
}

func (c *relayCluster) runFor(duration time.Duration) {
	for range duration / (10 * time.Millisecond) {
		if c.link == nil || c.link.IsClosed() {
			c.link = c.gateway.Dial(hostAddress, hostIncarnation, protocol.ClassData, c.gateway)
			c.dialCount++
		}
		c.RunFor(10 * time.Millisecond)
	}
}

func (c *relayCluster) setCut(isCut bool) {
	c.Network.SetBlocked("gateway", "host", isCut)
	c.Network.SetBlocked("host", "gateway", isCut)
}

func (c *relayCluster) requireRelay(t *testing.T) (address string) {
	t.Helper()
	require.True(t, c.link.IsEstablished())
	require.EqualValues(t, "host", c.link.Peer().Node)
	require.Len(t, c.gateway.ListDetours(), 1)
	return c.gateway.ListDetours()[0].Relay
}

func TestLinkTakesARelayAndReturnsAfterTheFault(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*relayCluster)
		maxPause    time.Duration
	}{
		"cut":          {func(c *relayCluster) { c.setCut(true) }, 900 * time.Millisecond},
		"rejection":    {func(c *relayCluster) { c.Network.RejectConnections("gateway", "host") }, 200 * time.Millisecond},
		"incoming cut": {func(c *relayCluster) { c.Network.SetBlocked("host", "gateway", true) }, 900 * time.Millisecond},
		"outgoing cut": {func(c *relayCluster) { c.Network.SetBlocked("gateway", "host", true) }, 1300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := startRelayCluster(t)
			c.runFor(time.Second)
			test.injectFault(c)
			c.link.Send(&protocol.BlobRelease{})
			c.runFor(test.maxPause)
			c.requireRelay(t)

			c.host.messages, c.dialCount = nil, 0
			var sent []protocol.Message
			for offset := uint64(0); !c.link.IsCongested(); offset++ {
				sent = append(sent, &protocol.BlobData{Offset: offset, Data: make([]byte, 1+offset*997)})
				c.link.Send(sent[offset])
			}
			c.runFor(time.Minute)
			require.Equal(t, sent, c.host.messages)
			require.Zero(t, c.dialCount)

			c.Network.Heal()
			c.runFor(6 * time.Second)
			require.Empty(t, c.gateway.ListDetours())
			require.True(t, c.link.IsEstablished())
		})
	}
}

// The host keeps sending, and its probes echo the gateway's last one from before the cut.
func TestOutgoingCutIsDetectedFromOneLostMessage(t *testing.T) {
	for delay := 10 * time.Millisecond; delay < 500*time.Millisecond; delay += 20 * time.Millisecond {
		c := startRelayCluster(t)
		c.runFor(time.Second)
		c.link.Send(&protocol.BlobRelease{})
		c.runFor(time.Second)
		c.host.lastLink.RelaxKeepalives()
		c.runFor(time.Second)
		c.link.Send(&protocol.BlobRelease{})
		c.runFor(delay)
		c.Network.SetBlocked("gateway", "host", true)
		c.link.Send(&protocol.BlobRelease{})
		c.runFor(900 * time.Millisecond)
		c.requireRelay(t)
	}
}

func TestResumedLinkTakesARelayAroundAnUnnoticedCut(t *testing.T) {
	c := startRelayCluster(t)
	c.runFor(time.Second)
	c.link.RelaxKeepalives()
	c.runFor(time.Second)
	c.setCut(true)
	c.runFor(5 * time.Second)
	require.Empty(t, c.gateway.ListDetours())
	c.link.ResumeKeepalives()
	c.runFor(400 * time.Millisecond)
	c.requireRelay(t)
}

func TestCutBetweenConnectAndHelloTakesARelay(t *testing.T) {
	for delay := time.Millisecond; delay < 25*time.Millisecond; delay += 2 * time.Millisecond {
		c := startRelayCluster(t)
		c.Network.Latency = simenv.Latency{Min: 5 * time.Millisecond, Max: 5 * time.Millisecond}
		c.link = c.gateway.Dial(hostAddress, hostIncarnation, protocol.ClassData, c.gateway)
		c.RunFor(delay)
		c.setCut(true)
		c.runFor(900 * time.Millisecond)
		c.requireRelay(t)
	}
}

func TestLinkLeavesAFailedRelay(t *testing.T) {
	for _, failRelay := range []func(*simenv.Process){(*simenv.Process).Kill, (*simenv.Process).Pause} {
		c := startRelayCluster(t)
		c.setCut(true)
		c.runFor(time.Second)
		first := c.requireRelay(t)
		failRelay(c.relays[first])
		c.runFor(time.Second)
		require.NotEqual(t, first, c.requireRelay(t))
	}
}

func TestRelayPushesBackOnTheSender(t *testing.T) {
	c := startRelayCluster(t)
	c.setCut(true)
	c.runFor(time.Second)
	c.host.process.Pause()
	c.link.Send(&protocol.BlobData{Data: make([]byte, 8<<20)})
	c.runFor(100 * time.Millisecond)
	require.Greater(t, c.link.Backlog(), 7<<20)
}

func TestPausedPeerChangesNoRoute(t *testing.T) {
	c := startRelayCluster(t)
	c.Network.Latency = simenv.Latency{Min: time.Millisecond, Max: 2 * time.Millisecond}
	for duration := 100 * time.Millisecond; duration < 5*time.Second; duration += 70 * time.Millisecond {
		c.host.process.Pause()
		c.runFor(duration)
		c.host.process.Resume()
		c.runFor(time.Second)
		require.Empty(t, c.gateway.ListDetours(), duration)
	}
}

func TestConnectionInRetransmissionBackoffIsReplaced(t *testing.T) {
	c := startRelayCluster(t)
	c.runFor(time.Second)
	stalled := c.link
	c.Network.SetLoss("gateway", "host", 0.999999) // The connection stalls only after three losses in a row.
	stalled.Send(&protocol.BlobRelease{})
	c.runFor(10 * time.Millisecond)
	c.Network.Heal()
	c.runFor(1300 * time.Millisecond)
	require.True(t, stalled.IsClosed())
	require.True(t, c.link.IsEstablished())
	require.Empty(t, c.gateway.ListDetours())
}

func TestPeersBehindOnePartitionShareTheSearchForRelays(t *testing.T) {
	const hostCount, storeCount = 300, 12
	world, gateway, _ := startPeers(t)
	view := &protocol.View{Cluster: 1}
	for index := range hostCount + storeCount {
		member := protocol.Member{ID: protocol.NodeID(fmt.Sprint("node-", index)), Role: protocol.RoleHost}
		member.Machine, member.Address = string(member.ID), string(member.ID)+":1"
		if index >= hostCount {
			member.Role = protocol.RoleStore
		}
		view.Members = append(view.Members, member)
	}
	gateway.SetView(view, &node.Config{})
	for _, member := range view.Members {
		startRelay(t, world, view, member)
	}
	for _, host := range view.Members[:hostCount] {
		world.Network.SetBlocked("gateway", host.Machine, true)
		gateway.Dial(host.Address, 0, protocol.ClassData, gateway)
	}
	connectionCounts := countConnections(world)
	world.RunFor(400 * time.Millisecond)
	require.Len(t, gateway.ListDetours(), hostCount)
	routeCounts := map[string]int{}
	for _, detour := range gateway.ListDetours() {
		routeCounts[detour.Relay]++
		require.Less(t, routeCounts[detour.Relay], hostCount/2)
		require.Less(t, connectionCounts[detour.Relay], 10)
	}
}

func TestDeadPeersCostTheRelaysFewHandshakes(t *testing.T) {
	const deadCount, storeCount, secondCount = 100, 12, 10
	world, gateway, _ := startPeers(t)
	view := &protocol.View{Cluster: 1}
	for index := range deadCount + storeCount {
		name := fmt.Sprint("node-", index)
		view.Members = append(view.Members, protocol.Member{ID: protocol.NodeID(name), Role: protocol.RoleStore, Machine: name, Address: name + ":1"})
	}
	gateway.SetView(view, &node.Config{})
	for _, store := range view.Members[deadCount:] {
		startRelay(t, world, view, store)
	}
	for _, dead := range view.Members[:deadCount] {
		for _, other := range view.Members[deadCount:] {
			world.Network.SetBlocked(other.Machine, dead.Machine, true)
		}
		world.Network.SetBlocked("gateway", dead.Machine, true)
	}
	connectionCounts := countConnections(world)
	for range secondCount {
		for _, dead := range view.Members[:deadCount] {
			gateway.Dial(dead.Address, 0, protocol.ClassData, gateway)
		}
		world.RunFor(time.Second)
	}
	totalCount := 0
	for _, count := range connectionCounts {
		totalCount += count
	}
	require.Positive(t, totalCount)
	require.Less(t, totalCount, 3*secondCount)
}

func TestTransferThatSaturatesAPathChangesNoRoute(t *testing.T) {
	c := startRelayCluster(t)
	c.Network.WindowSize = 4 << 20
	c.Network.SetRouteBandwidth("host", "gateway", simenv.Bandwidth{BytesPerSecond: 10 << 20})
	c.runFor(time.Second)
	c.gateway.Dial(hostAddress, hostIncarnation, protocol.ClassBulk, c.gateway).Send(&protocol.BlobRelease{})
	c.runFor(10 * time.Millisecond)
	for range 200 {
		c.link.ExpectReply()
		if sender := c.host.lastLink; !sender.IsCongested() {
			sender.Send(&protocol.BlobData{Data: make([]byte, 256<<10)})
		}
		c.runFor(10 * time.Millisecond)
	}
	require.Equal(t, 1, c.dialCount)
}

func TestPeerWithAGrowingQueueGetsNoTestHandshakes(t *testing.T) {
	c := startRelayCluster(t)
	c.dialNearPeer(t)
	c.runFor(time.Second)
	c.link.Send(&protocol.BlobRelease{})
	c.runFor(time.Second)
	c.Network.SetBandwidth("host", simenv.Bandwidth{BytesPerSecond: 100_000})
	connectionCounts := countConnections(c.World)
	for range 400 {
		c.host.lastLink.Send(&protocol.BlobData{Data: make([]byte, 1300)})
		c.runFor(10 * time.Millisecond)
	}
	require.Greater(t, c.link.GetQueueDelay(), 500*time.Millisecond)
	require.Zero(t, connectionCounts["store-0"]+connectionCounts["store-1"])
}

// dialNearPeer adds a link beside which a long round trip to the host is an outlier.
func (c *relayCluster) dialNearPeer(t *testing.T) {
	_, err := link.NewEndpoint(c.NewProcess("near"), protocol.Identity{}, nil, slog.New(slog.DiscardHandler)).
		Listen("near:1", func(*link.Link) link.Handler { return c.host })
	require.NoError(t, err)
	c.gateway.Dial("near:1", 0, protocol.ClassData, c.gateway)
}

func TestRacesForASlowLinkDoNotDelayTheRelayAfterACut(t *testing.T) {
	for delay := 30 * time.Second; delay < 35*time.Second; delay += time.Second {
		c := startRelayCluster(t)
		c.dialNearPeer(t)
		for _, machine := range []string{"gateway", "store-0", "store-1"} {
			c.Network.SetLatency("host", machine, simenv.Latency{Min: 160 * time.Millisecond, Max: 160 * time.Millisecond})
		}
		c.runFor(delay)
		require.Empty(t, c.gateway.ListDetours())
		c.setCut(true)
		c.runFor(1700 * time.Millisecond)
		c.requireRelay(t)
	}
}

func TestHandshakeAcrossATickDoesNotMakeABulkLinkOverdue(t *testing.T) {
	for offset := 190 * time.Millisecond; offset < 200*time.Millisecond; offset += time.Millisecond {
		c := startRelayCluster(t)
		c.Network.Latency = simenv.Latency{Min: 2 * time.Millisecond, Max: 2 * time.Millisecond}
		c.runFor(time.Second)
		c.RunFor(offset)
		c.gateway.Dial(hostAddress, hostIncarnation, protocol.ClassBulk, c.gateway)
		c.runFor(100 * time.Millisecond)
		connectionCounts := countConnections(c.World)
		c.runFor(5 * time.Second)
		require.Empty(t, connectionCounts)
	}
}

// countConnections counts each machine's accepted connections from now on.
func countConnections(world *simenv.World) map[string]int {
	counts := map[string]int{}
	world.Network.Tap = func(_, listener *simenv.Process) (toListener, toDialer func([]byte)) {
		counts[listener.Machine()]++
		return nil, nil
	}
	return counts
}

func TestCongestionOfTheDialerResetsNoLink(t *testing.T) {
	c := startRelayCluster(t)
	c.runFor(time.Second)
	for _, machine := range []string{"host", "store-0", "store-1"} {
		c.Network.SetLatency("gateway", machine, simenv.Latency{Min: 30 * time.Millisecond, Max: 60 * time.Millisecond})
	}
	for range 100 {
		c.link.ExpectReply()
		c.runFor(20 * time.Millisecond)
	}
	require.Equal(t, 1, c.dialCount)
}

func TestFlappingPathIsRetriedEverLessOften(t *testing.T) {
	c := startRelayCluster(t)
	for range 100 {
		c.setCut(true)
		c.runFor(time.Second)
		c.setCut(false)
		c.runFor(2 * time.Second)
	}
	require.Less(t, c.dialCount, 20)
}

func TestRelayForwardsOnlyToNodesOfItsCluster(t *testing.T) {
	c := startRelayCluster(t)
	// Only the gateway takes the other server for a controller.
	const otherAddress = "other:1"
	view := &protocol.View{Cluster: 1, Members: []protocol.Member{{Role: protocol.RoleStore, Address: "store-0:1"}}}
	c.gateway.SetView(view, &node.Config{Controllers: []string{otherAddress}})
	other := link.NewEndpoint(c.NewProcess("other"), protocol.Identity{}, nil, slog.New(slog.DiscardHandler))
	_, err := other.Listen(otherAddress, func(*link.Link) link.Handler { return nil })
	require.NoError(t, err)
	connectionCounts := countConnections(c.World)
	c.Network.SetBlocked("gateway", "other", true)
	c.gateway.Dial(otherAddress, 0, protocol.ClassData, c.gateway)
	c.RunFor(time.Second)
	require.Positive(t, connectionCounts["store-0"])
	require.Zero(t, connectionCounts["other"])
}

// A paused host acknowledges every byte and answers nothing, like one whose input has suddenly queued.
func TestSilentPeerOfALargeClusterGetsFewTestHandshakes(t *testing.T) {
	const storeCount, raceCount, relaysPerRace = 200, 3, 3
	c := startRelayCluster(t)
	view := &protocol.View{Cluster: 1, Members: []protocol.Member{{ID: "host", Role: protocol.RoleHost, Address: hostAddress}}}
	for index := range storeCount {
		name := fmt.Sprint("relay-", index)
		view.Members = append(view.Members, protocol.Member{ID: protocol.NodeID(name), Role: protocol.RoleStore, Machine: name, Address: name + ":1"})
	}
	for _, store := range view.Members[1:] {
		startRelay(t, c.World, view, store)
	}
	c.gateway.SetView(view, &node.Config{})
	c.runFor(time.Second)
	connectionCounts := countConnections(c.World)
	c.host.process.Pause()
	c.runFor(5 * time.Second)
	handshakeCount := 0
	for _, store := range view.Members[1:] {
		handshakeCount += connectionCounts[store.Machine]
	}
	require.Positive(t, handshakeCount)
	require.LessOrEqual(t, handshakeCount, raceCount*relaysPerRace)
}

// A degraded peer gets no race.
func TestLinkToADegradedPeerLeavesAFailedRelayForTheDirectPath(t *testing.T) {
	c := startRelayCluster(t)
	c.setCut(true)
	c.runFor(time.Second)
	relay := c.requireRelay(t)
	c.setCut(false)
	degradedHost := protocol.Member{ID: "host", Role: protocol.RoleHost, Address: hostAddress, State: protocol.MemberDegraded}
	c.gateway.SetView(&protocol.View{Cluster: 1, Members: []protocol.Member{degradedHost}}, &node.Config{})
	c.relays[relay].Pause()
	c.runFor(800 * time.Millisecond)
	require.Empty(t, c.gateway.ListDetours())
	require.True(t, c.link.IsEstablished())
}
