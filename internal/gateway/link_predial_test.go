package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
)

// measureLongestSilence returns the longest time for which h receives nothing during the next minute.
func (c *cluster) measureLongestSilence(h *hostLink) (silence time.Duration) {
	for range time.Minute / deadline.TickInterval {
		c.RunFor(deadline.TickInterval)
		silence = max(silence, c.Now().Sub(h.link.LastReceived()))
	}
	return silence
}

func TestOnlyALinkWithStreamsHasFrequentKeepalives(t *testing.T) {
	c := startCluster(t, Config{})
	c.RunFor(time.Second)
	h, linkCount := c.gateway.selectWorker(testRoom).hosts[c.host.Incarnation], c.host.linkCount
	assert.Greater(t, c.measureLongestSilence(h), 9*time.Second)

	viewer := c.openSocket(testRoom)
	assert.True(t, viewer.isOpen)
	assert.Less(t, c.measureLongestSilence(h), unreachableHostThreshold)

	viewer.Conn().Abort()
	assert.Greater(t, c.measureLongestSilence(h), 9*time.Second)
	assert.Equal(t, linkCount, c.host.linkCount)
}
