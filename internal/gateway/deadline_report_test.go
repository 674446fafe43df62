package gateway

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (c *cluster) captureGatewayLog() *bytes.Buffer {
	var log bytes.Buffer
	c.gateway.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	return &log
}

func (c *cluster) countDeadlineCloses() map[deadlineKind]int {
	return countByLabel[deadlineKind](c.t, c.gateway.metrics.deadlineCloses)
}

func countByLabel[Label ~string](t testing.TB, counters *prometheus.CounterVec) map[Label]int {
	registry := prometheus.NewRegistry()
	registry.MustRegister(counters)
	families, err := registry.Gather()
	require.NoError(t, err)
	require.Len(t, families, 1)
	counts := map[Label]int{}
	for _, metric := range families[0].GetMetric() {
		counts[Label(metric.GetLabel()[0].GetValue())] = int(metric.GetCounter().GetValue())
	}
	return counts
}

func TestClosesAreCountedAndLoggedByTheirDeadline(t *testing.T) {
	for kind, causeCloses := range map[deadlineKind]func(*cluster, []*client){
		deadlineOwner: func(c *cluster, _ []*client) {
			start := c.Now()
			c.repeatConfirmation(c.host.getLastAttachment(), protocol.HandoffDeadline, func() env.Instant { return start })
		},
		deadlineFrame: func(c *cluster, clients []*client) {
			c.host.isHolding = true
			for _, sender := range clients {
				sender.sendText("edit")
			}
		},
		deadlineHandoffFrame: func(c *cluster, clients []*client) {
			c.host.isHolding = true
			for _, sender := range clients {
				sender.sendText("edit")
			}
			target := c.addHost()
			target.isHolding = true
			c.host.getLastAttachment().sendRedirect(target)
		},
	} {
		t.Run(string(kind), func(t *testing.T) {
			c := startCluster(t, Config{})
			log, clients := c.captureGatewayLog(), c.openSockets(testRoom, 3)
			causeCloses(c, clients)
			c.RunFor(2 * protocol.StallTimeout)
			assert.Equal(t, map[deadlineKind]int{kind: 3}, c.countDeadlineCloses())
			assert.Contains(t, log.String(), "deadline="+string(kind)+" socket_count=3 last_room="+testRoom)
		})
	}
}

func TestLogOfDeadlineClosesIsRateLimitedAndOmitsNone(t *testing.T) {
	c := startCluster(t, Config{})
	log, clients := c.captureGatewayLog(), c.openSockets(testRoom, 4)
	c.host.isHolding = true
	for _, sender := range clients {
		sender.sendText("edit")
		c.RunFor(200 * time.Millisecond)
	}
	c.RunFor(2 * protocol.StallTimeout)
	assert.Equal(t, 2, strings.Count(log.String(), "closed sockets at a deadline"))
	assert.Contains(t, log.String(), "deadline=frame socket_count=1 ")
	assert.Contains(t, log.String(), "deadline=frame socket_count=3 ")
}
