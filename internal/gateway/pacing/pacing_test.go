package pacing

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

const targetRound = 105 * time.Millisecond

// fixture is a scheduler on the machine "gateway".
type fixture struct {
	*simenv.World
	*Scheduler
	t *testing.T
}

func newFixture(t *testing.T, world *simenv.World) *fixture {
	loop := world.NewProcess("gateway")
	return &fixture{world, NewScheduler(loop, NewDelayEstimator(loop), targetRound), t}
}

// testRoom is a room with its clients. A write has one byte for each new broadcast.
type testRoom struct {
	flow            Flow
	sockets         []*testSocket
	visitCount      int
	remainingVisits int
	broadcastTimes  []env.Instant
	latencies       []time.Duration // of the oldest broadcast of each read
}

type testSocket struct {
	env.ConnHandler
	world                   *simenv.World
	room                    *testRoom
	conn                    env.Conn
	oneWayDelay             time.Duration // subtracted from each latency
	writtenCount, readCount int
}

func (s *testSocket) OnData(data []byte) {
	s.room.latencies = append(s.room.latencies, s.world.Now().Sub(s.room.broadcastTimes[s.readCount])-s.oneWayDelay)
	s.readCount += len(data)
}

func (r *testRoom) CountSockets() int { return len(r.sockets) }

func (r *testRoom) VisitSocket() (Visit, bool) {
	if r.remainingVisits == 0 {
		return Visit{}, false
	}
	r.remainingVisits--
	r.visitCount++
	s := r.sockets[r.visitCount%len(r.sockets)]
	size := len(r.broadcastTimes) - s.writtenCount
	s.conn.Write(make([]byte, size))
	s.writtenCount += size
	return Visit{Conn: s.conn, WriteCount: min(size, 1), ByteCount: size}, true
}

// takeP99 covers the time since its previous call.
func (r *testRoom) takeP99() time.Duration {
	defer func() { r.latencies = nil }()
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)*99/100]
}

// startRoom connects socketCount clients on machine, and broadcasts to them at interval.
func (f *fixture) startRoom(machine string, socketCount int, interval time.Duration) *testRoom {
	room := new(testRoom)
	f.addSockets(room, machine, socketCount)
	env.Repeat(f.loop, interval, func() {
		room.broadcastTimes = append(room.broadcastTimes, f.Now())
		room.remainingVisits = len(room.sockets)
		f.QueueRoom(room, &room.flow)
	})
	return room
}

func (f *fixture) addSockets(room *testRoom, machine string, count int) {
	process := f.NewProcess(machine)
	for range count {
		s := &testSocket{world: f.World, room: room}
		listener, err := process.Listen(":0", func(env.Conn) env.ConnHandler { return s })
		require.NoError(f.t, err)
		s.conn = f.loop.Dial(listener.Addr(), s)
		room.sockets = append(room.sockets, s)
	}
}

// startLinkSamples gives the estimator the delays of a link that shares the queue of room, as a gateway does.
func (f *fixture) startLinkSamples(room *testRoom, oneWayDelay time.Duration) {
	env.Repeat(f.loop, 200*time.Millisecond, func() {
		if len(room.latencies) > 0 {
			f.estimator.LinkQueueDelay += (room.latencies[len(room.latencies)-1] - oneWayDelay - f.estimator.LinkQueueDelay) / 8
		}
	})
}

func TestBusyRoomFindsPacketRateAndLeavesQueueShort(t *testing.T) {
	for _, test := range []struct {
		packetRate, loopCount, socketCount int
		oneWayDelay                        time.Duration
	}{
		{2000, 1, 100, 0}, {2000, 1, 500, 0}, {10_000, 1, 1000, 0}, {10_000, 3, 300, 0}, {10_000, 1, 1000, 15 * time.Millisecond}, {100_000, 1, 2000, 0},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			f := newFixture(t, simenv.NewWorld(1))
			f.Network.Latency.Min += test.oneWayDelay
			f.Network.Latency.Max += test.oneWayDelay
			f.Network.SetPacketRate("gateway", test.packetRate, 1000)
			small, busy := f.startRoom("clients", 3, 20*time.Millisecond), f.startRoom("clients", test.socketCount, 5*time.Millisecond)
			for range test.loopCount - 1 {
				newFixture(t, f.World).startRoom("clients", test.socketCount, 5*time.Millisecond)
			}
			f.startLinkSamples(small, test.oneWayDelay)
			f.RunFor(2 * time.Second)
			small.takeP99()
			busy.takeP99()
			f.RunFor(3 * time.Second)
			shortestRound := time.Duration(test.loopCount*test.socketCount) * time.Second / time.Duration(test.packetRate)
			assert.Less(t, busy.takeP99()-test.oneWayDelay, shortestRound*3/2)
			assert.Less(t, small.takeP99()-test.oneWayDelay, 25*time.Millisecond)
			assert.Zero(t, f.Network.CountDrops("gateway"))
		})
	}
}

func TestBusyRoomsWithFewSocketsShareOneBudget(t *testing.T) {
	f := newFixture(t, simenv.NewWorld(1))
	f.Network.SetPacketRate("gateway", 2500, 1000)
	small := f.startRoom("clients", 3, 50*time.Millisecond)
	f.startLinkSamples(small, 0)
	for range 10 {
		f.startRoom("clients", 28, 5*time.Millisecond)
	}
	f.RunFor(3 * time.Second)
	small.takeP99()
	f.RunFor(3 * time.Second)
	assert.Less(t, small.takeP99(), 25*time.Millisecond)
}

func TestSlowAndLossyClientsDoNotSlowRoom(t *testing.T) {
	f := newFixture(t, simenv.NewWorld(1))
	f.estimator.LinkQueueDelay = time.Second // no limit on the estimate
	f.Network.Latency.Max = f.Network.Latency.Min
	room := f.startRoom("fast", 0, 5*time.Millisecond)
	for range 100 {
		for _, machine := range []string{"fast", "slow", "lossy", "unreachable"} {
			f.addSockets(room, machine, 1)
		}
	}
	f.RunFor(200 * time.Millisecond)
	f.Network.SetLatency("gateway", "slow", simenv.Latency{Min: 300 * time.Millisecond})
	f.Network.SetLoss("gateway", "lossy", 0.5)
	f.Network.SetBlocked("gateway", "unreachable", true)
	assert.False(t, f.RunUntil(time.Second, func() bool { return f.estimator.GetDelay() > minDelay }))
}

func TestDelayedAcknowledgmentsOfAllClientsHaveBoundedEffect(t *testing.T) {
	f := newFixture(t, simenv.NewWorld(1))
	small, busy := f.startRoom("clients", 3, 20*time.Millisecond), f.startRoom("clients", 1000, 5*time.Millisecond)
	f.RunFor(200 * time.Millisecond)
	f.Network.SetLatency("clients", "gateway", simenv.Latency{Min: 40 * time.Millisecond})
	f.RunFor(5 * time.Second)
	assert.Less(t, busy.takeP99(), 150*time.Millisecond)
	assert.Less(t, small.takeP99(), time.Millisecond)
}

func TestJitterGivesBusyRoomsOfAnySizeTheTargetRound(t *testing.T) {
	for _, socketCounts := range [][]int{{280}, {2000}, {70, 70, 70, 70}, {1000, 100}} {
		f := newFixture(t, simenv.NewWorld(1))
		f.Network.Latency = simenv.Latency{Min: time.Millisecond, Max: time.Millisecond}
		var rooms []*testRoom
		for _, socketCount := range socketCounts {
			rooms = append(rooms, f.startRoom("clients", socketCount, 5*time.Millisecond))
		}
		f.RunFor(500 * time.Millisecond)
		f.Network.SetLatency("clients", "gateway", simenv.Latency{Min: 3 * time.Millisecond})
		f.RunFor(time.Second)
		rooms[0].takeP99()
		f.RunFor(time.Second)
		assert.InEpsilon(t, targetRound, rooms[0].takeP99(), 0.05, "socket counts %v", socketCounts)
	}
}

func TestRoundsAreBoundedDuringOutageAndRecover(t *testing.T) {
	f := newFixture(t, simenv.NewWorld(1))
	room := f.startRoom("clients", 500, 20*time.Millisecond)
	f.RunFor(200 * time.Millisecond)
	f.Network.SetBlocked("gateway", "clients", true)
	f.RunFor(10 * time.Second)
	room.visitCount = 0
	f.RunFor(1100 * time.Millisecond)
	assert.GreaterOrEqual(t, room.visitCount, len(room.sockets))
	f.Network.Heal()
	f.RunFor(time.Second)
	room.takeP99()
	f.RunFor(time.Second)
	assert.Less(t, room.takeP99(), 20*time.Millisecond)
}

func TestInternetClientsAreNotMistakenForCongestion(t *testing.T) {
	for _, test := range []struct{ oneWayDelay, jitter, ackDelay time.Duration }{
		{15 * time.Millisecond, 2 * time.Millisecond, 0},
		{15 * time.Millisecond, 10 * time.Millisecond, 0},
		{15 * time.Millisecond, 10 * time.Millisecond, 100 * time.Millisecond},
		{100 * time.Millisecond, 10 * time.Millisecond, 200 * time.Millisecond},
		{100 * time.Microsecond, 0, 40 * time.Millisecond}, // a proxy in the data center
	} {
		for _, editInterval := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond} {
			f := newFixture(t, simenv.NewWorld(1))
			f.Network.Latency = simenv.Latency{Min: test.oneWayDelay, Max: test.oneWayDelay + test.jitter}
			f.estimator.LinkQueueDelay = time.Millisecond
			room := f.startRoom("clients", 300, editInterval)
			f.RunFor(500 * time.Millisecond)
			f.Network.SetLatency("clients", "gateway", simenv.Latency{Min: test.oneWayDelay + test.ackDelay})
			f.RunFor(5 * time.Second)
			room.takeP99()
			f.RunFor(4 * time.Second)
			assert.Less(t, room.takeP99()-test.oneWayDelay, 25*time.Millisecond, "%v, edit interval %v", test, editInterval)
		}
	}
}

// clientGroup is a number of clients with the same route and TCP implementation.
type clientGroup struct {
	socketCount                   int
	oneWayDelay, jitter, ackDelay time.Duration
}

func TestMixedInternetClientsAreNotMistakenForCongestion(t *testing.T) {
	const ms = time.Millisecond
	for name, groups := range map[string][]clientGroup{
		"a tenth in the same city":          {{30, 2 * ms, 2 * ms, 0}, {150, 15 * ms, 10 * ms, 40 * ms}, {120, 40 * ms, 10 * ms, 200 * ms}},
		"a third in the same city":          {{100, 2 * ms, 4 * ms, 0}, {200, 15 * ms, 10 * ms, 100 * ms}},
		"half without delayed ACKs":         {{150, 15 * ms, 5 * ms, 0}, {150, 40 * ms, 10 * ms, 100 * ms}},
		"a tenth in the same data center":   {{30, ms / 10, ms / 2, 0}, {270, 15 * ms, 10 * ms, 100 * ms}},
		"three continents with delayed ACK": {{100, 10 * ms, 2 * ms, 40 * ms}, {100, 45 * ms, 5 * ms, 100 * ms}, {100, 120 * ms, 10 * ms, 200 * ms}},
	} {
		for _, editInterval := range []time.Duration{20 * ms, 300 * ms} {
			f := newFixture(t, simenv.NewWorld(1))
			f.estimator.LinkQueueDelay = ms
			room := f.startRoom("clients", 0, editInterval)
			for index, group := range groups {
				machine := fmt.Sprint("clients-", index)
				f.Network.SetLatency("gateway", machine, simenv.Latency{Min: group.oneWayDelay, Max: group.oneWayDelay + group.jitter})
				f.Network.SetLatency(machine, "gateway", simenv.Latency{Min: group.oneWayDelay})
				f.addSockets(room, machine, group.socketCount)
				for _, s := range room.sockets[len(room.sockets)-group.socketCount:] {
					s.oneWayDelay = group.oneWayDelay
				}
			}
			f.Rand().Shuffle(len(room.sockets), reflect.Swapper(room.sockets))
			f.RunFor(time.Second)
			for index, group := range groups {
				f.Network.SetLatency(fmt.Sprint("clients-", index), "gateway", simenv.Latency{Min: group.oneWayDelay + group.ackDelay})
			}
			f.RunFor(5 * time.Second)
			room.takeP99()
			f.RunFor(10 * time.Second)
			assert.Less(t, room.takeP99(), 25*ms, "%s, edit interval %v", name, editInterval)
		}
	}
}

// loopbackConn counts the reads of its status. Like Linux on loopback, it has each write acknowledged at once.
type loopbackConn struct {
	env.Conn
	statusReadCount *int
}

func (loopbackConn) Write([]byte) {}

func (c loopbackConn) GetTCPStatus() env.TCPStatus {
	*c.statusReadCount++
	return env.TCPStatus{WrittenBytes: 1, AckedBytes: 1}
}

func TestStandingQueueDoesNotCauseAProbePerRoom(t *testing.T) {
	f := newFixture(t, simenv.NewWorld(1))
	f.estimator.LinkQueueDelay = 50 * time.Millisecond
	var statusReadCount int
	for range 500 {
		room := f.startRoom("clients", 0, 10*time.Millisecond)
		room.sockets = []*testSocket{{conn: loopbackConn{statusReadCount: &statusReadCount}}}
		f.RunFor(20 * time.Microsecond)
	}
	statusReadCount = 0
	f.RunFor(time.Second) // 50,000 writes
	assert.InDelta(t, 900, statusReadCount, 101)
	assert.Equal(t, minDelay, f.estimator.GetDelay())
}
