package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/storeclient/storetest"
)

func TestOnlyBusyRoomsUnderCPUPressureWaitForABatch(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	commitEdit := func() { s.commit("add") }
	require.Less(t, c.measureDuration(commitEdit), 5*time.Millisecond, "without pressure")

	h.process.CPUPressure = 1
	c.RunFor(2 * maxDelayedIdleTime)
	require.Less(t, c.measureDuration(commitEdit), 5*time.Millisecond, "in an idle room")

	commitCount := 0
	c.store.Intercept = func(*protocol.StoreRequest) storetest.Action {
		commitCount++
		return storetest.Execute
	}
	for range 4 {
		s.send("add")
		c.RunFor(maxTurnDelay / 5)
	}
	require.Less(t, c.measureDuration(func() { s.waitForCommit() }), maxTurnDelay/2)
	require.Equal(t, 1, commitCount)
	s.requireCounts(6)
}
