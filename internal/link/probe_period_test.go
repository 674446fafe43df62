package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/period"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestLoopPeriodsDelayMessagesButAreNotQueueDelay(t *testing.T) {
	world, gateway, host := startPeers(t)
	world.Network.Latency = simenv.Latency{Min: 100 * time.Microsecond, Max: 100 * time.Microsecond}
	l := gateway.Dial(hostAddress, hostIncarnation, protocol.ClassData, gateway)
	// measureDelays sends a message each way per millisecond, so that neither loop is idle.
	measureDelays := func() (maxQueueDelay time.Duration, maxUnreadCount int) {
		initialCount := len(host.messages)
		for sentCount := 1; sentCount <= 3000; sentCount++ {
			l.Send(&protocol.BlobRelease{})
			if host.lastLink != nil {
				host.lastLink.Send(&protocol.BlobRelease{})
			}
			world.RunFor(time.Millisecond)
			maxQueueDelay = max(maxQueueDelay, l.GetQueueDelay())
			maxUnreadCount = max(maxUnreadCount, initialCount+sentCount-len(host.messages))
		}
		return maxQueueDelay, maxUnreadCount
	}
	measureDelays()

	gateway.process.Period, host.process.Period, host.process.Phase = period.Max, period.Max, period.PhaseHost
	queueDelay, unreadCount := measureDelays()
	require.Less(t, queueDelay, time.Millisecond)
	require.InDelta(t, period.Max.Milliseconds(), unreadCount, 1)

	world.Network.Latency = simenv.Latency{Min: 20 * time.Millisecond, Max: 20 * time.Millisecond}
	queueDelay, _ = measureDelays()
	require.Greater(t, queueDelay, 25*time.Millisecond, "with a real queue")
}
