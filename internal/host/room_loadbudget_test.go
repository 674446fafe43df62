package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/host/cachecopy"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

const largeRoomBytes = 8 << 20

var largeLoadCommand = fmt.Sprint("load-pages ", largeRoomBytes/cachecopy.ChunkBytes)

// loadPages reads the first value of the command "grow" pageCount times, and holds all pages until it returns.
func (r *counterRoom) loadPages(pageCount int) {
	application, loadedBytes := r.application, 0
	for range pageCount {
		if _, err := r.config.Load(protocol.KeyRange{Start: []byte("filler0"), MaxBytes: cachecopy.ChunkBytes}); err != nil {
			return
		}
		loadedBytes += cachecopy.ChunkBytes
		application.loadedBytes += cachecopy.ChunkBytes
		application.maxLoadedBytes = max(application.maxLoadedBytes, application.loadedBytes)
	}
	application.loadedBytes -= loadedBytes
	r.broadcastCount(0)
}

func startLargeRooms(t *testing.T, roomCount int) (*testCluster, *testHost, []*testStream) {
	c := newCluster(t)
	h := c.addHost(Config{MaxCacheBytes: 2 * largeRoomBytes})
	streams := c.addGateway().joinRooms(roomCount, h)
	for _, s := range streams {
		s.commit("grow 1")
	}
	return c, h, streams
}

func TestSimultaneousLoadsOfLargeRoomsStayWithinTheCacheLimit(t *testing.T) {
	_, h, streams := startLargeRooms(t, 8)
	for _, s := range streams {
		s.send(largeLoadCommand)
	}
	for _, s := range streams {
		s.waitForCommit()
	}
	require.LessOrEqual(t, h.application.maxLoadedBytes, h.config.MaxCacheBytes)
	require.Zero(t, h.loadBudget.usedBytes+h.loadBudget.waitingCount+h.loadBudget.rooms.Len())
}

func TestLargeLoadFromAnUnavailableShardDoesNotBlockOthers(t *testing.T) {
	c, h, streams := startLargeRooms(t, 2)
	c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
		if request.Command.Room == streams[0].attach.Room && h.application.loadedBytes >= largeRoomBytes*3/4 {
			return storetest.HoldRequest
		}
		return storetest.Execute
	}
	streams[0].send(largeLoadCommand)
	c.RunFor(time.Second)
	require.Less(t, c.measureDuration(func() { streams[1].commit(largeLoadCommand) }), time.Second)
	require.Equal(t, 1, h.loadBudget.rooms.Len())
}
