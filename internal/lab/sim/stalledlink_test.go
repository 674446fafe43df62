package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

// journal/relayed-confirmations.md has the designs that these tests reject.

var stallCaseStride = flag.Int("stall-case-stride", 23, "run every n-th case of TestPausesAreBoundedWhenTheOwnerChangesBehindAStalledLink")

// stalledLinkWorkload has rooms in which most sockets only receive, and rooms that are idle during most stalls.
const stalledLinkWorkload = `{duration: 10s, classes: [{rooms: 9, sockets: 8, edit_rate: 9, edit_size: 16}, {rooms: 9, sockets: 6, edit_rate: 2, edit_size: 16}]}`

// stalledLinkCluster is a cluster under load, whose link from host-0 to gateway-0 a test stalls.
type stalledLinkCluster struct {
	*countedCluster
	generator *loadgen.Generator
	rooms     map[string]*roomReceipts
	// longestReplayWait is the longest wait for a version that ended directly before an epoch message.
	// The checker cannot tell a new owner's replay from an old owner's late output, but a test that has stopped the old owner can.
	longestReplayWait time.Duration
}

type roomReceipts struct {
	dueTimes  map[uint64]time.Duration // by version
	lastWaits map[int]versionWait      // by socket
}

// versionWait is the wait for the first version that a socket received at endTime.
type versionWait struct{ duration, endTime time.Duration }

func (c *stalledLinkCluster) observeRecord(record *history.Record) {
	const maxWriteSpread = 5 * time.Millisecond
	room := c.rooms[record.Room]
	if room == nil {
		room = &roomReceipts{map[uint64]time.Duration{}, map[int]versionWait{}}
		c.rooms[record.Room] = room
	}
	last := room.lastWaits[record.Socket]
	isSameWrite := record.Time-last.endTime < maxWriteSpread
	switch record.Kind {
	case history.KindUpdate, history.KindAck:
		dueTime := cmp.Or(room.dueTimes[record.Version], record.Time)
		room.dueTimes[record.Version] = dueTime
		if !isSameWrite {
			room.lastWaits[record.Socket] = versionWait{record.Time - max(dueTime, last.endTime), record.Time}
		}
	case history.KindHandoffEnd:
		if isSameWrite {
			c.longestReplayWait = max(c.longestReplayWait, last.duration)
		}
	}
}

func startStalledLinkCluster(t *testing.T, size shape, seed uint64, definition string) *stalledLinkCluster {
	size.storeCount, size.shardCount, size.disablesRelaying, size.hasNoDiskFaults = 3, 1, true, true
	c := &stalledLinkCluster{countedCluster: startSeededCluster(t, size, seed), rooms: map[string]*roomReceipts{}}
	c.world.Network.Tap = nil
	c.generator = must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{
		Workload: must(workload.Parse([]byte(definition))), Gateways: c.listGatewayURLs(), OnRecord: c.observeRecord,
	}))
	require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsReady))
	c.generator.BeginLoad(0)
	c.world.RunFor(time.Second)
	return c
}

// finishLoad requires that no promise is violated, and returns the number of closes.
func (c *stalledLinkCluster) finishLoad(t *testing.T) (closeCount int) {
	require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsDone))
	result := c.generator.GetResult()
	closeCount = int(c.generator.GetProgress().CloseCount)
	t.Logf("%d closes, longest wait for a replay %v", closeCount, c.longestReplayWait)
	require.NoError(t, result.Report.Err())
	return closeCount
}

func getNarrowLatency(delay time.Duration) simenv.Latency {
	return simenv.Latency{Min: delay, Max: delay + delay/10}
}

// delayRoutes sets the latency of the routes that isDelayed selects, for duration.
func (c *countedCluster) delayRoutes(delay, duration time.Duration, isDelayed func(from, to *machine) bool) {
	network := c.world.Network
	for _, from := range c.cluster.machines {
		for _, to := range c.cluster.machines {
			if isDelayed(from, to) {
				network.SetLatency(from.name, to.name, getNarrowLatency(delay))
				c.world.AfterFunc(duration, func() { network.SetLatency(from.name, to.name, network.Latency) })
			}
		}
	}
}

func isStalledRoute(from, to *machine) bool { return from.name == "host-0" && to.name == "gateway-0" }

type namedStep[F any] struct {
	name string
	run  F
}

var linkStalls = []namedStep[func(*stalledLinkCluster, time.Duration)]{
	{"cut", func(c *stalledLinkCluster, duration time.Duration) {
		c.world.AfterFunc(duration, c.blockRoutes(isStalledRoute))
	}},
	{"delay", func(c *stalledLinkCluster, duration time.Duration) { c.delayRoutes(duration, duration, isStalledRoute) }},
}

var ownerChanges = []namedStep[func(*stalledLinkCluster)]{
	{"evict", func(c *stalledLinkCluster) {
		c.world.AfterFunc(4*time.Second, c.blockRoutes(func(from, _ *machine) bool { return from.name == "host-0" }))
	}},
	{"kill", func(c *stalledLinkCluster) { c.cluster.findMachine("host-0").killProcess() }},
	{"degrade", func(c *stalledLinkCluster) {
		setOutputLoss(c.cluster.findMachine("host-0"), 0.1)
		c.delayRoutes(150*time.Millisecond, time.Minute, func(_, to *machine) bool { return to.name == "host-0" })
	}},
	{"drain", func(c *stalledLinkCluster) { c.cluster.findMachine("host-0").stopGracefully(func() {}) }},
	{"move", func(c *stalledLinkCluster) {
		for _, room := range slices.Sorted(maps.Keys(c.rooms)) {
			request := admin.MoveRequest{Room: protocol.RoomID("whiteboard/" + room), Target: "host-1"}
			admin.Start(c.cluster.operator, admin.Move, request, time.Second, func(admin.MoveResult, error) {})
		}
	}},
}

func (c *stalledLinkCluster) slowTakeovers() {
	c.delayRoutes(250*time.Millisecond, time.Minute, func(from, to *machine) bool {
		return from.role == protocol.RoleHost && from.name != "host-0" && to.role == protocol.RoleStore
	})
}

var changeConditions = []namedStep[func(*stalledLinkCluster)]{
	{"healthy", func(*stalledLinkCluster) {}},
	{"slowTakeover", (*stalledLinkCluster).slowTakeovers},
	{"pausedController", func(c *stalledLinkCluster) {
		process := c.cluster.findMachine(string(c.cluster.status.Controller)).process
		process.Pause()
		c.world.AfterFunc(1500*time.Millisecond, process.Resume)
	}},
	{"skippedViews", func(c *stalledLinkCluster) {
		c.world.AfterFunc(1500*time.Millisecond, c.blockRoutes(func(from, to *machine) bool {
			return from.role == protocol.RoleController && to.name == "gateway-0"
		}))
	}},
	{"ownerWithoutController", func(c *stalledLinkCluster) {
		c.world.AfterFunc(4*time.Second, c.blockRoutes(func(from, to *machine) bool {
			return from.name == "host-0" && to.role == protocol.RoleController
		}))
	}},
}

// The link stalls for duration, and host-0 loses its rooms from offset on. Every second case has two loops per gateway.
func TestPausesAreBoundedWhenTheOwnerChangesBehindAStalledLink(t *testing.T) {
	t.Parallel()
	caseCount := 0
	runCase := func(name string, stopsOwner bool, injectFaults func(*stalledLinkCluster)) {
		caseCount++
		if seed := caseCount; seed%*stallCaseStride == 0 {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				c := startStalledLinkCluster(t, shape{hostCount: 3, gatewayCount: 3, gatewayLoopCount: 1 + seed%2}, uint64(seed), stalledLinkWorkload)
				injectFaults(c)
				if c.finishLoad(t); stopsOwner {
					require.LessOrEqual(t, c.longestReplayWait, history.DefaultMaxHandoffPause)
				}
			})
		}
	}
	for _, stall := range linkStalls {
		for _, timing := range listStallTimings() {
			for _, change := range ownerChanges {
				for _, condition := range changeConditions {
					name := fmt.Sprintf("%s_%v_%s_%v_%s", stall.name, timing.duration, change.name, timing.offset, condition.name)
					runCase(name, stall.name == "cut" && (change.name == "kill" || change.name == "evict"), func(c *stalledLinkCluster) {
						stall.run(c, timing.duration)
						c.world.RunFor(timing.offset)
						condition.run(c)
						change.run(c)
					})
				}
			}
		}
	}
}

type stallTiming struct{ duration, offset time.Duration }

func listStallTimings() (timings []stallTiming) {
	for _, duration := range []time.Duration{1000, 2500, 4000, 6000} {
		for _, offset := range []time.Duration{300, 900, 1500, 2200, 3000, 3700, 5000} {
			if offset < duration {
				timings = append(timings, stallTiming{duration * time.Millisecond, offset * time.Millisecond})
			}
		}
	}
	return timings
}

// The new owner answers the attach, and its link to gateway-0 stalls before the replies to the resent edits.
func TestPausesAreBoundedWhenTheNewOwnersLinkStalls(t *testing.T) {
	t.Parallel()
	for offset := 100 * time.Millisecond; offset <= 1300*time.Millisecond; offset += 200 * time.Millisecond {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			c := startStalledLinkCluster(t, shape{hostCount: 3, gatewayCount: 3}, 1, `{duration: 7s, classes: [{rooms: 30, sockets: 3, edit_rate: 90, edit_size: 16}]}`)
			c.slowTakeovers()
			c.cluster.findMachine("host-0").killProcess()
			c.world.RunFor(offset)
			c.world.AfterFunc(3*time.Second, c.blockRoutes(func(from, to *machine) bool { return from.role == protocol.RoleHost && to.name == "gateway-0" }))
			c.finishLoad(t)
		})
	}
}

// An edit of the new epoch follows the new owner's answer on its slow link, which then stalls. The viewer lacked that edit before its handoff ended.
func TestViewerClosesWhenTheLinkStallsDirectlyAfterAHandoff(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 2, gatewayCount: 3, disablesRelaying: true})
	r := countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
	viewer := r.dialClient("")
	r.gatewayIndex = 1
	writer := r.dialClient("")
	c.world.RunFor(time.Second)
	r.moveRoom(t, "host-1")
	c.world.RunFor(protocol.StallTimeout) // The claims of host-0 exclude the room for this long.
	c.world.Network.SetLatency("host-0", "gateway-0", getNarrowLatency(300*time.Millisecond))
	r.moveRoom(t, "host-0")
	c.world.RunFor(50 * time.Millisecond)
	c.world.Network.SetLatency("host-0", "gateway-0", getNarrowLatency(5*time.Second))
	r.putKey(t, writer, "from-target")
	c.world.RunFor(history.DefaultMaxHandoffPause)
	require.NotZero(t, viewer.closeCode, "the viewer is open and lacks the broadcast")
}

// Output waits up to 8 s at the host for a congested link, and then in that link's queue. The epoch never changes.
func TestLagIsBoundedOnALinkWithALongQueue(t *testing.T) {
	t.Parallel()
	for _, kibPerSecond := range []int{150, 300} {
		t.Run(fmt.Sprint(kibPerSecond, "KiB"), func(t *testing.T) {
			t.Parallel()
			c := startStalledLinkCluster(t, shape{hostCount: 1, gatewayCount: 2}, 1, `{duration: 40s, classes: [{rooms: 4, sockets: 60, edit_rate: 12, edit_size: 40000, keys: 2}]}`)
			c.world.Network.SetRouteBandwidth("host-0", "gateway-0", simenv.Bandwidth{BytesPerSecond: kibPerSecond << 10})
			c.world.RunFor(35 * time.Second)
			c.world.Network.SetRouteBandwidth("host-0", "gateway-0", simenv.Bandwidth{BytesPerSecond: 1 << 30})
			c.finishLoad(t)
		})
	}
}

// A full disk makes the owner restart the room under the next epoch, without a view or an order.
func TestViewerClosesAfterARestartedActivationBehindAStalledLink(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 1, gatewayCount: 2, disablesRelaying: true})
	r := countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
	viewer := r.dialClient("")
	r.gatewayIndex = 1
	writer, refusedWriter := r.dialClient(""), r.dialClient("")
	r.world.RunFor(time.Second)
	r.putKey(t, writer, "k")
	r.setFreeSpace(store.DefaultDiskReserveBytes - 1)
	r.blockRoutes(isStalledRoute)
	refusedWriter.Send([]byte(`{"op":"put","id":2,"key":"refused","value":1}`), false)
	r.world.RunFor(200 * time.Millisecond)
	writer.Send([]byte(`{"op":"delete","id":3,"key":"k"}`), false)
	r.world.RunFor(history.DefaultMaxHandoffPause)
	require.Regexp(t, `"type":"ack","id":3.*"epoch":2`, writer.messages[len(writer.messages)-1])
	require.NotZero(t, viewer.closeCode, "the viewer is open and lacks a broadcast of epoch 2")
}

func TestStalledLinkToALiveOwnerClosesNoSocket(t *testing.T) {
	t.Parallel()
	for _, stall := range linkStalls {
		for _, loopCount := range []int{1, 3} {
			t.Run(fmt.Sprint(stall.name, "_", loopCount), func(t *testing.T) {
				t.Parallel()
				c := startStalledLinkCluster(t, shape{hostCount: 1, gatewayCount: 3, gatewayLoopCount: loopCount}, 1, stalledLinkWorkload)
				stall.run(c, 4*time.Second)
				require.Zero(t, c.finishLoad(t))
			})
		}
	}
}

func TestLinkThatStaysStalledClosesItsSocketsAtTheStallTimeout(t *testing.T) {
	t.Parallel()
	c := startStalledLinkCluster(t, shape{hostCount: 1, gatewayCount: 3}, 1, `{duration: 15s, classes: [{rooms: 9, sockets: 6, edit_rate: 2, edit_size: 16}]}`)
	c.world.AfterFunc(12*time.Second, c.blockRoutes(isStalledRoute))
	c.world.RunFor(8 * time.Second)
	require.Zero(t, c.generator.GetProgress().CloseCount)
	require.NotZero(t, c.finishLoad(t))
}

// Hosts of a large fleet shed rooms all the time, which must not expose their other rooms.
func TestMoveBehindAStalledLinkClosesNoSocketOfAnotherRoom(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 3, gatewayCount: 3, disablesRelaying: true})
	r := countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
	movedViewer := r.dialClient("")
	generator := c.startLoad("", stalledLinkWorkload)
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
	r.moveRoom(t, "host-0")
	generator.BeginLoad(0)
	c.world.RunFor(time.Second)
	c.world.AfterFunc(4*time.Second, c.blockRoutes(isStalledRoute))
	r.moveRoom(t, "host-1")
	r.gatewayIndex = 1
	writer := r.dialClient("")
	c.world.RunFor(100 * time.Millisecond)
	r.putKey(t, writer, "from-target")
	c.world.RunFor(protocol.HandoffDeadline)
	hasBroadcast := strings.Contains(fmt.Sprint(movedViewer.messages), "from-target")
	require.True(t, hasBroadcast || movedViewer.closeCode != 0, "the viewer is open and lacks the broadcast")
	require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsDone))
	knownCloses{}.checkResult(t, generator.GetResult())
}

// The edit has waited 3 s on its way to a confirmed owner. The gateway then hears from neither that owner nor a controller.
func TestStalledEditClosesPromptlyWhenItsGatewayMissesAMove(t *testing.T) {
	t.Parallel()
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 1, hostCount: 2, gatewayCount: 3, disablesRelaying: true})
	r := countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
	sender := r.dialClient("")
	c.world.RunFor(time.Second)
	r.moveRoom(t, "host-0")
	c.world.RunFor(time.Second)
	c.world.Network.SetLatency("gateway-0", "host-0", getNarrowLatency(time.Minute))
	sender.Send([]byte(`{"op":"put","id":1,"key":"k","value":1}`), false)
	c.world.RunFor(3 * time.Second)
	require.Zero(t, sender.closeCode)
	c.blockRoutes(func(_, to *machine) bool { return to.name == "gateway-0" })
	r.moveRoom(t, "host-1")
	moveTime := c.world.Now()
	require.True(t, c.world.RunUntil(protocol.StallTimeout, func() bool { return sender.closeCode == protocol.CloseTryAgainLater }))
	knownissue.Range[time.Duration]{Min: 700 * time.Millisecond, Max: protocol.HandoffDeadline}.CheckValue(t, "the wait after the move, whose goal is 500 ms", c.world.Now().Sub(moveTime))
}
