package host

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/host/blobstore"
	"github.com/mabrook-studio/roomd/internal/host/pipeline"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func TestEditsReachEveryGatewayInOrder(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	first, second := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
	commitCount := c.interceptOperation(protocol.OpCommit, storetest.Execute)
	first.send(slices.Repeat([]string{"add"}, 1000)...)
	second.send(slices.Repeat([]string{"add"}, 1000)...)
	first.requireCounts(2000)
	second.requireCounts(2000)
	require.Equal(t, "2000", c.getStoredValue(testRoom, "count"))
	require.Less(t, *commitCount, 100)
}

func TestOutputWaitsForItsCommit(t *testing.T) {
	c := newCluster(t)
	s := c.addGateway().join(testRoom, c.addHost(Config{}))
	commitCount := c.interceptOperation(protocol.OpCommit, storetest.HoldReply)
	for _, frame := range []string{"get", "add", "add", "add", "add", "add"} {
		s.send(frame)
		c.RunFor(5 * time.Millisecond)
	}
	require.Len(t, s.outputs, 1)
	require.EqualValues(t, 1, s.watermark)
	require.Equal(t, pipeline.MaxInFlightCommits, *commitCount)
	c.store.Resume()
	s.requireCounts(5)
}

func TestReplayOnNewLinkRunsNothingTwice(t *testing.T) {
	c := newCluster(t)
	g := c.addGateway()
	s := g.join(testRoom, c.addHost(Config{}))
	c.store.Stall()
	s.send("add", "add")
	c.RunFor(10 * time.Millisecond)
	c.Network.ResetConnections(func(dialer, _ *simenv.Process) bool { return dialer == g.process })
	c.RunFor(100 * time.Millisecond)
	c.store.Resume()
	s.commit("add")
	s.requireCounts(3)
}

func TestGapInEventsDetachesStream(t *testing.T) {
	c := newCluster(t)
	s := c.addGateway().join(testRoom, c.addHost(Config{}))
	s.sentSeq++
	s.send("add", "add")
	s.waitForDetach(protocol.DetachRetry)
	s.requireCounts(2)
}

func TestNewOwnerResendsCommittedOutput(t *testing.T) {
	c := newCluster(t)
	owner, _ := c.addHost(Config{}), c.addHost(Config{})
	sender, viewer := c.addGateway().join(testRoom, owner), c.addGateway().join(testRoom, owner)
	c.interceptOperation(protocol.OpCommit, storetest.HoldReply)
	sender.send("add")
	c.RunFor(10 * time.Millisecond)
	c.killHost(owner)
	c.store.Resume()
	viewer.requireCounts(1)
	sender.commit("add")
	sender.requireCounts(2)
}

func TestDelayedCopyOfEndedStreamDoesNotRun(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.runStreamToItsEnd(c.addGateway(), h)

	s.requireReplayRefused(h)
	require.Equal(t, "1", c.getStoredValue(testRoom, "count"))
}

func TestStaleHostDoesNotRunStreamOfForgottenGateway(t *testing.T) {
	c := newCluster(t)
	g := c.addGateway()
	owner, stale := c.addHost(Config{}), c.addHost(Config{})
	s := g.join(testRoom, owner)
	s.commit("add")
	c.partition("controller", stale.process.Machine())
	c.controller.RemoveMember(g.id)
	c.waitUntilReleased()
	require.Empty(t, c.getHeader().Streams)

	s.isManual, s.attach.OutputAck, s.watermark = true, 0, 0
	s.attachTo(stale)
	s.waitForDetach(protocol.DetachRetry)
	require.Equal(t, "1", c.getStoredValue(testRoom, "count"))
}

func TestDelayedCopyOfStreamToPrunedRoomDoesNotRun(t *testing.T) {
	c := newCluster(t)
	first, second := c.addHost(Config{}), c.addHost(Config{})
	s := c.runStreamToItsEnd(c.addGateway(), first)
	c.store.PruneRoom(testRoom)

	c.addGateway().join(testRoom, first).commit("add")
	for _, owner := range []*testHost{first, second} {
		if owner == second {
			require.NoError(t, c.startMove(first, second).wait())
		}
		s.requireReplayRefused(owner)
		c.RunFor(time.Second)
		require.Equal(t, "1", c.getStoredValue(testRoom, "count"))
	}
}

func TestStaleHostDoesNotRunStreamOfGatewayThatTheTombstoneForgot(t *testing.T) {
	c := newCluster(t)
	g := c.addGateway()
	owner, stale := c.addHost(Config{}), c.addHost(Config{})
	s := c.runStreamToItsEnd(g, owner)
	c.store.PruneRoom(testRoom)
	c.partition("controller", stale.process.Machine())
	c.controller.RemoveMember(g.id)
	c.store.Tombstone = c.store.Tombstone.ApplySweep(&protocol.Command{View: c.controller.View().Version})
	require.Empty(t, c.store.Tombstone.Streams)

	s.isManual, s.attach.End, s.attach.OutputAck, s.watermark = true, false, 0, 0
	s.attachTo(stale)
	s.waitForDetach(protocol.DetachRetry)
	require.Empty(t, c.store.GetRoom(testRoom).Values)
}

func TestNewStreamClosesSocketsOfEarlierOne(t *testing.T) {
	c := newCluster(t)
	h, g := c.addHost(Config{}), c.addGateway()
	earlier := g.join(testRoom, h)
	earlier.openSocket(2)
	later := g.join(testRoom, h)
	earlier.waitForDetach(protocol.DetachEnded)
	later.commit("add")
	later.requireCounts(1)
	require.Equal(t, "2", c.getStoredValue(testRoom, "closes"))
}

func TestAcknowledgmentsTrimOutbox(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	s := c.addGateway().join(testRoom, h)
	c.addGateway().join(testRoom, h) // gets none of the outputs, so it acknowledges none
	for range 20 {
		s.commit("get")
	}
	require.Len(t, c.store.GetRoom(testRoom).Outbox, 1)
	c.RunFor(10 * time.Millisecond)
	require.Zero(t, h.outboxBytes)
}

func TestStreamBehindOutboxLosesOutputExplicitly(t *testing.T) {
	for frame, isLost := range map[string]bool{"add": true, "get": false} {
		t.Run(frame, func(t *testing.T) {
			c := newCluster(t)
			owner, next := c.addHost(Config{MaxOutboxBytes: 1000}), c.addHost(Config{})
			sender, absent := c.addGateway().join(testRoom, owner), c.addGateway().join(testRoom, owner)
			absent.link.Close()
			for range 50 {
				sender.commit(frame)
			}
			c.RunFor(maxOutputWait + time.Second) // The spill expires.
			require.Less(t, len(c.store.GetRoom(testRoom).Outbox), 10)
			c.killHost(owner)
			c.RunFor(time.Second)
			if absent.attachTo(next); isLost {
				absent.waitForDetach(protocol.DetachOutputLost)
			} else {
				absent.commit("add")
			}
		})
	}
}

func TestCongestedLinkDelaysOnlyItsOwnStreams(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	sender, slow := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
	slow.link.SetReadPaused(true)
	for index := range 60 {
		sender.commit(fmt.Sprint("cursor ", index), "add 100000")
	}
	for _, g := range h.gatewayLinks.Items {
		require.Less(t, g.Backlog(), 2<<20)
	}
	slow.link.SetReadPaused(false)
	slow.requireCounts(60)
	c.RunFor(10 * time.Millisecond)
	require.Equal(t, []string{"59"}, slow.listCursors())
}

func TestBlobsShareMemoryAndOutliveMove(t *testing.T) {
	c := newCluster(t)
	source, target, g := c.addHost(Config{MaxBlobBytes: 400_000}), c.addHost(Config{}), c.addGateway()
	s := g.join(testRoom, source)
	s.commit("blob", "blob", "blob")
	require.Less(t, len(c.store.GetRoom(testRoom).Outbox[0].Data), 1000)
	shutdown := c.startShutdown(source)
	c.RunFor(time.Second)
	require.Equal(t, target.agent.Incarnation(), c.getHeader().Owner)

	expected := bytes.Join(sharedBlobParts, nil)
	for _, output := range s.listOutputs(protocol.OutputSend) {
		require.Equal(t, expected[250_000:], g.readBlob(output.Blob, 250_000, 100_000))
		require.Equal(t, expected[99_990:100_010], g.readBlob(output.Blob, 99_990, 20))
	}
	require.NoError(t, shutdown.wait())
}

func TestBlobsAreBoundedInSizeAndAge(t *testing.T) {
	c := newCluster(t)
	g := c.addGateway()
	oversized := g.join("counter/oversized", c.addHost(Config{MaxBlobBytes: 1000}))
	oversized.commit("blob")
	require.Empty(t, g.readBlob(oversized.outputs[1].Blob, 0, 10))

	expired := g.join("counter/expired", c.addHost(Config{}))
	expired.commit("blob")
	c.RunFor(blobstore.Timeout + 2*time.Second)
	require.Empty(t, g.readBlob(expired.outputs[1].Blob, 0, 10))
}

// requireReplayRefused sends an ended stream to h again from its start.
func (s *testStream) requireReplayRefused(h *testHost) {
	s.attach.End, s.attach.OutputAck, s.watermark = false, 0, 0
	s.attachTo(h)
	s.waitForDetach(protocol.DetachEnded)
}

func (c *testCluster) waitUntilReleased() {
	c.t.Helper()
	c.waitUntil("the room is released", func() bool { return c.getHeader().Owner == 0 })
}

// runStreamToItsEnd commits one edit, and waits until h has released the room.
func (c *testCluster) runStreamToItsEnd(g *testGateway, h *testHost) *testStream {
	s := g.join(testRoom, h)
	s.commit("add")
	s.end(h)
	c.waitUntilReleased()
	return s
}

func TestDetachTellsAGatewayOfItsRemoval(t *testing.T) {
	c := newCluster(t)
	h, g := c.addHost(Config{}), c.addGateway()
	ended := g.join(testRoom, h)
	s := g.join(testRoom, h)
	ended.waitForDetach(protocol.DetachEnded)
	require.False(t, ended.lastDetach.IsGatewayRemoved)

	c.controller.RemoveMember(g.id)
	s.waitForDetach(protocol.DetachEnded)
	require.True(t, s.lastDetach.IsGatewayRemoved, "an attached stream")
	s.attachTo(h)
	s.waitForDetach(protocol.DetachEnded)
	require.True(t, s.lastDetach.IsGatewayRemoved, "a refused attach")
}
