package link_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// peer is an endpoint that records the events of its links.
type peer struct {
	*link.Endpoint
	process    *simenv.Process
	messages   []protocol.Message
	lastLink   *link.Link // of a message
	drainCount int
	closeError error
}

func (p *peer) OnMessage(l *link.Link, m protocol.Message) {
	p.messages, p.lastLink = append(p.messages, m), l
}

func (p *peer) OnClose(_ *link.Link, err error) { p.closeError = err }
func (p *peer) OnDrained(*link.Link)            { p.drainCount++ }

const (
	hostAddress     = "host:1"
	hostIncarnation = 7
)

func startPeers(t *testing.T) (world *simenv.World, gateway, host *peer) {
	world = simenv.NewWorld(1)
	newPeer := func(role protocol.Role, incarnation protocol.Incarnation) *peer {
		process := world.NewProcess(string(role))
		identity := protocol.Identity{Cluster: 1, Node: protocol.NodeID(role), Role: role, Incarnation: incarnation}
		return &peer{process: process, Endpoint: link.NewEndpoint(process, identity, nil, slog.New(slog.DiscardHandler))}
	}
	gateway, host = newPeer(protocol.RoleGateway, 3), newPeer(protocol.RoleHost, hostIncarnation)
	_, err := host.Listen(hostAddress, func(l *link.Link) link.Handler {
		if l.Class() == protocol.ClassControl {
			return nil
		}
		return host
	})
	require.NoError(t, err)
	return world, gateway, host
}

func TestMessagesArriveInOrderThroughCongestion(t *testing.T) {
	world, gateway, host := startPeers(t)
	l := gateway.Dial(hostAddress, hostIncarnation, protocol.ClassBulk, gateway)
	var sent []protocol.Message
	for offset := uint64(0); !l.IsCongested(); offset++ {
		sent = append(sent, &protocol.BlobData{Offset: offset, Data: make([]byte, 1+offset*997)})
		l.Send(sent[offset])
	}
	world.RunFor(time.Minute)
	assert.Equal(t, sent, host.messages)
	assert.Equal(t, 1, gateway.drainCount)
	assert.Equal(t, protocol.RoleHost, l.Peer().Role)
	assert.False(t, l.IsClosed(), "keepalives keep an idle link open")
}

func TestRefusedLinkDeliversNothingAndNamesCause(t *testing.T) {
	for expectedError, dial := range map[string]func(*peer) *link.Link{
		"has incarnation": func(p *peer) *link.Link { return p.Dial(hostAddress, 9, protocol.ClassData, p) },
		`not "other"`:     func(p *peer) *link.Link { return p.DialNode(hostAddress, "other", protocol.ClassData, p) },
		"does not accept": func(p *peer) *link.Link { return p.Dial(hostAddress, 0, protocol.ClassControl, p) },
		"belongs to cluster": func(p *peer) *link.Link {
			p.SetCluster(2)
			return p.Dial(hostAddress, 0, protocol.ClassData, p)
		},
	} {
		world, gateway, host := startPeers(t)
		dial(gateway).Send(&protocol.BlobRelease{})
		world.RunFor(time.Second)
		assert.ErrorIs(t, gateway.closeError, link.ErrRefused)
		assert.ErrorContains(t, gateway.closeError, expectedError)
		assert.Empty(t, host.messages)
	}
}

func TestSilentPeerFailsDataLinkBeforeHandoffDeadline(t *testing.T) {
	world, gateway, host := startPeers(t)
	gateway.Dial(hostAddress, 0, protocol.ClassData, gateway)
	world.RunFor(time.Second)
	host.process.Pause()
	world.RunFor(1500 * time.Millisecond)
	assert.ErrorIs(t, gateway.closeError, link.ErrKeepaliveTimeout)
}

func TestRelaxedKeepalivesAffectOneDirection(t *testing.T) {
	world, gateway, host := startPeers(t)
	l := gateway.Dial(hostAddress, 0, protocol.ClassData, gateway)
	l.RelaxKeepalives()
	world.RunFor(time.Minute + 5*time.Second)
	require.False(t, l.IsClosed())
	assert.Greater(t, world.Now().Sub(l.LastReceived()), 2*time.Second)

	gateway.process.Pause()
	world.RunFor(1500 * time.Millisecond)
	assert.ErrorIs(t, host.closeError, link.ErrKeepaliveTimeout)
}

func TestResumedLinkIsAnsweredAtOnceAndHasTheShortTimeout(t *testing.T) {
	world, gateway, host := startPeers(t)
	l := gateway.Dial(hostAddress, 0, protocol.ClassData, gateway)
	l.RelaxKeepalives()
	world.RunFor(5 * time.Second)
	l.ResumeKeepalives()
	resumeTime := world.Now()
	world.RunFor(10 * time.Millisecond)
	assert.Greater(t, l.LastReceived(), resumeTime)

	world.RunFor(5 * time.Second)
	require.False(t, l.IsClosed())
	host.process.Pause()
	world.RunFor(1500 * time.Millisecond)
	assert.ErrorIs(t, gateway.closeError, link.ErrKeepaliveTimeout)
}

func TestRelaxedLinkFailsWithoutAnExpectedReply(t *testing.T) {
	world, gateway, host := startPeers(t)
	l := gateway.Dial(hostAddress, 0, protocol.ClassData, gateway)
	l.RelaxKeepalives()
	world.RunFor(time.Second)
	host.process.Pause()
	world.RunFor(5 * time.Second)
	l.ExpectReply()
	world.RunFor(time.Second)
	require.False(t, l.IsClosed())
	world.RunFor(500 * time.Millisecond)
	assert.ErrorIs(t, gateway.closeError, link.ErrKeepaliveTimeout)
}

func TestLazyMessageWaitsForTheNextWriteOrASecond(t *testing.T) {
	world, gateway, host := startPeers(t)
	l := gateway.Dial(hostAddress, 0, protocol.ClassBulk, gateway)
	world.RunFor(100 * time.Millisecond)
	l.SendLazily(&protocol.BlobRelease{})
	world.RunFor(500 * time.Millisecond)
	assert.Empty(t, host.messages)
	l.Send(&protocol.ViewRequest{})
	world.RunFor(10 * time.Millisecond)
	assert.Equal(t, []protocol.Message{&protocol.BlobRelease{}, &protocol.ViewRequest{}}, host.messages)

	l.SendLazily(&protocol.BlobRelease{})
	world.RunFor(time.Second)
	assert.Len(t, host.messages, 3)
}

func TestOwnPauseDoesNotTimeOutPeer(t *testing.T) {
	world, gateway, host := startPeers(t)
	l := gateway.Dial(hostAddress, 0, protocol.ClassData, gateway)
	world.RunFor(time.Second)
	host.process.Pause()
	gateway.process.Pause()
	world.RunFor(time.Minute)
	gateway.process.Resume()
	host.process.Resume()
	world.RunFor(5 * time.Second)
	assert.False(t, l.IsClosed())
}

func TestReincarnateFailsEveryLink(t *testing.T) {
	world, gateway, host := startPeers(t)
	gateway.Dial(hostAddress, hostIncarnation, protocol.ClassData, gateway)
	world.RunFor(time.Second)
	host.Reincarnate(11)
	world.RunFor(10 * time.Millisecond)
	assert.ErrorIs(t, host.closeError, link.ErrReincarnated)
	assert.Error(t, gateway.closeError)
}

func TestIncompatibleVersionIsRefused(t *testing.T) {
	world, gateway, _ := startPeers(t)
	var reply replyRecorder
	hello := &protocol.Hello{MinVersion: protocol.Version + 1, MaxVersion: protocol.Version + 2, LatestFormat: protocol.LatestFormat}
	gateway.process.Dial(hostAddress, &reply).Write(appendFrame(nil, hello))
	world.RunFor(time.Second)
	assert.Contains(t, string(reply), "supports protocol versions")
}

func TestReleaseBefore050IsRefused(t *testing.T) {
	for _, maxVersion := range []uint32{1, 2} { // 0.2.0 has version 1, and 0.4.0 has version 2. Neither states a format.
		world, gateway, _ := startPeers(t)
		var reply replyRecorder
		hello := &protocol.Hello{MinVersion: 1, MaxVersion: maxVersion, Sender: protocol.Identity{Node: "old", Role: protocol.RoleGateway}}
		gateway.process.Dial(hostAddress, &reply).Write(appendFrame(nil, hello))
		world.RunFor(time.Second)
		assert.Contains(t, string(reply), `gateway "old" runs a release before 0.5.0`)
	}
}

type replyRecorder []byte

func (r *replyRecorder) OnData(data []byte) { *r = append(*r, data...) }
func (*replyRecorder) OnDrained()           {}
func (*replyRecorder) OnClose(error)        {}

func TestProbesMeasureDelayAndLossAtBothEnds(t *testing.T) {
	world, gateway, host := startPeers(t)
	l := gateway.Dial(hostAddress, 0, protocol.ClassData, gateway)
	measureLinks := func(duration time.Duration) []protocol.LinkQuality {
		world.RunFor(time.Second)
		gateway.Health().EndWindow()
		host.Health().EndWindow()
		world.RunFor(duration)
		return []protocol.LinkQuality{gateway.Health().EndWindow().Typical, host.Health().EndWindow().Typical}
	}
	world.RunFor(2 * time.Second)
	world.Network.SetLatency("host", "gateway", simenv.Latency{Min: 40 * time.Millisecond, Max: 40 * time.Millisecond})
	for _, quality := range measureLinks(time.Second) {
		assert.InDelta(t, 40*time.Millisecond, quality.Delay, float64(time.Millisecond))
		assert.Zero(t, quality.LossPermille)
	}
	assert.Empty(t, host.messages)

	world.Network.SetLoss("gateway", "host", 0.05)
	env.Repeat(gateway.process, 10*time.Millisecond, func() { l.Send(&protocol.ViewRequest{}) })
	for _, quality := range measureLinks(5 * time.Second) {
		assert.InDelta(t, 50, quality.LossPermille, 25)
	}
}

func TestSlowHandshakeExtendsTheTimeoutUntilRoundTripsAreShort(t *testing.T) {
	world, gateway, host := startPeers(t)
	host.process.Pause()
	gateway.Dial(hostAddress, 0, protocol.ClassData, gateway)
	for _, pause := range []time.Duration{5 * time.Second, 3 * time.Second} {
		host.process.Pause()
		world.RunFor(pause)
		host.process.Resume()
		world.RunFor(time.Second)
		require.NoError(t, gateway.closeError)
	}
	world.RunFor(time.Minute)
	host.process.Pause()
	world.RunFor(protocol.HandoffDeadline)
	assert.ErrorIs(t, gateway.closeError, link.ErrKeepaliveTimeout)
}
