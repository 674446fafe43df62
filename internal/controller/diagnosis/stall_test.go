package diagnosis

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func reportLag(clients, servers []Node) {
	for index := range clients {
		clients[index].Lagging = nil
		for _, server := range servers {
			clients[index].Lagging = append(clients[index].Lagging, server.ID)
		}
	}
}

// stallHosts gives hosts, and no others, both signs of a stall.
func (f fleet) stallHosts(hosts []Node) {
	setDelay(f.hosts, 0)
	setDelay(hosts, faultDelay)
	reportLag(f.gateways[:max(minWitnessMachines, len(f.gateways)/10)], hosts)
}

func TestStallNeedsHealthyWitnesses(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(fleet)
		expected []protocol.NodeID
	}{
		"saturated host":         {func(f fleet) { f.stallHosts(f.hosts[:1]) }, []protocol.NodeID{"host-0"}},
		"slow gateway links":     {func(f fleet) { reportLag(f.gateways[:10], f.hosts[:1]) }, []protocol.NodeID{"host-0"}},
		"few slow gateway links": {func(f fleet) { reportLag(f.gateways[:9], f.hosts[:1]) }, nil},
		"starved gateways": {func(f fleet) {
			f.stallHosts(f.hosts[:1])
			reportLag(f.gateways[:12], f.hosts[:1])
			setDelay(f.gateways[:6], faultDelay)
			for index := range 6 {
				f.gateways[6+index].HeartbeatAge = lateHeartbeatAge
			}
		}, nil},
		"degraded and saturated host": {func(f fleet) {
			setDelay(f.hosts[:2], maxHandoverDelay)
			f.hosts[0].IsDegraded = true
		}, []protocol.NodeID{"host-0"}},
		"general load": {func(f fleet) { f.stallHosts(f.hosts[:minIndependentFaults+1]) }, nil},
		"two gateway machines": {func(f fleet) {
			f.stallHosts(f.hosts[:1])
			f.gateways[1].Machine = f.gateways[0].Machine
			f.gateways[3].Machine = f.gateways[2].Machine
		}, nil},
		"slow host links of a store":        {func(f fleet) { reportLag(f.hosts[:10], f.stores[:1]) }, []protocol.NodeID{"store-0"}},
		"slow store links of a host":        {func(f fleet) { reportLag(f.hosts[:1], f.stores[:10]) }, []protocol.NodeID{"host-0"}},
		"few slow store links":              {func(f fleet) { reportLag(f.hosts[:1], f.stores[:9]) }, nil},
		"stores that two machines wait for": {func(f fleet) { reportLag(f.hosts[:2], f.stores[:10]) }, nil},
		"overloaded stores":                 {func(f fleet) { reportLag(f.hosts, f.stores[:14]) }, nil},
		"hosts that have just rejoined": {func(f fleet) {
			setLoss(&f.stores[0], minLostCount)
			f.hosts[0].Unreachable = []protocol.NodeID{"store-0"}
			f.hosts[0].HasRooms = false
			f.hosts[1].Unreachable = []protocol.NodeID{"store-0"}
			f.hosts[1].IsDegraded = true
		}, nil},
		"saturated store": {func(f fleet) {
			setLoss(&f.stores[0], minLostCount)
			f.hosts[0].Unreachable = []protocol.NodeID{"store-0", "store-1"}
		}, []protocol.NodeID{"store-0"}},
	} {
		f := newFleet(40)
		for index := range f.hosts {
			f.hosts[index].HasRooms = true
		}
		test.inject(f)
		assert.Equal(t, test.expected, slices.Sorted(maps.Keys(Diagnose(f.nodes, false).StalledNodes)), name)
	}
}

func TestSlowHostWithLaggingLinksIsStalled(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, gatewayCount, storeCount int
		delay                               time.Duration
		isDegraded, isStoreImpaired         bool
		isStallExpected                     bool
	}{
		"one of three gateways":          {nodeCount: 3, gatewayCount: 1, delay: minSaturationDelay, isStallExpected: true},
		"one of three stores":            {nodeCount: 3, storeCount: 1, delay: minSaturationDelay, isStallExpected: true},
		"short queue":                    {nodeCount: 3, gatewayCount: 1, storeCount: 1, delay: faultDelay},
		"stray links in a large fleet":   {nodeCount: 40, gatewayCount: 2, storeCount: 2, delay: minSaturationDelay},
		"degraded, one gateway":          {nodeCount: 40, gatewayCount: 1, delay: faultDelay, isDegraded: true, isStallExpected: true},
		"degraded, one store":            {nodeCount: 40, storeCount: 1, delay: faultDelay, isDegraded: true, isStallExpected: true},
		"degraded, one impaired store":   {nodeCount: 40, storeCount: 1, delay: faultDelay, isDegraded: true, isStoreImpaired: true},
		"degraded, no lagging link":      {nodeCount: 40, delay: minSaturationDelay, isDegraded: true},
		"degraded, links have recovered": {nodeCount: 40, gatewayCount: 1, isDegraded: true},
	} {
		f := newFleet(test.nodeCount)
		host := &f.hosts[0]
		host.HasRooms, host.IsDegraded = true, test.isDegraded
		setDelay(f.hosts[:1], test.delay)
		reportLag(f.gateways[:test.gatewayCount], f.hosts[:1])
		reportLag(f.hosts[:1], f.stores[:test.storeCount])
		if test.isStoreImpaired {
			setLoss(&f.stores[0], minLostCount)
		}
		d := Diagnose(f.nodes, false)
		assert.Equal(t, test.isStallExpected, d.StalledNodes[host.ID], name)
		assert.Equal(t, test.isStallExpected, d.tentativeStalls[host.ID], name)
	}
}

func TestOneOfThreeGatewaysContinuesAStallButBeginsNone(t *testing.T) {
	f := newFleet(3)
	reportLag(f.gateways[:1], f.hosts[:1])
	assert.Empty(t, Diagnose(f.nodes, false).StalledNodes)
	f.hosts[0].RecordStall(true)
	assert.True(t, Diagnose(f.nodes, false).StalledNodes["host-0"])
}

func TestTentativeStallMustLast(t *testing.T) {
	for name, inject := range map[string]func(fleet){
		"broken path": func(f fleet) { reportLag(f.gateways, f.hosts[:1]) },
		"stray retransmissions": func(f fleet) {
			setDelay(f.hosts[:1], faultDelay)
			reportLag(f.gateways[:17], f.hosts[:1])
		},
	} {
		f, tracker := newFleet(180), new(Tracker)
		inject(f)
		tracker.Observe(f.nodes, TickInterval)
		host, observer := &f.hosts[0], &Observer{HostTimeout: DefaultHostTimeout}
		for range tentativeStallDelay / TickInterval {
			assert.Empty(t, tracker.FindEvictionReason(host, observer), name)
			host.RecordStall(tracker.Latest.StalledNodes[host.ID])
		}
		assert.Equal(t, ReasonStall, tracker.FindEvictionReason(host, observer), name)
	}
}

func TestOneLaggingLinkOfALossyHostGetsTimeForRetransmissions(t *testing.T) {
	for name, test := range map[string]struct {
		gatewayCount, storeCount int
		lossPermille             uint32
		delay, expectedDuration  time.Duration
	}{
		"gateway":    {gatewayCount: 1, lossPermille: 50, expectedDuration: 750 * time.Millisecond},
		"store":      {storeCount: 1, lossPermille: 50, expectedDuration: 750 * time.Millisecond},
		"two links":  {gatewayCount: 1, storeCount: 1, lossPermille: 50, expectedDuration: tentativeStallDelay},
		"heavy loss": {gatewayCount: 1, lossPermille: heavyLossPermille, expectedDuration: tentativeStallDelay},
		"queue":      {gatewayCount: 1, lossPermille: 50, delay: faultDelay, expectedDuration: tentativeStallDelay},
	} {
		f, tracker := newFleet(6), new(Tracker)
		host, observer := &f.hosts[0], &Observer{HostTimeout: DefaultHostTimeout}
		host.HasRooms, host.IsDegraded = true, true
		host.Links.Typical = protocol.LinkQuality{Delay: test.delay, LossPermille: test.lossPermille}
		f.gateways[0].Awaited = []protocol.NodeID{host.ID}
		reportLag(f.gateways[:test.gatewayCount], f.hosts[:1])
		reportLag(f.hosts[:1], f.stores[:test.storeCount])
		tracker.Observe(f.nodes, TickInterval)
		for range test.expectedDuration / TickInterval {
			assert.Empty(t, tracker.FindEvictionReason(host, observer), name)
			host.RecordStall(tracker.Latest.StalledNodes[host.ID])
		}
		assert.Equal(t, ReasonStall, tracker.FindEvictionReason(host, observer), name)
	}
}

func TestHostsOfAMachineShareItsFaultOnlyIfAnotherIsImpaired(t *testing.T) {
	listNeighbors := func(machineSize, impairedCount int) []protocol.NodeID {
		f := newFleet(12)
		for index := range machineSize {
			f.hosts[index].Machine = "shared"
		}
		setDelay(f.hosts[:impairedCount], faultDelay)
		d := Diagnose(f.nodes, false)
		return d.ListHostsWithSameFault("host-0")
	}
	assert.Empty(t, listNeighbors(3, 1))
	assert.Equal(t, []protocol.NodeID{"host-1", "host-2"}, listNeighbors(3, 2))
	assert.Empty(t, listNeighbors(12, 2), "the only machine")
}

func TestStallThatFollowsTheRoomsExhaustsTheBudget(t *testing.T) {
	for hostCount, expectedCount := range map[int]int{9: 3, 60: minIndependentFaults + 1} {
		f, tracker, evictedCount := newFleet(hostCount), new(Tracker), 0
		for index := range f.hosts {
			f.stallHosts(f.hosts[index:][:1])
			tracker.Observe(f.nodes, 100*time.Millisecond)
			if reason := tracker.FindEvictionReason(&f.hosts[index], &Observer{HostTimeout: DefaultHostTimeout}); reason != "" {
				tracker.RecordEviction(&f.hosts[index], reason)
				evictedCount++
			}
		}
		assert.Equal(t, expectedCount, evictedCount)
		assert.Positive(t, tracker.GetCondition("host-0").RemainingHoldTime, "the quarantine outlasts the view that still lists the host")
	}
}

// A zone has just healed, so its hosts are quarantined, and plain load saturates one machine after another.
func TestStallsAtTheLimitOfDegradedHostsReturnThoseInsteadOfCascading(t *testing.T) {
	const hostCount, machineSize, zoneSize = 54, 6, 18
	f := trackedFleet{fleet: newFleet(hostCount)}
	for index := range f.hosts {
		f.hosts[index].Machine = fmt.Sprint("machine-", index/machineSize)
	}
	evictHost := func(index int, reason string) {
		f.RecordEviction(&f.hosts[index], reason)
		f.hosts[index].Incarnation++
		f.hosts[index].IsDegraded = true
	}
	f.runFor(time.Second)
	for range 2 { // The relapse lengthens the quarantine beyond the budget's memory.
		f.runFor(10 * time.Minute)
		for index := range zoneSize {
			evictHost(index, ReasonHeartbeatTimeout)
		}
	}
	f.runFor(budgetRefillInterval + time.Second)
	assert.Len(t, f.degraded, zoneSize)

	var evicted []protocol.NodeID
	for index := zoneSize; index < hostCount; index++ {
		f.stallHosts(f.hosts[index:][:1])
		f.runFor(100 * time.Millisecond)
		if reason := f.FindEvictionReason(&f.hosts[index], &Observer{HostTimeout: DefaultHostTimeout}); reason != "" {
			evictHost(index, reason)
			evicted = append(evicted, f.hosts[index].ID)
		}
	}
	assert.Len(t, evicted, machineSize)
	assert.Equal(t, evicted, f.degraded)
}

func TestLastCongestedHostOfAnOverloadIsEvictedOnlyIfItStaysStalled(t *testing.T) {
	f, observer := trackedFleet{fleet: newFleet(12)}, &Observer{HostTimeout: DefaultHostTimeout}
	setDelay(f.hosts, CongestionDelay)
	f.runFor(time.Second)
	f.stallHosts(f.hosts[:1])
	f.runFor(time.Second)
	assert.Empty(t, f.FindEvictionReason(&f.hosts[0], observer))
	f.runFor(overloadEndDelay)
	assert.Equal(t, ReasonStall, f.FindEvictionReason(&f.hosts[0], observer))
}

func TestStallContinuesAfterAHeartbeatWhileSeveralGatewaysWait(t *testing.T) {
	for _, stallDuration := range []time.Duration{0, TickInterval} {
		f := newFleet(24)
		f.hosts[0].stallDuration = stallDuration
		reportLag(f.gateways[:minWitnessMachines], f.hosts[:1])
		assert.Equal(t, stallDuration > 0, Diagnose(f.nodes, false).StalledNodes["host-0"])
	}
}
