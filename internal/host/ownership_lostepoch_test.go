package host

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

// snapshotStoredRoom returns a function that reverts testRoom to its current stored state, as a forced recovery does.
func (c *testCluster) snapshotStoredRoom() (revertRoom func()) {
	snapshot := *c.store.GetRoom(testRoom)
	snapshot.Header.Streams = slices.Clone(snapshot.Header.Streams)
	snapshot.Outbox = slices.Clone(snapshot.Outbox)
	snapshot.Values = maps.Clone(snapshot.Values)
	return func() { c.store.Rooms[testRoom] = &snapshot }
}

// advanceEpoch makes the owner of testRoom acquire it again, after skipping epochCount epochs.
func (c *testCluster) advanceEpoch(owner *testHost, epochCount protocol.Epoch, streams ...*testStream) {
	c.getHeader().Epoch += epochCount
	owner.roomsByID[testRoom].dropFenced()
	for _, s := range streams {
		s.commit("add")
	}
	c.RunFor(time.Second)
}

func (s *testStream) waitForFinalDetach(reason protocol.DetachReason) {
	s.gateway.cluster.t.Helper()
	s.gateway.cluster.waitUntil("the stream gets its last detach", func() bool { return s.link == nil && s.lastDetach.Reason == reason })
}

func TestStreamsEndAboveTheEpochThatTheStoreHasLost(t *testing.T) {
	for _, skippedEpochCount := range []protocol.Epoch{0, 3, protocol.RestoreEpochGap} {
		t.Run(fmt.Sprint(skippedEpochCount), func(t *testing.T) {
			c := newCluster(t)
			h := c.addHost(Config{})
			h.application.hasNoTimers = true
			first, late := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
			revertRoom := c.snapshotStoredRoom()
			c.advanceEpoch(h, skippedEpochCount, first, late)
			unlisted := c.addGateway().join(testRoom, h)
			lostEpoch := first.attach.Epoch
			late.isManual, unlisted.isManual = true, true
			revertRoom()

			first.send("add")
			first.waitForFinalDetach(protocol.DetachEnded)
			require.Greater(t, first.lastDetach.Epoch, lostEpoch)
			require.LessOrEqual(t, len(first.detaches), 3)

			// The new outputs reuse the numbers of the lost ones.
			other := c.addGateway().join(testRoom, h)
			other.commit(slices.Repeat([]string{"add"}, 10)...)
			late.attachTo(h)
			late.waitForDetach(protocol.DetachEnded)
			unlisted.attachTo(h)
			unlisted.waitForDetach(protocol.DetachOutputLost)
			unlisted.end(h)
			other.requireCounts(10)
			require.Empty(t, other.detaches)
			require.Equal(t, "2", c.getStoredValue(testRoom, "closes"))
		})
	}
}

func TestEndWithALostEpochDoesNotKeepDetachingOtherGateways(t *testing.T) {
	c := newCluster(t)
	owner, redirecting := c.addHost(Config{}), c.addHost(Config{})
	other := c.addGateway().join(testRoom, owner)
	s := c.addGateway().newStream(testRoom)
	s.attach.Epoch, s.attach.End = protocol.RestoreEpochGap, true
	s.attachTo(redirecting)
	s.waitForFinalDetach(protocol.DetachEnded)
	require.Equal(t, protocol.DetachRedirect, s.detaches[0])
	require.Greater(t, s.lastDetach.Epoch, protocol.Epoch(protocol.RestoreEpochGap))
	c.RunFor(10 * time.Second)
	require.LessOrEqual(t, len(other.detaches), 4)
}

// A gateway does not follow a redirect whose epoch is below its own, unless that epoch is zero.
func TestRedirectOfALostEpochHasNoEpoch(t *testing.T) {
	c := newCluster(t)
	owner, redirecting := c.addHost(Config{}), c.addHost(Config{})
	c.addGateway().join(testRoom, owner)
	s := c.addGateway().newStream(testRoom)
	s.attach.Epoch, s.isManual = protocol.RestoreEpochGap, true
	s.attachTo(redirecting)
	s.waitForDetach(protocol.DetachRedirect)
	require.Zero(t, s.lastDetach.Epoch)
}

func TestHostCanCrashWhileItSkipsLostEpochs(t *testing.T) {
	for _, operation := range []protocol.Operation{protocol.OpCommit, protocol.OpRestore} {
		c := newCluster(t)
		crashing := c.addHost(Config{})
		s := c.addGateway().join(testRoom, crashing)
		revertRoom := c.snapshotStoredRoom()
		c.advanceEpoch(crashing, protocol.RestoreEpochGap, s)
		lostEpoch := s.attach.Epoch
		revertRoom()
		requestCount := c.interceptOperation(operation, storetest.HoldReply)
		crashing.roomsByID[testRoom].dropFenced()
		c.waitUntil("the store has applied the command", func() bool { return *requestCount > 0 })
		c.killHost(crashing)
		c.store.Resume()
		require.False(t, c.getHeader().IsRestoring())

		c.hosts = []*testHost{c.addHost(Config{})}
		s.waitForFinalDetach(protocol.DetachEnded)
		require.Greater(t, s.lastDetach.Epoch, lostEpoch)
		require.Equal(t, "1", c.getStoredValue(testRoom, "closes"))
	}
}

func TestStreamThatHasSeenLostOutputOfTheCurrentEpochIsClosed(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	viewer, editor := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
	revertRoom := c.snapshotStoredRoom()
	editor.commit("add")
	viewer.requireCounts(1)
	revertRoom()
	editor.send("add")
	viewer.waitForFinalDetach(protocol.DetachOutputLost)
}

func TestRevokedStreamsEndWithoutAWaitingAttach(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	revertRoom := c.snapshotStoredRoom()
	c.advanceEpoch(h, 3, s)
	revertRoom()
	requestCount := c.interceptOperation(protocol.OpRestore, storetest.HoldReply)
	h.roomsByID[testRoom].dropFenced()
	c.waitUntil("the store has raised the epoch", func() bool { return *requestCount > 0 })
	s.gateway.process.Kill()
	c.controller.RemoveMember(s.gateway.id)
	c.RunFor(10 * time.Millisecond)
	c.store.Resume()
	c.RunFor(time.Second)
	require.Equal(t, "1", c.getStoredValue(testRoom, "closes"))
}

func TestUnownedRoomNeedsNoViewAfterItsEpochWasRaised(t *testing.T) {
	c := newCluster(t)
	draining := c.addHost(Config{})
	c.getHeader().ApplyCommand(&protocol.Command{Operation: protocol.OpRestore, NextEpoch: 10})
	c.controller.SetMemberState(draining.config.ID, protocol.MemberDraining)
	c.RunFor(10 * time.Millisecond)
	s := c.addGateway().newStream(testRoom)
	s.isManual = true
	s.attachTo(draining)
	require.Less(t, c.measureDuration(func() { s.waitForDetach(protocol.DetachRefused) }), viewWaitTimeout/2)
}

// The store activates an unowned room only for a due alarm.
func TestRoomHasADueAlarmWhileItIsUnownedAfterSkippingLostEpochs(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	revertRoom := c.snapshotStoredRoom()
	c.advanceEpoch(h, 3, s)
	revertRoom()
	requestCount := c.interceptOperation(protocol.OpRestore, storetest.HoldReply)
	h.roomsByID[testRoom].dropFenced()
	c.waitUntil("the store has raised the epoch", func() bool { return *requestCount > 0 })
	require.Zero(t, c.getHeader().Owner)
	require.EqualValues(t, 1, c.getHeader().Metadata.AlarmTime)

	c.store.Resume()
	c.waitUntil("the alarm is reset", func() bool { return c.getHeader().Metadata.AlarmTime == 0 })
}
