package host

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/host/cachecopy"
	"github.com/mabrook-studio/roomd/internal/host/workqueue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

// editUntil sends an edit every millisecond until condition holds, and returns their number.
func (s *testStream) editUntil(condition func() bool) (editCount int) {
	c := s.gateway.cluster
	for ; !c.RunUntil(time.Millisecond, condition); editCount++ {
		require.Less(c.t, editCount, 10_000)
		s.send("add")
	}
	return editCount
}

func TestWarmMoveReadsNothingAndPausesIndependentlyOfSize(t *testing.T) {
	for _, chunkCount := range []int{0, 200} {
		c := newCluster(t)
		source, target := c.addHost(Config{}), c.addHost(Config{})
		s := c.addGateway().join(testRoom, source)
		s.commit(fmt.Sprint("grow ", chunkCount))
		absent := c.addGateway().join(testRoom, source)
		absent.gateway.process.Pause()
		loadCount := c.interceptOperation(protocol.OpLoad, storetest.Execute)
		editCount := 0
		measureWorstEdit := func(isDone func() bool) (worst time.Duration) {
			for ; !isDone(); editCount++ {
				worst = max(worst, c.measureDuration(func() { s.commit("add") }))
			}
			return worst
		}
		usualLatency := measureWorstEdit(func() bool { return editCount == 50 })

		move := c.startMove(source, target)
		require.Less(t, measureWorstEdit(func() bool { return int(target.application.turnCount.Load()) > 0 }), 2*usualLatency)
		require.NoError(t, move.wait())
		require.Zero(t, *loadCount)
		require.Equal(t, []protocol.DetachReason{protocol.DetachRedirect}, s.detaches)
		absent.gateway.process.Resume()
		absent.requireCounts(editCount)
		s.requireCounts(editCount)
	}
}

func TestIdleRoomMovesWithoutLargeCache(t *testing.T) {
	for chunkCount, expectedLoadCount := range map[int]int{0: 0, 4: 1} {
		c := newCluster(t)
		source, target := c.addHost(Config{}), c.addHost(Config{})
		s := c.addGateway().join(testRoom, source)
		s.commit("add", fmt.Sprint("grow ", chunkCount))
		c.RunFor(2 * maxCopiedIdleTime)
		loadCount := c.interceptOperation(protocol.OpLoad, storetest.Execute)
		require.NoError(t, c.startMove(source, target).wait())
		require.Zero(t, *loadCount)
		s.commit("add")
		s.requireCounts(2)
		require.Equal(t, expectedLoadCount, *loadCount)
	}
}

func TestCopiesWaitForCongestedLink(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{MoveRate: 1e6}), c.addHost(Config{})
	target.work = workqueue.New(target.loop, 80)
	streams := c.addGateway().joinRooms(40, source)
	for _, s := range streams {
		s.commit("grow 4")
	}
	loadCount := c.interceptOperation(protocol.OpLoad, storetest.Execute)
	c.controller.SetMemberState(source.config.ID, protocol.MemberDraining)
	c.waitUntil("the copies start", func() bool { return source.mover.copies.moves.Len() > len(streams)/2 })
	target.process.Pause()
	c.RunFor(100 * time.Millisecond)
	destination := source.mover.targets[target.agent.Incarnation()]
	require.NotEmpty(t, destination.blockedCopies)
	require.Less(t, destination.links[protocol.ClassBulk].Backlog(), 2<<20)
	target.process.Resume()
	c.drainHost(source)
	for _, s := range streams {
		s.commit("add")
	}
	require.Zero(t, *loadCount)
}

func TestMoveDiscardsCacheThatMissesWrites(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, source)
	move := c.startMove(source, target)
	c.waitUntil("the copy starts", func() bool { return source.isInMoveStep(stepCopy) })
	target.process.Pause()
	s.commit("add", fmt.Sprint("grow ", cachecopy.MaxDeltaBytes/cachecopy.ChunkBytes), "add")
	target.process.Resume()
	require.NoError(t, move.wait())
	s.commit("add")
	s.requireCounts(3)
}

func TestHibernatedRoomMovesWithoutWaking(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, source)
	s.commit("cursor 1", "add")
	c.RunFor(15 * time.Second)
	require.NoError(t, c.startMove(source, target).wait())
	c.RunFor(10 * time.Millisecond)
	require.True(t, s.isAttached)
	require.Empty(t, target.awakeRooms.Items)
	require.Zero(t, target.application.instanceCount)

	late := c.addGateway().join(testRoom, source)
	late.commit("add")
	s.requireCounts(2)
	require.Equal(t, []string{"1"}, late.listCursors())
}

func TestCacheOfFailedTransferIsNotUsed(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, source)
	c.partition("store", source.process.Machine())
	s.send("add")
	c.RunFor(5 * time.Millisecond)
	c.startMove(source, target)
	c.waitUntil("the transfer is submitted", func() bool { return source.isInMoveStep(stepTransfer) })
	c.killHost(source)
	s.commit("add")
	s.requireCounts(2)
}

func TestOwnershipEndsAtATransferThatAStoreOutageLeavesUnanswered(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, source)
	s.link.Send(&protocol.ClockSample{Time: int64(s.gateway.process.Now())})
	c.partition("store", source.process.Machine())
	s.send("add")
	c.RunFor(time.Second)
	stream := source.roomsByID[testRoom].streams[0]
	require.True(t, stream.isAttached())

	c.startMove(source, target)
	c.waitUntil("the transfer is submitted", func() bool { return source.isInMoveStep(stepTransfer) })
	transferTime := s.gateway.process.Now()
	c.RunFor(transferReplyTimeout + tickInterval)
	require.False(t, stream.isAttached())
	c.waitUntil("the gateway has the Detach", func() bool { return !s.isAttached })
	require.LessOrEqual(t, s.lastDetach.ConfirmedTime, int64(transferTime))
	require.Greater(t, s.lastDetach.ConfirmedTime, int64(transferTime.Add(-5*time.Millisecond)))
}

func TestFailureAtAnyStepOfMoveLosesNothing(t *testing.T) {
	type scenario struct {
		*testCluster
		source, target *testHost
	}
	moments := map[string]func(scenario) bool{
		"admission":   func(c scenario) bool { return c.source.isInMoveStep(stepAdmission) },
		"copy":        func(c scenario) bool { return c.source.isInMoveStep(stepCopy) },
		"transfer":    func(c scenario) bool { return c.source.isInMoveStep(stepTransfer) },
		"transferred": func(c scenario) bool { return c.getHeader().Epoch == 2 },
		"redirected":  func(c scenario) bool { return len(c.source.roomsByID) == 0 },
	}
	faults := map[string]func(scenario){
		"source killed": func(c scenario) { c.killHost(c.source) },
		"target killed": func(c scenario) { c.killHost(c.target) },
		"source paused": func(c scenario) {
			c.source.process.Pause()
			c.controller.RemoveMember(c.source.config.ID)
			c.hosts = []*testHost{c.target}
		},
		"hosts partitioned": func(c scenario) { c.partition(c.source.process.Machine(), c.target.process.Machine()) },
		"links reset":       func(c scenario) { c.Network.ResetConnections(func(_, _ *simenv.Process) bool { return true }) },
	}
	for momentName, hasReached := range moments {
		for faultName, injectFault := range faults {
			t.Run(momentName+"/"+faultName, func(t *testing.T) {
				cluster := newCluster(t)
				c := scenario{cluster, cluster.addHost(Config{}), cluster.addHost(Config{})}
				sender, viewer := c.addGateway().join(testRoom, c.source), c.addGateway().join(testRoom, c.source)
				sender.send("add")
				c.startMove(c.source, c.target)
				editCount := sender.editUntil(func() bool { return hasReached(c) })
				injectFault(c)
				require.Less(t, c.measureDuration(func() { sender.commit("add") }), protocol.HandoffDeadline)
				sender.requireCounts(editCount + 2)
				viewer.requireCounts(editCount + 2)
			})
		}
	}
}

func TestRandomMovesAndFaultsLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			const editCount = 300
			c := newSeededCluster(t, seed)
			live := []*testHost{c.addHost(Config{}), c.addHost(Config{}), c.addHost(Config{IdleTimeout: time.Millisecond})}
			var streams []*testStream
			for _, h := range live {
				streams = append(streams, c.addGateway().join(testRoom, h))
			}
			random := c.Rand()
			cursors := make([]string, len(streams))
			for step := range editCount {
				index := random.IntN(len(streams))
				cursors[index] = strconv.Itoa(step)
				streams[index].send("add", "cursor "+cursors[index])
				switch index, choice := random.IntN(len(live)), random.IntN(100); {
				case choice < 40:
					c.startMove(live[index], live[random.IntN(len(live))])
				case choice < 43:
					c.Network.ResetConnections(func(_, listener *simenv.Process) bool {
						return listener.Machine() != "controller" && random.IntN(3) == 0
					})
				case choice < 44:
					c.killHost(live[index])
					live[index] = c.addHost(Config{})
				}
				c.RunFor(time.Duration(random.ExpFloat64() * float64(3*time.Millisecond)))
			}
			c.RunFor(5 * time.Second)
			for _, s := range streams {
				s.requireCounts(editCount)
				require.ElementsMatch(t, cursors, s.listCursors())
			}
		})
	}
}
