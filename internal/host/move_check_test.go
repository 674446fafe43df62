package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func (c *testCluster) exhaustDisks() {
	c.store.Intercept = func(*protocol.StoreRequest) storetest.Action { return storetest.ReplyExhausted }
}

func TestRoomServesAfterAMoveFailsOnExhaustedDisks(t *testing.T) {
	for name, startMove := range map[string]func(c *testCluster, source, target *testHost) *outcome{
		"before the move": func(c *testCluster, source, target *testHost) *outcome {
			c.exhaustDisks()
			return c.startMove(source, target)
		},
		"during the copy": func(c *testCluster, source, target *testHost) *outcome {
			target.process.computeDelay = 2 * maxWriteEvidenceAge
			result := c.startMove(source, target)
			c.waitUntil("the copy starts", func() bool { return source.isInMoveStep(stepCopy) })
			c.exhaustDisks()
			return result
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			source, target := c.addHost(Config{}), c.addHost(Config{})
			sender, viewer := c.addGateway().join(testRoom, source), c.addGateway().join(testRoom, source)
			sender.send("cursor 1") // The move would have to commit this frame.
			c.RunFor(10 * time.Millisecond)

			require.ErrorContains(t, startMove(c, source, target).wait(), "storage full")
			c.RunFor(2 * ownerCheckDelay)
			sender.send("cursor 2")
			c.RunFor(time.Second)
			require.Equal(t, []string{"2"}, viewer.listCursors())
			require.Empty(t, append(sender.detaches, viewer.detaches...))

			c.store.Resume()
			require.NoError(t, c.startMove(source, target).wait())
			sender.commit("add")
			viewer.requireCounts(1)
		})
	}
}

func TestDrainWaitsForSpaceWithoutDetachingAStream(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	streams := c.addGateway().joinRooms(50, source)
	c.exhaustDisks()
	shutdown := c.startShutdown(source)
	c.RunFor(5 * time.Second)
	for _, s := range streams {
		require.Empty(t, s.detaches)
	}
	require.Zero(t, target.application.instanceCount, "no cache was copied")
	c.store.Resume()
	require.NoError(t, shutdown.wait())
}
