package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func TestHostWithoutMembershipServesOnlyTheRoomsThatTheirShardsConfirm(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	streams := c.addGateway().joinRooms(3*maxShardReads, h)
	fenced, unanswered, others := streams[0], streams[1], streams[2:]
	fenced.isManual = true
	blockedRooms := map[protocol.RoomID]bool{protocol.SystemRoom: true}
	c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
		if blockedRooms[request.Command.Room] {
			return storetest.HoldRequest
		}
		return storetest.Execute
	}
	c.partition("host-0", "controller")
	c.RunFor(5 * time.Second)
	require.NoError(t, h.CheckReady())

	// Neither room commits anything, so only the check can notice.
	header := &c.store.GetRoom(fenced.attach.Room).Header
	header.Epoch++
	header.Owner++
	blockedRooms[unanswered.attach.Room] = true
	faultTime := c.Now()
	require.True(t, c.RunUntil(time.Second, func() bool {
		isConfirmed := h.contact.getOwnershipTime(c.Now()) > faultTime
		if isConfirmed {
			require.Nil(t, h.roomsByID[fenced.attach.Room])
			require.Zero(t, h.roomsByID[unanswered.attach.Room].streams.countAttached())
		}
		return isConfirmed
	}))
	c.RunFor(3 * time.Second)
	require.Len(t, unanswered.detaches, 1)
	require.False(t, unanswered.isAttached, "the next attach must wait for a read")
	for _, s := range others {
		require.Empty(t, s.detaches)
	}

	c.store.Resume()
	c.waitUntil("the stream is attached again", func() bool { return unanswered.isAttached })
}
