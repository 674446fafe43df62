package host

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/host/workqueue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (c *testCluster) drainHost(h *testHost) time.Duration {
	c.t.Helper()
	c.controller.SetMemberState(h.config.ID, protocol.MemberDraining)
	return c.measureDuration(func() { c.waitUntil("the host is empty", func() bool { return len(h.roomsByID) == 0 }) })
}

func TestDrainSpreadsRoomsAndCanBeUndone(t *testing.T) {
	c := newCluster(t)
	source, first, second, g := c.addHost(Config{}), c.addHost(Config{}), c.addHost(Config{}), c.addGateway()
	streams := g.joinRooms(200, source)
	g.join(testRoom, source).end(source)
	for _, s := range streams {
		s.send("add")
	}
	c.drainHost(source)
	for _, s := range streams {
		s.commit("add")
		s.requireCounts(2)
		require.EqualValues(t, 2, s.attach.Epoch)
	}
	require.InDelta(t, len(first.roomsByID), len(second.roomsByID), 60)
	require.Zero(t, c.getHeader().Owner, "a room without streams is released")
	require.ErrorIs(t, source.CheckReady(), errDraining)

	c.controller.SetMemberState(source.config.ID, protocol.MemberActive)
	c.RunFor(10 * time.Millisecond)
	require.Empty(t, g.join(testRoom, source).detaches)
}

func TestDrainAvoidsATargetThatRefuses(t *testing.T) {
	c := newCluster(t)
	source, full, spare := c.addHost(Config{}), c.addHost(Config{MaxRooms: 1}), c.addHost(Config{})
	c.addGateway().joinRooms(20, source)
	c.drainHost(source)
	c.RunFor(time.Second)
	require.Len(t, full.roomsByID, 1)
	require.Len(t, spare.roomsByID, 19)
}

func TestDrainPacing(t *testing.T) {
	const roomCount = 1000
	measureDrain := func(config Config, storeLatency time.Duration) time.Duration {
		c := newCluster(t)
		source, _ := c.addHost(config), c.addHost(Config{})
		c.addGateway().joinRooms(roomCount, source)
		c.RunFor(15 * time.Second)
		c.store.Latency = storeLatency
		return c.drainHost(source)
	}
	const usual = time.Millisecond
	require.InEpsilon(t, maxDrainSlowdown*time.Second/6, measureDrain(Config{MoveRate: 6 * roomCount}, usual), 0.05)
	require.InEpsilon(t, plannedDrainDuration, measureDrain(Config{MoveRate: roomCount}, usual), 0.05)
	require.InEpsilon(t, 4*time.Second, measureDrain(Config{MoveRate: roomCount / 4}, usual), 0.05)
	// A slow store gets only the moves that the target has admitted.
	const slow = 400 * time.Millisecond
	duration, minDuration := measureDrain(Config{MoveRate: 1e6}, slow), slow*roomCount/workqueue.MaxIncomingMoves
	require.Greater(t, duration, minDuration)
	require.Less(t, duration, minDuration+2*slow)
}

func TestDrainOrderGroupsRoomsByShard(t *testing.T) {
	c := newCluster(t)
	source := c.addHost(Config{})
	c.addGateway().joinRooms(100, source)
	const shardCount = 4
	rooms := listInDrainOrder(source.rooms.Items, shardCount, source.loop.Rand())
	require.Len(t, rooms, 100)
	require.Len(t, slices.CompactFunc(rooms, func(a, b *room) bool { return a.id.Shard(shardCount) == b.id.Shard(shardCount) }), shardCount)
}

func TestDrainAvoidsUnresponsiveTarget(t *testing.T) {
	c := newCluster(t)
	source, unreachable, reachable := c.addHost(Config{}), c.addHost(Config{}), c.addHost(Config{})
	c.addGateway().joinRooms(5000, source)
	c.partition(source.process.Machine(), unreachable.process.Machine())
	require.Less(t, c.drainHost(source), 4*time.Second)
	require.Len(t, reachable.roomsByID, 5000)
}

func TestShutdownWorksWithoutController(t *testing.T) {
	c := newCluster(t)
	first, second, remaining := c.addHost(Config{}), c.addHost(Config{}), c.addHost(Config{})
	streams := c.addGateway().joinRooms(50, first)
	for _, h := range c.hosts {
		c.partition("controller", h.process.Machine())
	}
	firstShutdown, secondShutdown := c.startShutdown(first), c.startShutdown(second)
	require.NoError(t, firstShutdown.wait())
	require.NoError(t, secondShutdown.wait())
	require.Len(t, remaining.roomsByID, 50)
	for _, s := range streams {
		s.commit("add")
	}
}

func TestShutdownDoesNotTimeOutBehindAnotherDrain(t *testing.T) {
	c := newCluster(t)
	config := Config{MoveRate: 50, ShutdownTimeout: time.Second}
	first, second, remaining, g := c.addHost(config), c.addHost(config), c.addHost(config), c.addGateway()
	streams := append(g.joinRooms(200, first), g.join(testRoom, second))
	c.controller.WithholdsDrains = true
	shutdown := c.startShutdown(second)
	require.Greater(t, c.drainHost(first), config.ShutdownTimeout)
	c.controller.WithholdsDrains = false
	require.NoError(t, shutdown.wait())
	require.Len(t, remaining.roomsByID, len(streams))
}

func TestLastHostServesUntilAnotherArrives(t *testing.T) {
	c := newCluster(t)
	last := c.addHost(Config{})
	s := c.addGateway().join(testRoom, last)
	shutdown := c.startShutdown(last)
	c.RunFor(10 * time.Second)
	s.commit("add")
	require.False(t, shutdown.isDone)

	next := c.addHost(Config{ShutdownTimeout: time.Second})
	require.NoError(t, shutdown.wait())
	require.Nil(t, c.controller.View().FindByID(last.config.ID))
	s.commit("add")
	require.ErrorContains(t, c.startShutdown(next).wait(), "there is no other active host")
}

func TestSheddingMovesLargestRoomsThatFit(t *testing.T) {
	for _, test := range []struct {
		resource   protocol.Resource
		listFrames func(size int) []string
	}{
		{protocol.ResourceCPU, func(size int) []string { return slices.Repeat([]string{"add 10000"}, 20*size) }},
		{protocol.ResourceCPU, func(size int) []string { return []string{fmt.Sprint("compute ", size)} }},
		{protocol.ResourceMemory, func(size int) []string { return []string{fmt.Sprint("grow ", size)} }},
	} {
		c := newCluster(t)
		source, target := c.addHost(Config{}), c.addHost(Config{})
		streams := c.addGateway().joinRooms(4, source)
		for index, size := range []int{10, 5, 3, 2} {
			streams[index].commit(test.listFrames(size)...)
		}
		result := &outcome{cluster: c}
		order := protocol.Order{Kind: protocol.OrderShed, Resource: test.resource, Shares: []protocol.ShedShare{{Target: target.agent.Incarnation(), Permille: 380}}}
		c.controller.SendOrder(source.config.ID, order, func(*protocol.OrderReply) { result.set(nil) })
		require.NoError(t, result.wait())
		require.Equal(t, []protocol.RoomID{"counter/1", "counter/3"}, slices.Sorted(maps.Keys(target.roomsByID)))
	}
}

func TestReportCarriesUsage(t *testing.T) {
	measureUsage, err := NewUsageMeter(node.NewCPUMeter(runtime.GOMAXPROCS(0), func() time.Duration { return 0 }))
	require.NoError(t, err)
	c := newCluster(t)
	h := c.addHost(Config{MeasureUsage: measureUsage})
	c.RunFor(2 * time.Second)
	require.Positive(t, c.controller.Reports[h.config.ID].Host.MemoryBytes)
}

func TestDegradedHostMovesItsRecentlyUsedRoomsFirstAndStaysReady(t *testing.T) {
	c := newCluster(t)
	source, _, g := c.addHost(Config{}), c.addHost(Config{}), c.addGateway()
	busy := g.join(testRoom, source)
	g.joinRooms(500, source)
	c.RunFor(time.Second)
	busy.commit("add")
	c.controller.SetMemberState(source.config.ID, protocol.MemberDegraded)
	c.waitUntil("the busy room has left", func() bool { return source.roomsByID[testRoom] == nil })
	require.Greater(t, len(source.roomsByID), 480)
	c.waitUntil("the host is empty", func() bool { return len(source.roomsByID) == 0 })
	require.NoError(t, source.CheckReady())
	require.Contains(t, g.join("counter/new", source).detaches, protocol.DetachRefused)
}
