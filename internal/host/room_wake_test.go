package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/workqueue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func TestMassDisconnectWakesRoomsGraduallyAndEditsFirst(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	streams := c.addGateway().joinRooms(16*workqueue.SlotCount, h)
	c.RunFor(30 * time.Second)
	require.Zero(t, len(h.awakeRooms.Items))

	edited := streams[len(streams)-1]
	c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
		if request.Command.Operation == protocol.OpLoad && request.Command.Room != edited.attach.Room {
			return storetest.HoldRequest
		}
		return storetest.Execute
	}
	for _, s := range streams {
		s.events = append(s.events, protocol.Event{Kind: protocol.EventClose, Socket: 2})
		s.flush()
	}
	edited.commit("add")
	edited.requireCounts(1)
	require.LessOrEqual(t, h.executors.CountBatches(), 4*workqueue.SlotCount)

	c.store.Resume()
	for _, s := range streams {
		s.waitForCommit()
	}
}

func TestHungIsolatedRoomsDoNotBlockOtherWakes(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	streams := c.addGateway().joinRooms(1+workqueue.SlotCount, h)
	c.RunFor(30 * time.Second)
	for _, s := range streams[1:] {
		h.ReportFault(app.Fault{Room: s.attach.Room, Cause: "a turn timed out"})
		s.send("hang")
	}
	c.RunFor(tickInterval)
	require.Less(t, c.measureDuration(func() { streams[0].commit("add") }), 2*tickInterval)
}

func TestFrameWithTheHandoffDeadlineWakesItsRoomFirst(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	streams := c.addGateway().joinRooms(16*workqueue.SlotCount, h)
	c.RunFor(30 * time.Second)
	require.Zero(t, len(h.awakeRooms.Items))

	urgent := streams[len(streams)-1]
	c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
		if request.Command.Operation == protocol.OpLoad && request.Command.Room != urgent.attach.Room {
			return storetest.HoldRequest
		}
		return storetest.Execute
	}
	for _, s := range streams {
		s.hasHandoffDeadline = s == urgent
		s.send("add")
	}
	urgent.waitForCommit()
	urgent.requireCounts(1)
	require.LessOrEqual(t, h.executors.CountBatches(), 4*workqueue.SlotCount)

	c.store.Resume()
	for _, s := range streams {
		s.waitForCommit()
	}
}
