package host

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/host/cachecopy"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func TestIdleRoomHibernatesAndKeepsItsEpoch(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	s.commit("add")
	c.RunFor(9 * time.Second)
	require.Len(t, h.awakeRooms.Items, 1)
	c.RunFor(3 * time.Second)
	require.Equal(t, &protocol.HostReport{RoomCount: 1}, c.controller.Reports[h.config.ID].Host)
	require.Zero(t, h.cacheBytes)

	s.commit("add")
	s.requireCounts(2)
	require.Equal(t, 2, h.application.instanceCount)
	require.EqualValues(t, 1, s.attach.Epoch)
}

func TestMemoryPressureEvictsLeastRecentlyUsedRooms(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{MaxCacheBytes: 5 * cachecopy.ChunkBytes})
	streams := c.addGateway().joinRooms(10, h)
	for _, s := range streams {
		s.commit("grow 1", "add")
	}
	c.RunFor(2 * tickInterval)
	require.LessOrEqual(t, h.cacheBytes, h.config.MaxCacheBytes)

	loadCount := c.interceptOperation(protocol.OpLoad, storetest.Execute)
	streams[9].commit("add")
	require.Zero(t, *loadCount)
	streams[0].commit("add")
	require.Equal(t, 1, *loadCount)
	streams[0].requireCounts(2)
}

func TestAlarmRunsOnceAcrossHibernationAndMove(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, source)
	s.commit("alarm 20")
	c.RunFor(19 * time.Second)
	require.NoError(t, c.startMove(source, target).wait())
	s.requireCounts(0)
	require.InDelta(t, time.Second, c.measureDuration(func() { s.requireCounts(1) }), float64(50*time.Millisecond))
	c.RunFor(time.Minute)
	s.requireCounts(1)
	require.Zero(t, c.getHeader().Metadata.AlarmTime)
}

func TestAlarmFollowsAStepOfTheWallClock(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	s.commit("alarm 600")
	h.process.ClockOffset = 10 * time.Minute
	require.Less(t, c.measureDuration(func() { s.requireCounts(1) }), time.Second)
}

func TestAlarmOfReleasedRoomRunsOnActivate(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	s.commit("alarm 100")
	s.end(h)
	c.RunFor(101 * time.Second)
	require.Zero(t, c.getHeader().Owner)
	c.store.SendActivate(h.config.AdvertiseAddress, testRoom)
	c.store.SendActivate(h.config.AdvertiseAddress, testRoom)
	c.RunFor(15 * time.Second)
	require.Equal(t, "1", c.getStoredValue(testRoom, "count"))
	require.Empty(t, h.roomsByID)
}

func TestAttachDuringReleaseAcquiresAgain(t *testing.T) {
	c := newCluster(t)
	h, g := c.addHost(Config{}), c.addGateway()
	g.join(testRoom, h).end(h)
	releaseCount := c.interceptOperation(protocol.OpRelease, storetest.HoldReply)
	c.waitUntil("the release is submitted", func() bool { return *releaseCount > 0 })
	s := g.newStream(testRoom)
	s.attachTo(h)
	c.RunFor(10 * time.Millisecond)
	c.store.Resume()
	s.commit("add")
	require.Empty(t, s.detaches)
	require.EqualValues(t, 2, s.attach.Epoch)
}

func TestRemovedGatewayIsClosedInPacedBackgroundCommits(t *testing.T) {
	const roomCount = 1500
	c := newCluster(t)
	h, g := c.addHost(Config{}), c.addGateway()
	streams := g.joinRooms(roomCount, h)
	g.process.Kill()
	c.RunFor(30 * time.Second)
	c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
		require.True(t, request.Background)
		return storetest.Execute
	}
	c.controller.RemoveMember(g.id)
	c.RunFor(100 * time.Millisecond)
	require.Less(t, len(h.awakeRooms.Items), roomCount/4)
	c.RunFor(5 * time.Second)
	for _, s := range streams {
		require.Equal(t, "1", c.getStoredValue(s.attach.Room, "closes"))
	}
}

// BenchmarkHibernatedRoom reports the heap that a host retains per hibernated room.
func BenchmarkHibernatedRoom(b *testing.B) {
	const roomCount = 10_000
	measureHeap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	for _, gatewayCount := range []int{2, 5} {
		b.Run(fmt.Sprint("gateways=", gatewayCount), func(b *testing.B) {
			for b.Loop() {
				c := newCluster(b)
				h := c.addHost(Config{})
				for range gatewayCount {
					c.addGateway().joinRooms(roomCount, h)
				}
				c.RunFor(15 * time.Second)
				heapBytes := measureHeap()
				for _, g := range h.gatewayLinks.Items {
					g.streams, g.waiting = nil, nil
				}
				h.roomsByID, h.rooms, h.awakeRooms = nil, slicesx.OrderedSet[*room]{}, slicesx.OrderedSet[*room]{}
				b.ReportMetric((heapBytes-measureHeap())/roomCount, "B/room")
				runtime.KeepAlive(c)
			}
		})
	}
}

func TestCacheLimitKeepsAnInstanceWhoseTaskWaitsForItsCommit(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{MaxCacheBytes: 1})
	s := c.addGateway().join(testRoom, h)
	s.commit("grow 1")
	c.store.Stall()
	s.send("task")
	c.RunFor(2 * tickInterval)
	require.Greater(t, h.cacheBytes, h.config.MaxCacheBytes, "the instance that started the task was discarded")
	c.store.Resume()
	s.requireCounts(1)
	c.RunFor(2 * tickInterval)
	require.Zero(t, h.cacheBytes)
}
