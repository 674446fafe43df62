package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/period"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

// runToNextInstant returns just after the host has run its due rooms.
func runToNextInstant(c *testCluster, h *testHost) {
	now := h.process.WallTime()
	c.RunFor(maxBatchPeriod - now.Sub(now.Truncate(maxBatchPeriod)))
}

func TestBusyRoomUnderCPUPressureWaitsForABatch(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	commitEdit := func() { s.commit("add") }
	require.Less(t, c.measureDuration(commitEdit), 5*time.Millisecond, "without pressure")

	h.process.CPUPressure = 1
	c.RunFor(2 * maxBusyIdleTime)
	require.Less(t, c.measureDuration(commitEdit), maxBatchPeriod+5*time.Millisecond, "in a quiet room")

	commitCount := 0
	c.store.Intercept = func(*protocol.StoreRequest) storetest.Action {
		commitCount++
		return storetest.Execute
	}
	runToNextInstant(c, h)
	for range 4 {
		s.send("add")
		c.RunFor(maxTurnDelay / 5)
	}
	require.Less(t, c.measureDuration(func() { s.waitForCommit() }), maxTurnDelay/2)
	require.Equal(t, 1, commitCount)
	s.requireCounts(6)
}

func TestHostsUnderCPUPressureCommitAtTheSameInstant(t *testing.T) {
	c := newCluster(t)
	first, second := c.addHost(Config{}), c.addHost(Config{})
	gateway := c.addGateway()
	early, late := gateway.join(testRoom, first), gateway.join(testRoom+"-late", second)
	first.process.CPUPressure, second.process.CPUPressure = 1, 0.6
	c.RunFor(2 * maxBusyIdleTime)

	var commitTimes []time.Time
	c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
		if request.Command.Operation == protocol.OpCommit {
			commitTimes = append(commitTimes, first.process.WallTime())
		}
		return storetest.Execute
	}
	runToNextInstant(c, first)
	early.send("add")
	c.RunFor(maxBatchPeriod * 3 / 4)
	late.commit("add")
	early.waitForCommit()
	require.Len(t, commitTimes, 2)
	require.WithinDuration(t, commitTimes[0], commitTimes[1], time.Millisecond)
}

func TestClientThatWaitsForEachAcknowledgmentIsNotDelayed(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	h.process.CPUPressure = 1
	commitEdit := func() { s.commit("add") }
	require.Greater(t, c.measureDuration(commitEdit), maxBatchPeriod)
	for range minLockstepArrivals {
		commitEdit()
	}
	require.Less(t, c.measureDuration(commitEdit), 5*time.Millisecond)
}

func TestStarvedHostWithALongLoopPeriodDelaysNoTurn(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	h.process.CPUPressure, h.process.Period = 1, period.Max
	require.Less(t, c.measureDuration(func() { s.commit("add") }), 2*period.Max+time.Millisecond)
}
