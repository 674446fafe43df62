package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// smallRoomsClass has the distributions of the fleet's small rooms.
	smallRoomsClass = `{rooms: 600, sockets: {min: 1, median: 3, mean: 4.5, max: 100}, edit_rate: 100, edit_size: 250,
  idle_share: 0.8, activity: {median: 1, mean: 3, max: 100}, cursors_per_edit: 4, subprotocol_share: 0.5, session_duration: 1m}`
	// spectatorsClass causes about 90% of each gateway's bytes beside smallRoomsClass, as the fleet's busy rooms do.
	spectatorsClass = `{rooms: 2, sockets: 6, spectators: 150, edit_rate: 100, edit_size: 500, subprotocol_share: 0.5}`
	// rareSendersClass and frequentSendersClass have no spectators, so the checker verifies the time limits of every socket.
	rareSendersClass     = `{rooms: 1, sockets: 300, edit_rate: 10, edit_size: 3KiB, subprotocol_share: 0.5}`
	frequentSendersClass = `{rooms: 1, sockets: 150, edit_rate: 100, edit_size: 600, subprotocol_share: 0.5}`
)

// slowGatewayScenario impairs one of three gateway machines, which all serve small rooms and busyClass.
type slowGatewayScenario struct {
	busyClass string
	inject    machineFault
	// duration is that of the fault. A limit on the bandwidth ends after it, and any other fault lasts.
	duration  time.Duration
	hasDeploy bool
	// knownCloses applies to the small rooms, and its lateRoomCount to the busy ones too.
	knownCloses knownCloses
}

// runAndCheckSmallRooms requires that no promise is violated and that the small rooms keep their sockets. It returns the busy rooms' result.
func (s slowGatewayScenario) runAndCheckSmallRooms(t *testing.T) *loadgen.Result {
	const recoveryDuration = 6 * time.Second
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 4, gatewayCount: 3, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	startClass := func(name, class string) *loadgen.Generator {
		return c.startLoad(name, fmt.Sprintf("{duration: %v, classes: [%s]}", 2*time.Second+s.duration+recoveryDuration, class))
	}
	small, busy := startClass("small", smallRoomsClass), startClass("busy", s.busyClass)
	require.True(t, c.world.RunUntil(recoveryTimeout, func() bool { return small.IsReady() && busy.IsReady() }))
	small.BeginLoad(0)
	busy.BeginLoad(0)
	c.world.RunFor(time.Second)

	before := c.cluster.status.Nodes
	physicalName := c.cluster.findMachine("gateway-0").physicalName
	s.inject(c, physicalName)
	if s.hasDeploy {
		hosts := c.cluster.listMachines(protocol.RoleHost)
		for index, host := range hosts {
			c.world.AfterFunc(s.duration*time.Duration(index)/time.Duration(len(hosts)), host.restartGracefully)
		}
	}
	c.world.RunFor(s.duration)
	c.world.Network.SetBandwidth(physicalName, getInterfaceBandwidth(1<<30))
	require.True(t, c.world.RunUntil(recoveryTimeout, func() bool { return small.IsDone() && busy.IsDone() }))

	smallResult, busyResult := small.GetResult(), busy.GetResult()
	t.Logf("small rooms: %d closes, p99 %v, slowest edit %v; busy rooms: %d closes, p99 %v, slowest edit %v",
		small.GetProgress().CloseCount, smallResult.Edits.GetQuantile(0.99), smallResult.Edits.GetQuantile(1),
		busy.GetProgress().CloseCount, busyResult.Edits.GetQuantile(0.99), busyResult.Edits.GetQuantile(1))
	s.knownCloses.checkResult(t, smallResult)
	s.knownCloses.checkReport(t, busyResult.Report)
	if len(smallResult.Closes) == 0 { // The edits of a closed socket count as infinitely late.
		assert.LessOrEqual(t, smallResult.Edits.GetQuantile(0.99), 1500*time.Millisecond)
		// Four retransmissions of one segment take 3 s, so the slowest edit has no lower limit.
		assert.Less(t, smallResult.Edits.GetQuantile(1), protocol.StallTimeout)
	}
	if !s.hasDeploy {
		assert.Empty(t, c.listEvictedNodes(before))
	}
	return busyResult
}

// applyToClientRoutes impairs what the machine's gateway sends to clients as well as to nodes.
func applyToClientRoutes(injectNode func(*machine), injectRoute func(network *simenv.Network, name string)) machineFault {
	return applyToEachNode(func(m *machine) {
		injectNode(m)
		injectRoute(m.cluster.sim.world.Network, m.name)
	})
}

// limitMachineCPU models a machine whose network stack shares its scarce cores. Its processes run for a
// tenth of the time, and it forwards percent of its traffic, in which a packet costs as much as 3,000 bytes.
func limitMachineCPU(percent int) machineFault {
	return func(c *countedCluster, physicalName string) {
		network, bandwidth := c.world.Network, simenv.Bandwidth{BytesPerSecond: 1 << 30, WriteOverhead: 3000}
		network.SetBandwidth(physicalName, bandwidth)
		c.world.RunFor(time.Second)
		bandwidth.BytesPerSecond = network.CountSentBytes(physicalName) * percent / 100
		network.SetBandwidth(physicalName, bandwidth)
		applyToEachNode(throttleCPU)(c, physicalName)
	}
}

func TestGatewayWithAThirdOfItsBandwidthForFiveSecondsClosesNoSocket(t *testing.T) {
	t.Parallel()
	scenario := slowGatewayScenario{busyClass: spectatorsClass, inject: limitBandwidth(33), duration: 5 * time.Second, hasDeploy: true}
	assert.Empty(t, scenario.runAndCheckSmallRooms(t).Closes)
}

func TestSlowGatewayClosesNoSocket(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipLargeScenario(t)
	t.Parallel()
	delayClientOutput := func(network *simenv.Network, name string) {
		network.SetLatency(name, "clients", simenv.Latency{Min: 40 * time.Millisecond, Max: 41 * time.Millisecond})
	}
	scenarios := map[string]slowGatewayScenario{
		"40 ms delay": {inject: applyToClientRoutes(delayOutput, delayClientOutput), duration: 12 * time.Second},
		"5% loss": {duration: 12 * time.Second, inject: applyToClientRoutes(
			func(m *machine) { setOutputLoss(m, 0.05) },
			func(network *simenv.Network, name string) { network.SetLoss(name, "clients", 0.05) },
		)},
		"10% process CPU": {inject: applyToEachNode(throttleCPU), duration: 12 * time.Second},
		"30% machine CPU": {inject: limitMachineCPU(30), duration: 6 * time.Second},
		"60% machine CPU": {inject: limitMachineCPU(60), duration: 12 * time.Second},
		// The plain sockets do not fit, and can lag for 6 s. At 60% they fit once the sessions have moved.
		"30% bandwidth": {inject: limitBandwidth(30), duration: 5 * time.Second},
		"60% bandwidth": {inject: limitBandwidth(60), duration: 30 * time.Second},
		"90% bandwidth": {inject: limitBandwidth(90), duration: 20 * time.Second},
	}
	for name, scenario := range scenarios {
		runSlowGatewayVariants(t, name, scenario, func(t *testing.T, busy *loadgen.Result) { assert.Empty(t, busy.Closes) })
	}
}

// Half of the sockets are plain, and no step but closing reduces their bytes.
func TestGatewayWithALastingByteDeficitClosesOnlySocketsOfItsBusyRooms(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	skipLargeScenario(t)
	t.Parallel()
	scenario := slowGatewayScenario{inject: limitBandwidth(30), duration: 30 * time.Second}
	runSlowGatewayVariants(t, "30% bandwidth", scenario, func(t *testing.T, busy *loadgen.Result) {
		for _, closes := range busy.Closes {
			assert.Contains(t, closes.ExampleReason, "the gateway cannot send")
			assert.Less(t, closes.Count, busy.SocketCount/4, "the closes, of the gateway's third of all sockets")
		}
	})
}

func runSlowGatewayVariants(t *testing.T, name string, scenario slowGatewayScenario, checkBusyRooms func(*testing.T, *loadgen.Result)) {
	classes := map[string]string{"spectators": spectatorsClass, "rare senders": rareSendersClass, "frequent senders": frequentSendersClass}
	for className, class := range classes {
		for _, hasDeploy := range []bool{false, true} {
			variant := scenario
			variant.busyClass, variant.hasDeploy = class, hasDeploy
			t.Run(fmt.Sprintf("%s, %s, deploy=%t", name, className, hasDeploy), func(t *testing.T) {
				t.Parallel()
				checkBusyRooms(t, variant.runAndCheckSmallRooms(t))
			})
		}
	}
}
