package mirror

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	gatewayName  = "gateway"
	sendInterval = 20 * time.Millisecond
)

// sequence sends numbered messages on a link, and requires those of the peer in order.
type sequence struct {
	t                        *testing.T
	loop                     env.Loop
	link                     *link.Link
	sentCount, receivedCount uint64
	lastReceiveTime          env.Instant
	longestGap               time.Duration
}

func (s *sequence) sendMessage(size int) {
	s.link.Send(&protocol.BlobData{Offset: s.sentCount, Data: make([]byte, size)})
	s.sentCount++
}

func (s *sequence) OnMessage(_ *link.Link, message protocol.Message) {
	require.Equal(s.t, s.receivedCount, message.(*protocol.BlobData).Offset)
	if s.receivedCount > 0 {
		s.longestGap = max(s.longestGap, s.loop.Now().Sub(s.lastReceiveTime))
	}
	s.receivedCount, s.lastReceiveTime = s.receivedCount+1, s.loop.Now()
}

func (*sequence) OnClose(*link.Link, error) {}

type testHost struct {
	*Host
	fixture *fixture
	member  protocol.Member
}

func (h *testHost) OnMessage(l *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.MirrorOffer:
		h.fixture.hostSide.link = l
		h.AcceptOffer(l, message)
	case *protocol.MirrorSegment:
		if l.Peer().Role == protocol.RoleGateway {
			h.ForwardToHost(l, message, &h.fixture.hosts[0].member)
		} else {
			h.DeliverSegment(l, message)
		}
	default:
		h.fixture.hostSide.OnMessage(l, message)
	}
}

func (*testHost) OnClose(*link.Link, error) {}

// fixture has one data link, to host-0. The other hosts forward.
type fixture struct {
	world                           *simenv.World
	hosts                           []*testHost
	carriers                        *Carriers
	gatewaySide, hostSide           sequence
	isMirrored, savesPackets, sends bool
}

func startFixture(t *testing.T, seed uint64, isRelayed bool) *fixture {
	f := &fixture{world: simenv.NewWorld(seed), sends: true}
	view := &protocol.View{}
	newEndpoint := func(name string, role protocol.Role, incarnation protocol.Incarnation) *link.Endpoint {
		identity := protocol.Identity{Node: protocol.NodeID(name), Role: role, Incarnation: incarnation}
		return link.NewEndpoint(f.world.NewProcess(name), identity, nil, slog.New(slog.DiscardHandler))
	}
	var forwarders []*protocol.Member
	for index := range 8 {
		name := fmt.Sprintf("host-%d", index)
		member := protocol.Member{ID: protocol.NodeID(name), Role: protocol.RoleHost, Incarnation: protocol.Incarnation(10 + index), Address: name + ":1"}
		h := &testHost{Host: NewHost(newEndpoint(name, member.Role, member.Incarnation)), fixture: f, member: member}
		_, err := h.endpoint.Listen(member.Address, func(l *link.Link) link.Handler { l.RelaxKeepalives(); return h })
		require.NoError(t, err)
		env.Repeat(h.endpoint.Loop(), 100*time.Millisecond, h.ExpireState)
		f.hosts, forwarders, view.Members = append(f.hosts, h), append(forwarders, &h.member), append(view.Members, member)
	}
	gateway, owner := newEndpoint(gatewayName, protocol.RoleGateway, 1), f.hosts[0]
	f.gatewaySide, f.hostSide = sequence{t: t, loop: gateway.Loop()}, sequence{t: t, loop: owner.endpoint.Loop()}
	dialOwner := func() {
		f.gatewaySide.link = gateway.Dial(owner.member.Address, owner.member.Incarnation, protocol.ClassData, &f.gatewaySide)
		f.world.RunFor(time.Second)
	}
	if isRelayed {
		gateway.SetView(view, &node.Config{})
		for _, h := range f.hosts {
			h.endpoint.SetView(view, &node.Config{})
		}
		f.setBlocked(0, true)
		dialOwner()
		require.Len(t, gateway.ListDetours(), 1)
	}
	dialOwner()
	require.True(t, f.gatewaySide.link.IsEstablished())
	gateway.SetCongested(true)

	var end *End
	f.carriers = NewCarriers(gateway, new(atomic.Uint64), func(protocol.Incarnation) *End { return end })
	end = f.carriers.OfferLink(f.gatewaySide.link, owner.member.Incarnation)
	env.Repeat(gateway.Loop(), 100*time.Millisecond, func() {
		f.carriers.UpdateCarriers(0, func(protocol.Incarnation) bool { return true }, func() []*protocol.Member { return forwarders[1:] })
		if f.isMirrored {
			f.carriers.MirrorLink(end, f.savesPackets)
		}
	})
	for _, s := range []*sequence{&f.gatewaySide, &f.hostSide} {
		env.Repeat(s.loop, sendInterval, func() {
			if s.link != nil && f.sends {
				s.sendMessage(s.loop.Rand().IntN(200))
			}
		})
	}
	f.world.RunFor(time.Second)
	return f
}

func (f *fixture) setBlocked(hostIndex int, isBlocked bool) {
	name := string(f.hosts[hostIndex].member.ID)
	f.world.Network.SetBlocked(gatewayName, name, isBlocked)
	f.world.Network.SetBlocked(name, gatewayName, isBlocked)
}

func (f *fixture) requireCompleteDelivery(t *testing.T) {
	f.sends = false
	f.world.RunFor(2 * time.Second)
	require.False(t, f.gatewaySide.link.IsClosed())
	require.Equal(t, f.gatewaySide.sentCount, f.hostSide.receivedCount)
	require.Equal(t, f.hostSide.sentCount, f.gatewaySide.receivedCount)
}

func TestMirrorThatBeginsInAStallDeliversTheBytesOfThatStall(t *testing.T) {
	f := startFixture(t, 1, false)
	f.setBlocked(0, true)
	f.world.RunFor(time.Second)
	f.isMirrored = true
	f.world.RunFor(4 * time.Second)
	f.requireCompleteDelivery(t)
	assert.Less(t, max(f.gatewaySide.longestGap, f.hostSide.longestGap), 1500*time.Millisecond)
	assert.Greater(t, f.gatewaySide.link.GetCopyLead(), 4*time.Second)

	f.setBlocked(0, false)
	f.requireCompleteDelivery(t)
}

func TestOffsetsAgreeOnARelayedLink(t *testing.T) {
	f := startFixture(t, 1, true)
	f.isMirrored, f.savesPackets = true, true
	f.world.RunFor(time.Second)
	require.True(t, f.world.RunUntil(time.Second, func() bool { return f.gatewaySide.link.GetCopyLead() > 500*time.Millisecond }))
	f.requireCompleteDelivery(t)
}

func TestLateCarriersAreReplaced(t *testing.T) {
	f := startFixture(t, 1, false)
	f.isMirrored = true
	for index := range 1 + carrierCount {
		f.setBlocked(index, true)
	}
	f.world.RunFor(5 * time.Second)
	f.requireCompleteDelivery(t)
}

func TestDeferringLinkWritesRarelyAndSurvivesTheLossOfAllCarriers(t *testing.T) {
	f := startFixture(t, 1, false)
	f.isMirrored, f.savesPackets = true, true
	f.world.RunFor(time.Second)
	const writeSize, seconds = 1 << 20, 4
	f.world.Network.SetBandwidth(gatewayName, simenv.Bandwidth{BytesPerSecond: 1 << 40, WriteOverhead: writeSize})
	f.world.RunFor(seconds * time.Second)
	writeRate := f.world.Network.CountSentBytes(gatewayName) / writeSize / seconds
	assert.LessOrEqual(t, writeRate, carrierCount*int(time.Second/carrierWriteInterval)+2)

	for index := 1; index < len(f.hosts); index++ {
		f.setBlocked(index, true)
	}
	f.world.RunFor(3 * time.Second)
	f.requireCompleteDelivery(t)
	assert.LessOrEqual(t, max(f.gatewaySide.longestGap, f.hostSide.longestGap), time.Second)
}

func TestCloseDeliversDeferredOutput(t *testing.T) {
	f := startFixture(t, 1, false)
	f.isMirrored, f.savesPackets = true, true
	f.world.RunFor(1500 * time.Millisecond)
	for index := 1; index < len(f.hosts); index++ {
		f.setBlocked(index, true)
	}
	f.world.RunFor(100 * time.Millisecond)
	f.sends = false
	f.hostSide.link.Close()
	f.world.RunFor(100 * time.Millisecond)
	assert.Equal(t, f.hostSide.sentCount, f.gatewaySide.receivedCount)
}

func TestStateExpiresWithoutRenewals(t *testing.T) {
	f := startFixture(t, 1, false)
	f.isMirrored = true
	f.world.RunFor(time.Second)
	require.NotEmpty(t, f.hosts[1].peers)
	f.isMirrored = false
	f.world.RunFor(2*pathTimeout + peerTimeout)
	assert.Empty(t, f.hosts[1].peers)
	for _, end := range f.hosts[0].ends {
		assert.Empty(t, end.paths)
	}
	f.gatewaySide.link.Close()
	f.world.RunFor(2 * expiryInterval)
	assert.Empty(t, f.hosts[0].ends)
}

func TestRandomStallsResetsAndLargeWritesNeitherLoseNorRepeatAMessage(t *testing.T) {
	for seed := range uint64(10) {
		f, random := startFixture(t, seed, false), rand.New(rand.NewPCG(seed, 0))
		for range 100 {
			switch index := random.IntN(len(f.hosts)); random.IntN(6) {
			case 0:
				f.isMirrored, f.savesPackets = random.IntN(4) > 0, random.IntN(2) > 0
			case 1:
				f.world.Network.ResetConnections(func(dialer, _ *simenv.Process) bool { return dialer.Machine() != gatewayName })
			case 2:
				[]*sequence{&f.gatewaySide, &f.hostSide}[index%2].sendMessage(random.IntN(2 * maxGenerationSize))
			case 3:
				f.setBlocked(0, false)
			default:
				f.setBlocked(index/2, true)
				f.world.AfterFunc(2*time.Second, func() { f.setBlocked(index/2, false) })
			}
			f.world.RunFor(time.Duration(random.IntN(400)) * time.Millisecond)
		}
		f.world.Network.Heal()
		f.requireCompleteDelivery(t)
	}
}
