package sim

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// histogram maps each upper bound to the number of samples up to it. The last bound is infinite.
type histogram map[float64]uint64

// sumHistogram adds up the histogram with name over machines.
func sumHistogram(machines []*machine, name string) histogram {
	sum := histogram{}
	for _, m := range machines {
		for _, family := range must(m.metrics.Gather()) {
			if family.GetName() != name {
				continue
			}
			samples := family.GetMetric()[0].GetHistogram()
			sum[math.Inf(1)] += samples.GetSampleCount()
			for _, bucket := range samples.GetBucket() {
				sum[bucket.GetUpperBound()] += bucket.GetCumulativeCount()
			}
		}
	}
	return sum
}

// watchHistogram returns a function that returns the samples since this call.
func watchHistogram(machines []*machine, name string) func() histogram {
	before := sumHistogram(machines, name)
	return func() histogram {
		samples := sumHistogram(machines, name)
		for bound := range samples {
			samples[bound] -= before[bound]
		}
		return samples
	}
}

func (h histogram) getCount() uint64 { return h[math.Inf(1)] }

// getQuantile returns the upper bound of the quantile's bucket.
func (h histogram) getQuantile(quantile float64) float64 {
	bounds := slices.Sorted(maps.Keys(h))
	return bounds[slices.IndexFunc(bounds, func(bound float64) bool { return float64(h[bound]) >= quantile*float64(h.getCount()) })]
}

func (h histogram) String() string {
	return fmt.Sprintf("p50 %v, p99 %v", h.getQuantile(0.5), h.getQuantile(0.99))
}

// limitWriteRate models a machine that is short of CPU time: each write to a connection costs the same, whatever its size.
func (c *countedCluster) limitWriteRate(m *machine, writesPerSecond int) {
	const writeCost = 5000
	c.world.Network.SetBandwidth(m.physicalName, simenv.Bandwidth{BytesPerSecond: writesPerSecond * writeCost, WriteOverhead: writeCost})
}

// pauseRepeatedly stops the processes of a physical machine for random times of up to maxPause, during pausedShare of the time.
func (c *countedCluster) pauseRepeatedly(physicalName string, maxPause time.Duration, pausedShare float64) {
	pause := time.Duration(c.random.Int64N(int64(maxPause)))
	applyToEachNode(func(m *machine) {
		m.process.Pause()
		c.world.AfterFunc(pause, m.process.Resume)
	})(c, physicalName)
	c.world.AfterFunc(time.Duration(float64(pause)/pausedShare), func() { c.pauseRepeatedly(physicalName, maxPause, pausedShare) })
}

// starveStore makes store-7 degraded, and leaves it enough writes for its work as a follower, but not as a leader.
func starveStore(t *testing.T, c loadedCluster) {
	store := c.cluster.findMachine("store-7")
	setOutputLoss(store, 0.1)
	require.True(t, c.world.RunUntil(10*time.Second, func() bool { return c.getNodeStatus(store.name).State == admin.NodeDegraded }))
	setOutputLoss(store, 0)
	c.world.RunFor(time.Second)
	c.limitWriteRate(store, 450)
}

func starveHosts(_ *testing.T, c loadedCluster) {
	c.pauseRepeatedly("machine-0", 60*time.Millisecond, 0.6)
	c.pauseRepeatedly("machine-4", 60*time.Millisecond, 0.6)
}

func starveGateway(_ *testing.T, c loadedCluster) {
	c.pauseRepeatedly("gateway-1", 60*time.Millisecond, 0.6)
}

// Every large fleet has some machines that are short of CPU time. The takeovers of a lost zone must leave a margin beside them.
// Every second run cuts off the first zone, which usually has the active controller.
func TestZoneCutBesideStarvedMachinesLeavesAMargin(t *testing.T) {
	t.Parallel()
	type fault = func(*testing.T, loadedCluster)
	for name, test := range map[string]struct {
		faults   []fault
		runCount uint64
	}{
		"none":    {nil, 2},
		"store":   {[]fault{starveStore}, 4},
		"hosts":   {[]fault{starveHosts}, 2},
		"gateway": {[]fault{starveGateway}, 2},
		"all":     {[]fault{starveStore, starveHosts, starveGateway}, 8},
	} {
		for run := range test.runCount {
			t.Run(fmt.Sprint(name, "/", run), func(t *testing.T) {
				if name != "all" || run > 0 {
					longtest.SkipUnlessEnabled(t)
					skipLargeScenario(t)
				}
				t.Parallel()
				c := startZonedLoad(t, *FirstSeed+run, fmt.Sprint("zone-", 2-2*(run%2)))
				for _, inject := range test.faults {
					inject(t, c.loadedCluster)
				}
				c.world.RunFor(time.Second + time.Duration(c.random.Int64N(int64(time.Second))))
				c.checkZoneCut(t)
			})
		}
	}
}

// zonedCluster has clients only at the gateways outside cutZone.
type zonedCluster struct {
	loadedCluster
	cutZone string
}

func (c zonedCluster) listSurvivors(role protocol.Role) []*machine {
	return slices.DeleteFunc(slices.Clone(c.cluster.listMachines(role)), func(m *machine) bool { return m.zone == c.cutZone })
}

func startZonedLoad(t *testing.T, seed uint64, cutZone string) zonedCluster {
	const definition = "{duration: 10s, classes: [{rooms: 3000, sockets: 2, edit_rate: 300, edit_size: 100, idle_share: 0.8}]}"
	c := zonedCluster{cutZone: cutZone}
	c.countedCluster = startSeededCluster(t, shape{
		storeCount: 9, shardCount: 36, hostCount: 36, hostMachineCount: 18, gatewayCount: 6, zoneCount: 3, hasNoDiskFaults: true,
		networkLatency: simenv.Latency{Min: time.Millisecond, Max: 8 * time.Millisecond},
	}, seed)
	c.world.Network.Tap = nil
	config := loadgen.Config{Workload: must(workload.Parse([]byte(definition)))}
	for index, gateway := range c.cluster.listMachines(protocol.RoleGateway) {
		if gateway.zone != cutZone {
			config.Gateways = append(config.Gateways, c.listGatewayURLs()[index])
		}
	}
	c.generator = must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, config))
	require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsReady))
	c.generator.BeginLoad(0)
	return c
}

func (c zonedCluster) checkZoneCut(t *testing.T) {
	gateways, hosts := c.listSurvivors(protocol.RoleGateway), c.listSurvivors(protocol.RoleHost)
	getPauses := watchHistogram(gateways, "roomd_gateway_delivery_pause_seconds")
	getSilences := watchHistogram(gateways, "roomd_gateway_owner_silence_seconds")
	getAcquisitions := watchHistogram(hosts, "roomd_host_acquire_seconds")
	before := c.cluster.status.Nodes
	c.logger.Info("cutting off a zone", "zone", c.cutZone)
	c.cutZoneGradually(c.cutZone, 100*time.Millisecond)
	c.world.RunFor(protocol.HandoffDeadline)
	pauses := getPauses()
	t.Logf("%d pauses, %d over 1.2 s: %v; silences: %v; acquisitions: %v; closes: %d",
		pauses.getCount(), pauses.getCount()-pauses[1.2], pauses, getSilences(), getAcquisitions(), c.generator.GetProgress().CloseCount)
	assert.LessOrEqual(t, pauses.getQuantile(0.99), 1.2)

	require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsDone))
	result := c.generator.GetResult()
	require.NoError(t, result.Report.Err())
	assert.Empty(t, result.Closes)
	for _, host := range hosts {
		assert.NotContains(t, c.listEvictedNodes(before), protocol.NodeID(host.name))
	}
}
