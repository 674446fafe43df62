package host

import (
	"slices"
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

// holdRequests makes the store hold each request for rooms until Resume.
func (c *testCluster) holdRequests(rooms ...protocol.RoomID) {
	c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
		if slices.Contains(rooms, request.Command.Room) {
			return storetest.HoldRequest
		}
		return storetest.Execute
	}
}

func TestSlowSystemShardConfirmsAllRoomsAndJoins(t *testing.T) {
	for _, latency := range []time.Duration{590 * time.Millisecond, 900 * time.Millisecond, 1300 * time.Millisecond} {
		c := newCluster(t)
		h, g := c.addHost(Config{}), c.addGateway()
		streams := g.joinRooms(2, h)
		c.partition("host-0", "controller")
		c.RunFor(time.Second)
		c.holdRequests(streams[0].attach.Room)
		for c.store.Latency < latency {
			c.store.Latency += 10 * time.Millisecond
			c.RunFor(20 * time.Millisecond)
		}
		c.RunFor(3 * time.Second)
		for _, s := range streams {
			require.Empty(t, s.detaches, "latency %v", latency)
			s.attachTo(h)
			require.True(t, c.RunUntil(tickInterval, func() bool { return s.isAttached }), "latency %v", latency)
		}
	}
}

func TestOwnershipCheckOnlyAddsConfirmationsBeforeTheIsolationTimeout(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	streams := c.addGateway().joinRooms(2, h)
	blocked, healthy := streams[0], streams[1]
	blocked.link.Send(&protocol.ClockSample{Time: int64(blocked.gateway.process.Now())})
	c.partition("host-0", "controller")
	c.RunFor(time.Second)

	c.holdRequests(protocol.SystemRoom, blocked.attach.Room)
	faultTime, gatewayFaultTime := h.loop.Now(), blocked.gateway.process.Now()
	c.RunFor(isolationTimeout - 3*tickInterval)
	require.Empty(t, blocked.detaches)
	blocked.attachTo(h)
	require.True(t, c.RunUntil(tickInterval/2, func() bool { return blocked.isAttached }), "an attach needs no read yet")
	require.LessOrEqual(t, h.contact.ownershipEnd, faultTime)

	// The handoff deadline of the blocked room counts from its last confirmation, and not from the detach.
	c.RunFor(4 * tickInterval)
	require.Len(t, blocked.detaches, 1)
	require.LessOrEqual(t, blocked.lastDetach.ConfirmedTime, int64(gatewayFaultTime))
	require.Greater(t, blocked.lastDetach.ConfirmedTime, int64(gatewayFaultTime.Add(-2*tickInterval)))
	require.Empty(t, healthy.detaches)
	require.Greater(t, h.contact.ownershipEnd, faultTime)
}

func TestDetachedRoomWithStreamsGainsNoConfirmationFromOtherRooms(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	c.partition("host-0", "controller")
	c.RunFor(time.Second)

	c.holdRequests(protocol.SystemRoom, testRoom)
	faultTime := h.loop.Now()
	s.isManual = true
	h.roomsByID[testRoom].detachStreams(faultTime)
	c.RunFor(isolationTimeout - 3*tickInterval)
	require.LessOrEqual(t, h.contact.ownershipEnd, faultTime, "the stream can still attach without a read")
}

func TestReadFromAnEarlierRoundConfirmsNothingAndIsRepeated(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	c.addGateway().join(testRoom, h)
	c.partition("host-0", "controller")
	c.holdRequests(protocol.SystemRoom)
	c.RunFor(3 * time.Second)

	check, r := h.ownershipCheck, h.roomsByID[testRoom]
	sendTime := h.loop.Now()
	c.RunFor(time.Millisecond)
	c.waitUntil("a later round has read the room", func() bool { return check.roundStart > sendTime && !check.needsRead(r) })
	delete(check.readTimes, r)
	check.handleHeader(r, c.getHeader(), sendTime)
	require.True(t, check.needsRead(r))
	require.True(t, check.isPending[r], "a wait for the next tick would cost a quarter of the round")
}

func TestAgingConfirmationsDoNotDetachTheRoomsOfHealthyShards(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	streams := c.addGateway().joinRooms(2, h)
	slow, healthy := streams[0], streams[1]
	c.partition("host-0", "controller")
	c.RunFor(time.Second)
	c.holdRequests(protocol.SystemRoom, slow.attach.Room)

	// A confirmation arrives before every tick, and has the given age at that tick, or up to one tickInterval more.
	confirmMembership := func(age time.Duration) {
		h.contact.recordConfirmation(h.loop.Now().Add(-age), 0)
		c.RunFor(tickInterval)
		require.False(t, h.contact.isIsolated, "age %v", age)
		require.Empty(t, healthy.detaches, "age %v", age)
	}
	for age := time.Duration(0); age <= isolationTimeout+tickInterval; age += tickInterval / 2 {
		confirmMembership(age)
	}
	require.True(t, h.ownershipCheck.isRequired)

	// Below isolationTimeout, an attach needs no read again, although the confirmations are still old.
	for range 30 {
		confirmMembership(isolationTimeout - 3*tickInterval)
	}
	slow.attachTo(h)
	require.True(t, c.RunUntil(tickInterval, func() bool { return slow.isAttached }))
}
