package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestOnlyTargetOfADrainIsNotEvictedForSilence(t *testing.T) {
	c := startCluster(t, 1, 2)
	c.nodes["host-0"].host.RoomCount = 10
	mustCall(c, admin.Drain, admin.DrainRequest{Host: "host-0"})
	c.RunFor(time.Second)
	c.nodes["host-1"].Pause()
	c.assertViewIsStable(1500 * time.Millisecond)

	mustCall(c, admin.Undrain, admin.NodeRequest{Node: "host-0"})
	c.waitUntilRemoved(200*time.Millisecond, "host-1")
}

func TestDrainReportsProgressAndCanBeCanceled(t *testing.T) {
	c := startCluster(t, 1, 3)
	host := c.nodes["host-0"]
	host.host.RoomCount = 10
	c.RunFor(time.Second)
	progress := mustCall(c, admin.Drain, admin.DrainRequest{Host: "host-0"})
	assert.Equal(t, admin.DrainProgress{Host: "host-0", Incarnation: host.agent.Incarnation().String(), RoomCount: 10}, progress)

	c.findActive().Kill()
	host.host.RoomCount = 0
	c.RunFor(time.Second)
	assert.Equal(t, protocol.MemberDraining, host.agent.Self().State)
	poll := admin.DrainRequest{Host: "host-0", Incarnation: progress.Incarnation}
	assert.True(t, mustCall(c, admin.Drain, poll).IsComplete)

	mustCall(c, admin.Undrain, admin.NodeRequest{Node: "host-0"})
	c.RunFor(time.Second)
	assert.Equal(t, protocol.MemberActive, host.agent.Self().State)

	host.Kill()
	c.startNode(protocol.RoleHost, "host-0")
	c.waitUntilAllJoined(time.Second)
	requireCallError(c, admin.Drain, poll, "restarted or rejoined during its drain")
	c.RunFor(time.Second)
	assert.Equal(t, protocol.MemberActive, c.view.FindByID("host-0").State, "polling must not drain the next process")
}

func TestEvictionDoesNotCancelADrain(t *testing.T) {
	c := startCluster(t, 1, 3)
	mustCall(c, admin.Drain, admin.DrainRequest{Host: "host-0"})
	c.nodes["host-0"].Pause()
	c.waitUntilRemoved(time.Second, "host-0")
	c.nodes["host-0"].Resume()
	c.waitUntilAllJoined(time.Second)
	assert.Equal(t, protocol.MemberDraining, c.view.FindByID("host-0").State)
}

func TestDrainOfAnEvictedHostCompletesOnlyIfItRejoins(t *testing.T) {
	c := startCluster(t, 1, 3)
	poll := mustCall(c, admin.Drain, admin.DrainRequest{Host: "host-0"}).BuildNextRequest()
	c.nodes["host-0"].Pause()
	c.waitUntilRemoved(time.Second, "host-0")
	requireCallError(c, admin.Drain, poll, "failed during its drain")
	c.nodes["host-0"].Resume()
	c.RunFor(3 * time.Second)
	assert.True(t, mustCall(c, admin.Drain, poll).IsComplete)
}

func TestUndrainEndsTheCommandsThatWait(t *testing.T) {
	c := startCluster(t, 1, 3)
	c.startNode(protocol.RoleStore, "store-3")
	c.nodes["host-0"].host.RoomCount = 10
	c.RunFor(5 * time.Second)
	started := mustCall(c, admin.Drain, admin.DrainRequest{Host: "host-0"})
	queued := mustCall(c, admin.Drain, admin.DrainRequest{Host: "host-1"})
	require.NotEmpty(t, queued.WaitReason)
	mustCall(c, admin.Decommission, admin.NodeRequest{Node: "store-3"})

	ids := []protocol.NodeID{"host-1", "host-0", "store-3"}
	for _, id := range ids {
		mustCall(c, admin.Undrain, admin.NodeRequest{Node: id})
	}
	requireCallError(c, admin.Drain, started.BuildNextRequest(), "canceled by undrain")
	requireCallError(c, admin.Drain, queued.BuildNextRequest(), "canceled by undrain")
	requireCallError(c, admin.Decommission, admin.NodeRequest{Node: "store-3", HasStarted: true}, "canceled by undrain")
	c.RunFor(time.Second)
	for _, id := range ids {
		assert.Equal(t, protocol.MemberActive, c.view.FindByID(id).State, id)
	}
}

func TestUndrainOfAWaitingDrainOutlastsATakeover(t *testing.T) {
	c := startCluster(t, 2, 3)
	c.nodes["host-0"].host.RoomCount = 10
	c.RunFor(5 * time.Second)
	mustCall(c, admin.Drain, admin.DrainRequest{Host: "host-0"})
	canceled := mustCall(c, admin.Drain, admin.DrainRequest{Host: "host-1"})
	waiting := mustCall(c, admin.Drain, admin.DrainRequest{Host: "host-2"})
	mustCall(c, admin.Undrain, admin.NodeRequest{Node: "host-1"})
	c.findActive().Kill()
	c.RunFor(5 * time.Second)
	requireCallError(c, admin.Drain, canceled.BuildNextRequest(), "canceled by undrain")
	require.NotEmpty(t, mustCall(c, admin.Drain, waiting.BuildNextRequest()).WaitReason)
}

func TestLastHostIsNotDrained(t *testing.T) {
	c := startCluster(t, 1, 1)
	host := c.nodes["host-0"]
	host.host.RoomCount = 10
	c.startNode(protocol.RoleHost, "older", func(config *membership.Config) { config.RoomTypes[0].Schema = 0 })
	c.RunFor(time.Second)
	_, err := callMethod(c, admin.Drain, admin.DrainRequest{Host: "host-0"})
	require.ErrorContains(t, err, `last host that can run room type "board" with schema 1`)

	host.agent.RequestDrain()
	c.assertViewIsStable(time.Second)
	assert.Equal(t, err.Error(), host.agent.Notice())
	c.startNode(protocol.RoleHost, "host-1")
	c.waitUntil(time.Second, "the drain starts", func() bool { return host.agent.Self().State == protocol.MemberDraining })
}

func TestAThirdOfTheHostsDrainAtOnce(t *testing.T) {
	c := startCluster(t, 1, 9)
	for _, id := range listIDs(protocol.RoleHost, 4) {
		c.nodes[id].host.RoomCount = 10
		c.nodes[id].agent.RequestDrain()
		c.RunFor(10 * time.Millisecond)
	}
	c.RunFor(200 * time.Millisecond)
	for _, id := range listIDs(protocol.RoleHost, 3) {
		assert.Equal(t, protocol.MemberDraining, c.view.FindByID(id).State)
	}
	assert.Contains(t, c.nodes["host-3"].agent.Notice(), "at most 3 of 9 hosts")
	c.nodes["host-0"].host.RoomCount = 0
	c.waitUntil(time.Second, "the next drain starts", func() bool { return c.view.FindByID("host-3").State == protocol.MemberDraining })
}

// deployment describes a rolling deploy that restarts the hosts in random order.
type deployment struct {
	hostCount, spareCount, batchSize int
	build                            string
}

// runRollout returns the mean number of moves per room, and the most rooms that a host had relative to the initial mean.
func (d deployment) runRollout(c *testCluster) (movesPerRoom, peakLoad float64) {
	const roomsPerHost = 1000
	rooms := make(map[protocol.NodeID][]protocol.RoomID)
	placeRoom := func(view *membership.View, room protocol.RoomID) {
		id := view.PlaceRoom(room, 0).ID
		rooms[id] = append(rooms[id], room)
		c.nodes[id].host.RoomCount++
		peakLoad = max(peakLoad, float64(len(rooms[id]))/roomsPerHost)
	}
	for index := range d.hostCount * roomsPerHost {
		placeRoom(c.view, protocol.RoomID(fmt.Sprint("board/", index)))
	}
	setBuild := func(config *membership.Config) { config.Build = d.build }
	for _, id := range listIDs("spare", d.spareCount) {
		c.startNode(protocol.RoleHost, id, setBuild)
	}
	c.RunFor(time.Second)

	ids := listIDs(protocol.RoleHost, d.hostCount)
	c.Rand().Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	for batch := range slices.Chunk(ids, d.batchSize) {
		runningCount := len(batch)
		for _, id := range batch {
			host := c.nodes[id]
			host.agent.RequestDrain()
			var ticker env.Timer
			ticker = env.Repeat(host, 50*time.Millisecond, func() {
				if host.agent.Self().State != protocol.MemberDraining {
					return
				}
				count := min(len(rooms[id]), roomsPerHost/20)
				for _, room := range rooms[id][:count] {
					placeRoom(host.agent.View(), room)
				}
				movesPerRoom += float64(count) / float64(d.hostCount*roomsPerHost)
				rooms[id] = rooms[id][count:]
				host.host.RoomCount -= uint64(count)
				if host.host.RoomCount == 0 {
					ticker.Stop()
					host.agent.Leave(func() { runningCount-- })
				}
			})
		}
		c.waitUntil(10*time.Second, "the batch has left", func() bool { return runningCount == 0 })
		for _, id := range batch {
			c.nodes[id].Kill()
			c.startNode(protocol.RoleHost, id, setBuild)
		}
		c.waitUntilAllJoined(time.Second)
	}
	return movesPerRoom, peakLoad
}

func TestRollingDeployMovesEachRoomAboutOnce(t *testing.T) {
	for _, d := range []deployment{{3, 1, 1, "new"}, {12, 1, 1, "new"}, {12, 4, 4, "new"}, {12, 1, 1, ""}, {20, 0, 1, "new"}} {
		t.Run(fmt.Sprintf("%+v", d), func(t *testing.T) {
			c := startCluster(t, 1, d.hostCount)
			movesPerRoom, peakLoad := d.runRollout(c)
			t.Logf("%.3f moves per room, peak load %.2f", movesPerRoom, peakLoad)
			assert.LessOrEqual(t, movesPerRoom, 1.1)
			assert.LessOrEqual(t, peakLoad, 1.25)
			for _, host := range c.view.ListMembers(protocol.RoleHost) {
				assert.EqualValues(t, baseWeight, host.Weight)
			}
		})
	}
}

func BenchmarkRollingDeploy(b *testing.B) {
	for _, d := range []deployment{{300, 1, 1, "new"}, {300, 30, 30, "new"}, {300, 0, 30, "new"}} {
		b.Run(fmt.Sprintf("%+v", d), func(b *testing.B) {
			for b.Loop() {
				c := startCluster(b, 1, d.hostCount)
				version := c.view.Version
				movesPerRoom, peakLoad := d.runRollout(c)
				b.ReportMetric(movesPerRoom, "moves/room")
				b.ReportMetric(peakLoad, "peak/mean")
				b.ReportMetric(float64(c.view.Version-version), "views")
			}
		})
	}
}
