package host

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func TestStartRejectsInvalidConfig(t *testing.T) {
	for expected, config := range map[string]Config{
		"IdleTimeout is -1s":         {IdleTimeout: -time.Second},
		"MaxOutboxBytes is 16777216": {MaxOutboxBytes: 16 << 20},
	} {
		config.Application = &testApplication{}
		_, err := Start(simenv.NewWorld(1).NewProcess("host"), config)
		require.ErrorContains(t, err, expected)
	}
}

func TestCompetingHostRedirectsToOwner(t *testing.T) {
	c := newCluster(t)
	hosts := []*testHost{c.addHost(Config{}), c.addHost(Config{})}
	var streams []*testStream
	for index, h := range hosts {
		streams = append(streams, c.addGateway().newStream(testRoom))
		streams[index].attachTo(h)
	}
	streams[0].waitForCommit()
	streams[1].waitForCommit()
	require.EqualValues(t, 1, c.getHeader().Epoch)
	require.Equal(t, []protocol.DetachReason{protocol.DetachRedirect}, slices.Concat(streams[0].detaches, streams[1].detaches))
}

func TestHostWaitsForViewThatGatewayHasSeen(t *testing.T) {
	c := newCluster(t)
	owner, next := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, owner)
	c.Network.SetLatency("controller", next.process.Machine(), simenv.Latency{Min: 50 * time.Millisecond, Max: 50 * time.Millisecond})
	c.killHost(owner)
	s.attach.View = c.controller.View().Version
	s.attachTo(next)
	s.commit("add")
	require.Empty(t, s.detaches)
}

func TestUnknownRoomTypeIsRefusedWithoutStoreRecord(t *testing.T) {
	c := newCluster(t)
	s := c.addGateway().newStream("missing/test")
	s.attachTo(c.addHost(Config{}))
	s.waitForDetach(protocol.DetachUnknownType)
	require.Empty(t, c.store.Rooms)
}

func TestFullHostRefusesNewRoomsButRecoversItsOwn(t *testing.T) {
	c := newCluster(t)
	h, g := c.addHost(Config{MaxRooms: 2}), c.addGateway()
	g.joinRooms(2, h)
	s := g.newStream(testRoom)
	s.attachTo(h)
	s.waitForDetach(protocol.DetachRefused)

	*c.getHeader() = protocol.RoomHeader{Epoch: 5, Owner: h.agent.Incarnation(), OwnerView: 2, Activation: 1}
	s.commit("add")
	require.EqualValues(t, 6, s.attach.Epoch)
}

func TestOlderCodeNeverRunsNewerRoom(t *testing.T) {
	c := newCluster(t)
	upgraded, old := c.addHost(Config{Application: &testApplication{schema: 2}}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, upgraded)
	require.ErrorContains(t, c.startMove(upgraded, old).wait(), "schema version 2")

	c.killHost(upgraded)
	s.send("add")
	c.RunFor(time.Second)
	require.Contains(t, s.detaches, protocol.DetachRefused)
	epoch := c.getHeader().Epoch
	c.RunFor(time.Second)
	require.Equal(t, epoch, c.getHeader().Epoch, "further attempts take no epoch")
	require.Zero(t, int(old.application.turnCount.Load()))
	c.addHost(Config{Application: &testApplication{schema: 2}})
	s.requireCounts(1)
}

func TestResumedStaleOwnerHasNoEffect(t *testing.T) {
	c := newCluster(t)
	stale, next := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, stale)
	oldIncarnation := stale.agent.Incarnation()
	stale.process.Pause()
	s.send("add")
	c.controller.RemoveMember(stale.config.ID)
	s.attach.View = c.controller.View().Version
	s.attachTo(next)
	s.commit("add")
	c.RunFor(10 * time.Second)

	stale.process.Resume()
	c.RunFor(2 * time.Second)
	require.NoError(t, stale.CheckReady())
	require.NotEqual(t, oldIncarnation, stale.agent.Incarnation())
	require.Empty(t, stale.roomsByID)
	s.requireCounts(2)
	require.Equal(t, "2", c.getStoredValue(testRoom, "count"))
	require.NoError(t, c.startMove(next, stale).wait())
}

func TestFencedOwnerServesNoStaleRead(t *testing.T) {
	c := newCluster(t)
	s := c.addGateway().join(testRoom, c.addHost(Config{}))
	c.getHeader().Epoch++
	s.send("get")
	s.waitForDetach(protocol.DetachRetry)
	require.Empty(t, s.listOutputs(protocol.OutputSend))
}

func TestIdleOwnerDetachesWhenCutOff(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	c.partition("controller", h.process.Machine())
	c.RunFor(20 * time.Second)
	s.commit("add")
	require.Empty(t, s.detaches, "the store's confirmation is enough")

	c.partition("store", h.process.Machine())
	require.Less(t, c.measureDuration(func() { s.waitForDetach(protocol.DetachRetry) }), 2*time.Second)
	c.RunFor(time.Second)
	require.False(t, s.isAttached)
	c.Network.Heal()
	s.commit("add")
	s.requireCounts(2)
}

// The room's shard answers all other reads, which say nothing about the room's owner.
func TestDataShardDoesNotConfirmAnOwner(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		c := newCluster(t)
		h := c.addHost(Config{})
		s := c.addGateway().join(testRoom, h)
		c.partition("controller", h.process.Machine())
		c.store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
			if room := request.Command.Room; room == protocol.SystemRoom || room == testRoom && !isReplaced {
				return storetest.HoldRequest
			}
			return storetest.Execute
		}
		if isReplaced {
			c.getHeader().Epoch++
		}
		require.Less(t, c.measureDuration(func() { s.waitForDetach(protocol.DetachRetry) }), protocol.HandoffDeadline)
	}
}

func TestIdleOwnerLearnsOfRemovalFromStore(t *testing.T) {
	c := newCluster(t)
	removed, next := c.addHost(Config{}), c.addHost(Config{})
	viewer := c.addGateway().join(testRoom, removed)
	c.partition("controller", removed.process.Machine())
	// A controller commits a view before it publishes it.
	c.store.GetRoom(protocol.SystemRoom).Header = protocol.RoomHeader{Owner: 1, Epoch: 1, CommitSeq: 1}
	c.controller.RemoveMember(removed.config.ID)
	c.RunFor(10 * time.Millisecond)
	c.addGateway().join(testRoom, next).commit("add")
	require.Less(t, c.measureDuration(func() { viewer.requireCounts(1) }), time.Second)
}

func TestSocketsCloseAfterHostAndGatewayDie(t *testing.T) {
	c := newCluster(t)
	owner, next, g := c.addHost(Config{}), c.addHost(Config{}), c.addGateway()
	g.join(testRoom, owner)
	g.process.Kill()
	c.killHost(owner)
	c.RunFor(10 * time.Millisecond)
	c.store.SendActivate(next.config.AdvertiseAddress, testRoom)
	c.RunFor(30 * time.Second)
	c.controller.RemoveMember(g.id)
	c.waitUntilReleased()
	require.Equal(t, "1", c.getStoredValue(testRoom, "closes"))
	require.Empty(t, c.getHeader().Streams)
	require.Empty(t, c.store.GetRoom(testRoom).Outbox)
}

func TestRedirectIsRepeatedWithoutTheStoreUntilItsHintExpires(t *testing.T) {
	c := newCluster(t)
	owner, other := c.addHost(Config{}), c.addHost(Config{})
	c.addGateway().join(testRoom, owner)
	attachNewStream := func() *testStream {
		s := c.addGateway().newStream(testRoom)
		s.attachTo(other)
		c.RunFor(time.Second)
		return s
	}
	redirect := []protocol.DetachReason{protocol.DetachRedirect}
	require.Equal(t, redirect, attachNewStream().detaches)

	c.interceptOperation(protocol.OpAcquire, storetest.DropRequest)
	require.Equal(t, redirect, attachNewStream().detaches)
	c.RunFor(time.Minute)
	require.Empty(t, attachNewStream().detaches, "the host must ask the store again")
}

func TestOldHintDoesNotRedirectToAHostThatIsOutOfService(t *testing.T) {
	c := newCluster(t)
	formerOwner, other, owner := c.addHost(Config{}), c.addHost(Config{}), c.addHost(Config{})
	c.addGateway().join(testRoom, formerOwner)
	c.addGateway().join(testRoom, other)
	require.NoError(t, c.startMove(formerOwner, owner).wait())
	c.controller.SetMemberState(formerOwner.config.ID, protocol.MemberDegraded)
	c.RunFor(5 * time.Second)

	s := c.addGateway().newStream(testRoom)
	c.partition(string(s.gateway.id), string(formerOwner.config.ID))
	s.attachTo(other)
	c.RunFor(time.Second)
	require.True(t, s.isAttached)
}
