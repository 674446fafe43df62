package host

import (
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// countAllocations returns the lowest count of several calls of run, each between prepare and finish.
// Other calls include the growth of buffers, other goroutines, or an item that a sync.Pool has dropped.
func countAllocations(prepare, run, finish func()) uint64 {
	count := uint64(math.MaxUint64)
	for range 30 {
		var before, after runtime.MemStats
		prepare()
		runtime.ReadMemStats(&before)
		run()
		runtime.ReadMemStats(&after)
		finish()
		count = min(count, after.Mallocs-before.Mallocs)
	}
	return count
}

// deliverEncodedEvents passes a message to g as its link does, and then reuses the input.
func deliverEncodedEvents(g *gatewayLink, codec *wire.Codec, input []byte) {
	message := g.GetScratchMessage(protocol.TypeEvents)
	if err := codec.Decode(input, message); err != nil {
		panic(err)
	}
	g.OnMessage(g.Link, message)
	clear(input)
}

func TestEventsMessageAllocatesOnlyItsPayloads(t *testing.T) {
	c := newCluster(t)
	h, gateway := c.addHost(Config{}), c.addGateway()
	s := gateway.join(testRoom, h)
	g, codec, version := h.gatewayLinks.Items[0], new(wire.Codec), uint64(protocol.MinRelayedVersion)
	var input []byte
	count := func(fill func(*protocol.Events)) uint64 {
		return countAllocations(func() {
			message := protocol.Events{Stream: s.attach.Stream, OutputAck: s.attach.OutputAck}
			fill(&message)
			input = wire.Append(nil, &message)
		}, func() { deliverEncodedEvents(g, codec, input) }, func() { c.RunFor(c.store.Latency) })
	}
	require.EqualValues(t, 0, count(func(*protocol.Events) {}), "an acknowledgment")
	require.EqualValues(t, 1, count(func(message *protocol.Events) {
		version++
		source := protocol.SocketKey{Gateway: gateway.incarnation, ID: 1}
		message.Presence = []protocol.PresenceValue{{Source: source, Version: version, Payload: []byte("cursor")}}
	}), "a relayed cursor")
}

func TestCommitAllocatesNothing(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	r := h.roomsByID[testRoom]
	writes := []protocol.Write{{Key: []byte("key"), Value: []byte("value")}}
	require.Zero(t, countAllocations(func() {
		r.activity.pipeline.AddOutputs(&r.header, protocol.Output{Kind: protocol.OutputBroadcast, Payload: []byte("edit")})
	}, func() {
		r.activity.pipeline.AddWrites(&r.header, writes, 0)
		r.submitCommit()
	}, func() {
		c.waitUntil("the output is trimmed", func() bool { return r.outbox.GetSize() == 0 })
	}))
	require.Len(t, s.listOutputs(protocol.OutputBroadcast), 30)
}

func TestQueuedEventsDoNotReferToTheReadBuffer(t *testing.T) {
	for _, isAttached := range []bool{false, true} {
		c := newCluster(t)
		h := c.addHost(Config{})
		s := c.addGateway().newStream(testRoom)
		s.attachTo(h)
		c.waitUntil("the attach waits", func() bool { return h.roomsByID[testRoom] != nil })
		if isAttached {
			s.waitForCommit()
		}
		g := h.gatewayLinks.Items[0]
		require.Equal(t, isAttached, len(g.waiting) == 0)
		events := []protocol.Event{{Socket: 1, Payload: []byte("add")}}
		h.process.Post(func() {
			deliverEncodedEvents(g, new(wire.Codec), wire.Append(nil, &protocol.Events{Stream: s.attach.Stream, FirstSeq: 2, Events: events}))
		})
		s.events, s.sentSeq = append(s.events, events...), 2
		s.waitForCommit()
		require.Equal(t, "1", c.getStoredValue(testRoom, "count"))
		require.Empty(t, s.detaches, "the gateway has resent nothing")
	}
}
