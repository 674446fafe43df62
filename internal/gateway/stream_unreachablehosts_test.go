package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// startWithUnreachableHosts returns a cluster whose hostCount hosts are listed, and refuse the gateway's connections.
func startWithUnreachableHosts(t testing.TB, hostCount int) *cluster {
	c := startClusterWithLoops(t, Config{}, 1)
	for range hostCount - 1 {
		c.addHost()
	}
	for _, h := range c.hosts {
		c.Network.RejectConnections("gateway", string(h.ID))
	}
	c.Network.ResetConnections(func(_, listener *simenv.Process) bool { return strings.HasPrefix(listener.Machine(), "host") })
	return c
}

func TestJoinRedialsTheHostThatItRanksLast(t *testing.T) {
	c := startWithUnreachableHosts(t, 4*longSearchHostCount)
	w := c.gateway.workers[0]
	for _, h := range c.hosts {
		w.connectHost(h.Incarnation, h.Address, c.Now())
	}
	c.dialSocket(testRoom, "")
	c.RunFor(100 * time.Millisecond)
	var ranking []protocol.Incarnation
	for _, h := range c.hosts {
		require.True(t, w.hosts[h.Incarnation].hasFailed())
		ranking = append(ranking, w.view.PlaceRoomEvenly(testRoom, 0, 0, ranking...).Incarnation)
	}

	c.Network.Heal()
	var reachable *scriptedHost
	for _, h := range c.hosts {
		if h.Incarnation == ranking[len(ranking)-1] {
			reachable = h
		} else {
			c.Network.RejectConnections("gateway", string(h.ID))
		}
	}
	c.waitUntil(func() bool { return len(reachable.attachments) > 0 })
	assert.False(t, reachable.attachments[0].End, "the join has not expired")
}

// One operation is a batch of attempts in a gateway whose zone is cut off. See journal/fleet-late-closes.md.
func BenchmarkAttachBatchWithoutAReachableHost(b *testing.B) {
	c := startWithUnreachableHosts(b, 300)
	w := c.gateway.workers[0]
	c.dialRooms("", attachBatchSize)
	c.RunFor(300 * time.Millisecond)
	require.Len(b, w.streamsByRoom, attachBatchSize)
	for b.Loop() {
		for _, st := range w.streamsByRoom {
			st.queueAttach()
		}
		w.attachQueuedStreams()
	}
	for _, st := range w.streamsByRoom {
		assert.Equal(b, streamDetached, st.state)
	}
}
