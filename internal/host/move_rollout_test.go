package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/buildhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func newRolloutCluster(t *testing.T) *testCluster {
	c := newCluster(t)
	c.controller.ApplyDelta(protocol.ViewDelta{Format: protocol.FormatRollouts})
	return c
}

// setRollout publishes a rollout of the empty build ID, which every test host has, and waits for its moves.
func (c *testCluster) setRollout(state protocol.RolloutState, basisPoints uint32) protocol.Cohort {
	rollout := &protocol.Rollout{State: state, Cohort: protocol.Cohort{BasisPoints: basisPoints}, Time: int64(c.Now())}
	c.controller.ApplyDelta(protocol.ViewDelta{Rollout: rollout})
	c.RunFor(time.Second)
	return rollout.Cohort
}

func TestRoomsFollowTheCohortThroughDrainsAndAnAbort(t *testing.T) {
	c := newRolloutCluster(t)
	source, spare := c.addHost(Config{}), c.addHost(Config{})
	first, second := c.addHost(Config{IsCanary: true}), c.addHost(Config{IsCanary: true})
	streams := c.addGateway().joinRooms(200, source)
	editCount := 0
	requirePlacement := func(cohort protocol.Cohort) {
		t.Helper()
		editCount++
		for _, s := range streams {
			s.commit("add")
			s.requireCounts(editCount)
			room := s.attach.Room
			require.Equal(t, cohort.Contains(room), first.roomsByID[room] != nil || second.roomsByID[room] != nil, room)
		}
	}
	requirePlacement(c.setRollout(protocol.RolloutRunning, 1000))
	requirePlacement(c.setRollout(protocol.RolloutRunning, 5000))
	cohort := c.setRollout(protocol.RolloutRunning, 3000)
	requirePlacement(cohort)

	c.drainHost(source)
	c.drainHost(first)
	requirePlacement(cohort)
	c.drainHost(second)
	require.Len(t, spare.roomsByID, len(streams), "without an active canary host, the cohort runs on a regular host")
	c.controller.SetMemberState(first.config.ID, protocol.MemberActive)
	c.RunFor(time.Second)
	requirePlacement(cohort)

	c.setRollout(protocol.RolloutAborted, 3000)
	requirePlacement(protocol.Cohort{})
}

func TestCanaryRefusesARoomOutsideTheCohort(t *testing.T) {
	c := newRolloutCluster(t)
	regular, canary, g := c.addHost(Config{}), c.addHost(Config{IsCanary: true}), c.addGateway()
	s := g.newStream(testRoom)
	s.attachTo(canary)
	c.waitUntil("the canary answers", func() bool { return len(s.detaches) > 0 })
	require.Equal(t, protocol.DetachRefused, s.detaches[0])
	require.Zero(t, c.getHeader().Epoch)

	g.joinRooms(1, regular)
	var moveError error
	regular.rooms.Items[0].moveToHost(canary.agent.Incarnation(), interruptTasks, func(err error) { moveError = err })
	c.RunFor(time.Second)
	require.ErrorContains(t, moveError, errOutsideCohort.Error())
}

func TestRoomsThatNoCanaryAcceptsStayWhereTheyAre(t *testing.T) {
	c := newRolloutCluster(t)
	source, spare, canary := c.addHost(Config{}), c.addHost(Config{}), c.addHost(Config{IsCanary: true, MaxRooms: 1})
	c.addGateway().joinRooms(20, source)
	c.setRollout(protocol.RolloutRunning, protocol.MaxBasisPoints)
	c.RunFor(5 * time.Second)
	require.Len(t, canary.roomsByID, 1)
	require.Empty(t, spare.roomsByID)
	require.Len(t, source.roomsByID, 19)
}

func TestTurnHealthCountsRoomsThatWakeForEachEvent(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	streams := c.addGateway().joinRooms(20, h)
	c.RunFor(30 * time.Second)
	for _, s := range streams {
		s.commit("add")
	}
	c.RunFor(2 * time.Second)
	var summary buildhealth.Summary
	summary.AddHost(*c.controller.Reports[h.config.ID].Turns)
	require.EqualValues(t, len(streams), summary.TurnCount)
	require.EqualValues(t, 20, summary.RoomCount, "rooms that are reported to have run a turn")
}

func TestAbortEmptiesACanaryWhoseHandlersHang(t *testing.T) {
	c := newRolloutCluster(t)
	_, canary := c.addHost(Config{}), c.addHost(Config{IsCanary: true})
	c.setRollout(protocol.RolloutRunning, protocol.MaxBasisPoints)
	streams := c.addGateway().joinRooms(20, canary)
	// A batch waits this long for a worker if six turns hang on each worker before it.
	canary.process.computeDelay = 6 * canary.config.TurnTimeout
	for _, s := range streams {
		s.send("add")
	}
	c.RunFor(10 * time.Millisecond)
	c.setRollout(protocol.RolloutAborted, protocol.MaxBasisPoints)
	c.RunFor(2 * canary.config.TurnTimeout)
	require.Zero(t, len(canary.roomsByID), "rooms on the canary after two turn timeouts")
}
