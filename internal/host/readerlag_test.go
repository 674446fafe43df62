package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestEveryGatewayIsThrottledWhileMostSocketsLag(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	sender, readers := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
	c.RunFor(time.Second)
	for _, step := range []struct{ socketCount, laggingCount, expectedInterval uint32 }{
		{1, 1, 0}, {100, 50, 0}, {100, 51, 2 * throttledIntervalMilliseconds}, {100, 3, 0},
	} {
		readers.link.Send(&protocol.Events{Stream: readers.attach.Stream, SocketCount: step.socketCount, LaggingSocketCount: step.laggingCount})
		c.RunFor(10 * time.Millisecond)
		sender.commit("add")
		require.Equal(t, step.expectedInterval, sender.eventIntervalMilliseconds, "%+v", step)
		c.RunFor(10 * time.Millisecond)
	}
}
