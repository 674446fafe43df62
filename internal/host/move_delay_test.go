package host

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/flow/admission"
	"github.com/mabrook-studio/roomd/internal/host/workqueue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// blockWakes takes all slots of the host's work queue, until the result is called.
func (h *testHost) blockWakes() (unblockWakes func()) {
	var wakes []*workqueue.Work
	for range workqueue.SlotCount {
		wakes = append(wakes, h.work.AddWake(admission.Edit, func() {}, nil))
	}
	return func() {
		for _, wake := range wakes {
			h.work.FinishWork(wake)
		}
	}
}

func TestMoveWaitsForTheFramesThatWaitedForAWake(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, source)
	c.RunFor(30 * time.Second)
	unblockWakes := source.blockWakes()
	s.send("compute 50", "compute 50", "compute 50")
	move := c.startMove(source, target)
	c.RunFor(3 * time.Second)
	require.Empty(t, s.detaches)

	unblockWakes()
	require.NoError(t, move.wait())
	s.requireCounts(3)
	require.Zero(t, int(target.application.turnCount.Load()))
}

func TestMoveWaitsForTheLastTurnOfAFrame(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	c.addGateway().join(testRoom, source).send("repeat 50")
	c.RunFor(100 * time.Millisecond)
	require.NoError(t, c.startMove(source, target).wait())
	c.RunFor(time.Second)
	require.Zero(t, int(target.application.turnCount.Load()))
}

func TestMoveDoesNotWaitForTheWakeOfAClose(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, source)
	c.RunFor(30 * time.Second)
	source.blockWakes()
	s.events = append(s.events, protocol.Event{Kind: protocol.EventClose, Socket: 1})
	s.flush()
	require.NoError(t, c.startMove(source, target).wait())
}

func TestDegradedHostDoesNotWaitForAWake(t *testing.T) {
	c := newCluster(t)
	source := c.addHost(Config{})
	c.addHost(Config{})
	s := c.addGateway().join(testRoom, source)
	c.RunFor(30 * time.Second)
	source.blockWakes()
	s.send("add")
	c.controller.SetMemberState(source.config.ID, protocol.MemberDegraded)
	require.Less(t, c.measureDuration(s.waitForCommit), tickInterval)
}

func TestLastingBacklogDelaysAMoveOnlyBriefly(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, source)
	s.send(slices.Repeat([]string{"compute 1"}, 10_000)...)
	c.RunFor(time.Second)
	require.Less(t, c.measureDuration(func() { require.NoError(t, c.startMove(source, target).wait()) }), 3*maxBacklogDelay)
}

func TestMoveStopsWaitingForAWakeWhenItsHostBecomesDegraded(t *testing.T) {
	c := newCluster(t)
	source, target := c.addHost(Config{}), c.addHost(Config{})
	s := c.addGateway().join(testRoom, source)
	c.RunFor(30 * time.Second)
	source.blockWakes()
	s.send("add")
	c.startMove(source, target)
	c.RunFor(time.Second)
	c.controller.SetMemberState(source.config.ID, protocol.MemberDegraded)
	require.Less(t, c.measureDuration(s.waitForCommit), 2*tickInterval)
}

// startHungWakes wakes the rooms of streams, whose constructors hang on h. Each then holds a slot for the turn timeout.
func (c *testCluster) startHungWakes(h *testHost, streams []*testStream) {
	h.application.onConstruction = h.process.hang
	for _, s := range streams {
		s.send("add")
	}
	c.RunFor(10 * time.Millisecond)
}

func TestHungWakesOfTheSourceDelayADrainOnlyForTheStallTimeout(t *testing.T) {
	c := newCluster(t)
	source := c.addHost(Config{})
	c.addHost(Config{})
	streams := c.addGateway().joinRooms(7*workqueue.SlotCount, source)
	c.RunFor(30 * time.Second)
	c.startHungWakes(source, streams)
	shutdown := c.startShutdown(source)
	c.RunFor(protocol.StallTimeout + source.config.TurnTimeout + time.Second)
	require.Zero(t, len(source.roomsByID))
	require.NoError(t, shutdown.wait())
}

func TestHungWakesOfTheTargetDoNotFailADrain(t *testing.T) {
	c := newCluster(t)
	source, target, g := c.addHost(Config{}), c.addHost(Config{}), c.addGateway()
	g.join(testRoom, source)
	streams := g.joinRooms(7*workqueue.SlotCount, target)
	c.RunFor(30 * time.Second)
	c.startHungWakes(target, streams)
	require.NoError(t, c.startShutdown(source).wait())
}
