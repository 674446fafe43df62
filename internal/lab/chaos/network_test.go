package chaos

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRouteDeliversAfterItsLastBlockAndItsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, forward, backward, start := newNetwork(), route{"a", "b"}, route{"b", "a"}, time.Now()
		time.AfterFunc(2*time.Second, n.blockRoutes([]route{forward}))
		time.AfterFunc(3*time.Second, n.blockRoutes([]route{forward}))
		n.delayRoutes([]route{backward}, time.Second)
		n.waitForDelivery(backward, start)
		require.Equal(t, time.Second, time.Since(start))
		n.waitForDelivery(forward, start)
		require.Equal(t, 3*time.Second, time.Since(start))
	})
}

func TestTriggerFiresOnceForItsMessageAndNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork()
		go n.waitForMessage(t.Context(), protocol.TypeHandoffCommit, "a")
		synctest.Wait()
		hasFired := func(r route, message protocol.Message) bool {
			hasFired, _ := n.observeMessage(r, message)
			return hasFired
		}
		require.False(t, hasFired(route{"a", "b"}, &protocol.HandoffOffer{}))
		require.False(t, hasFired(route{"b", "c"}, &protocol.HandoffCommit{}))
		require.True(t, hasFired(route{"b", "a"}, &protocol.HandoffCommit{}))
		require.False(t, hasFired(route{"b", "a"}, &protocol.HandoffCommit{}))
	})
}

func TestHeldMessageIsIncompleteUntilItsRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var written bytes.Buffer
		released := make(chan struct{})
		time.AfterFunc(time.Minute, func() { close(released) })
		require.Equal(t, "e", string(writeSlowly(&written, []byte("message"), released)))
		require.Equal(t, "messag", written.String())
	})
}
