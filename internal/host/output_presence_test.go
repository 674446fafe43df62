package host

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/host/cachecopy"
	"github.com/mabrook-studio/roomd/internal/host/executor"
	"github.com/mabrook-studio/roomd/internal/host/pipeline"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func TestPresenceCommitsOnlyWhenItsRoomHibernates(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	sender, viewer := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
	commitCount := c.interceptOperation(protocol.OpCommit, storetest.Execute)
	for index := range 20 {
		c.RunFor(protocol.MaxPresenceDelay)
		sender.send(fmt.Sprint("cursor ", index))
		c.RunFor(5 * time.Millisecond)
		require.Equal(t, []string{strconv.Itoa(index)}, viewer.listCursors())
	}
	c.RunFor(5 * time.Second)
	require.Zero(t, *commitCount)
	require.EqualValues(t, len(sender.events), sender.handledSeq)
	sender.waitForCommit()
	require.Equal(t, 1, *commitCount)
	require.Empty(t, sender.listOutputs(protocol.OutputPresence), "an acknowledged value is not logged")

	late := c.addGateway().join(testRoom, h)
	c.RunFor(5 * time.Millisecond)
	require.Equal(t, []string{"19"}, late.listCursors())
}

func TestPresenceWaitsForTheIntervalOfItsPressureOrSetting(t *testing.T) {
	for _, test := range []struct {
		pressure                     float64
		presenceDelay, expectedDelay time.Duration
	}{{0, 0, protocol.MinPresenceInterval}, {1, 0, protocol.MaxPresenceDelay}, {0.1, 40 * time.Millisecond, 40 * time.Millisecond}} {
		c := newCluster(t)
		h := c.addHost(Config{PresenceDelay: test.presenceDelay})
		sender, viewer := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
		h.process.CPUPressure = test.pressure
		measureLatency := func(cursor string) time.Duration {
			start := c.Now()
			sender.send("cursor " + cursor)
			require.True(t, c.RunUntil(time.Second, func() bool { return slices.Contains(viewer.listCursors(), cursor) }))
			return c.Now().Sub(start)
		}
		measureLatency("1")
		require.InDelta(t, test.expectedDelay, measureLatency("2"), float64(5*time.Millisecond), "%+v", test)
	}
}

func TestFirstPresenceAfterAPauseLeavesAtOnceOnABusyLink(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	sender, viewer := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
	for _, cursor := range []string{"1", "2"} {
		c.RunFor(time.Second)
		viewer.send("add")
		viewer.waitForCommit()
		sender.send("cursor " + cursor)
		c.RunFor(5 * time.Millisecond)
		require.Equal(t, []string{cursor}, viewer.listCursors())
	}
}

func TestFrameBehindAnUncommittedEditIsNotReportedAsHandled(t *testing.T) {
	c := newCluster(t)
	s := c.addGateway().join(testRoom, c.addHost(Config{}))
	c.store.Stall()
	for _, frame := range []string{"add", "cursor 1"} {
		s.send(frame)
		c.RunFor(time.Second)
	}
	require.LessOrEqual(t, s.handledSeq, s.watermark)
	c.store.Resume()
	c.RunFor(time.Second)
	require.Equal(t, []uint64{2, 3}, []uint64{s.watermark, s.handledSeq})
}

func TestPresenceDoesNotExhaustWindow(t *testing.T) {
	c := newCluster(t)
	s := c.addGateway().join(testRoom, c.addHost(Config{}))
	s.send(slices.Repeat([]string{"cursor 1"}, 2000)...)
	require.Less(t, c.measureDuration(func() { s.commit("add") }), lazyCommitDelay)
}

func TestPresenceWaitsForOpenToCommit(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	viewer, sender := c.addGateway().join(testRoom, h), c.addGateway().newStream(testRoom)
	c.store.Stall()
	sender.attachTo(h)
	sender.send("cursor early")
	c.RunFor(50 * time.Millisecond)
	require.Empty(t, viewer.listCursors())
	c.store.Resume()
	c.RunFor(20 * time.Millisecond)
	require.Equal(t, []string{"early"}, viewer.listCursors())
}

func TestPresenceConvergesAfterCrash(t *testing.T) {
	c := newCluster(t)
	owner, next := c.addHost(Config{}), c.addHost(Config{})
	acknowledged, unacknowledged := c.addGateway().join(testRoom, owner), c.addGateway().join(testRoom, owner)
	acknowledged.commit("cursor acknowledged")
	c.Network.SetBlocked(owner.process.Machine(), unacknowledged.gateway.process.Machine(), true)
	unacknowledged.send("cursor unacknowledged", "add")
	c.RunFor(20 * time.Millisecond)
	c.killHost(owner)
	unacknowledged.waitForCommit()

	late := c.addGateway().join(testRoom, next)
	c.RunFor(20 * time.Millisecond)
	require.Equal(t, []string{"acknowledged", "unacknowledged"}, late.listCursors())
}

func TestPresenceOfClosedSocketIsDropped(t *testing.T) {
	c := newCluster(t)
	owner, _ := c.addHost(Config{}), c.addHost(Config{})
	sender, viewer := c.addGateway().join(testRoom, owner), c.addGateway().join(testRoom, owner)
	sender.commit("cursor 1")
	// The sender's gateway misses the close, so it offers the value to the next owner.
	c.Network.SetBlocked(owner.process.Machine(), sender.gateway.process.Machine(), true)
	sender.send("cursor 2", "close")
	c.RunFor(20 * time.Millisecond)
	c.killHost(owner)
	sender.waitForCommit()
	c.RunFor(20 * time.Millisecond)
	require.Empty(t, viewer.listCursors())
	require.Empty(t, sender.listCursors())
}

// The gateway's handoff deadline runs until its replayed events have committed.
func TestReplayThatSpansCommitsIsNotLazy(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	c.RunFor(3 * time.Second)
	c.store.Latency = 20 * time.Millisecond
	s.attachTo(h)
	// The first batch fills the pipeline, so the last cursors run after its commit.
	replay := slices.Repeat([]string{"cursor 3"}, executor.MaxBatchEvents+12)
	replay[0] = fmt.Sprint("grow ", pipeline.MaxUncommittedBytes/cachecopy.ChunkBytes)
	commitCount := c.interceptOperation(protocol.OpCommit, storetest.Execute)
	require.Less(t, c.measureDuration(func() { s.commit(replay...) }), 5*c.store.Latency)
	require.Greater(t, *commitCount, 1)
	require.Greater(t, c.measureDuration(func() { s.commit("cursor 4") }), lazyCommitDelay/2)
}
