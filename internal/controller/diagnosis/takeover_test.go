package diagnosis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// measureTimeToEviction observes nodes until host must be evicted, for at most a minute.
func measureTimeToEviction(tracker *Tracker, nodes []Node, host *Node) (duration time.Duration) {
	for ; duration < time.Minute; duration += TickInterval {
		tracker.Observe(nodes, TickInterval)
		if tracker.FindEvictionReason(host, &Observer{HostTimeout: DefaultHostTimeout}) != "" {
			break
		}
		host.RecordStall(tracker.Latest.StalledNodes[host.ID])
	}
	return duration
}

func TestOnlyALargeTakeoverExplainsTheStallOfASurvivor(t *testing.T) {
	for name, test := range map[string]struct {
		lostRoomCount          uint64
		wasDraining, isStopped bool
		expectedDelay          time.Duration
	}{
		"most rooms":       {lostRoomCount: 37_000, expectedDelay: takeoverLoadTime},
		"few rooms":        {lostRoomCount: 100},
		"drained host":     {lostRoomCount: 37_000, wasDraining: true},
		"stopped survivor": {lostRoomCount: 37_000, isStopped: true},
	} {
		f, tracker := newFleet(3), new(Tracker)
		for index := range f.hosts {
			f.hosts[index].Incarnation, f.hosts[index].RoomCount, f.hosts[index].HasRooms = protocol.Incarnation(index+1), 1000, true
		}
		f.hosts[0].RoomCount, f.hosts[0].IsDraining = test.lostRoomCount, test.wasDraining
		tracker.Observe(f.nodes, TickInterval)
		f.stallHosts(f.hosts[1:2])
		if test.isStopped {
			for index := range f.gateways {
				f.gateways[index].Unreachable = []protocol.NodeID{"host-1"}
			}
		}
		assert.Equal(t, test.expectedDelay, measureTimeToEviction(tracker, f.nodes[1:], &f.hosts[1]), name)
	}
}

func TestHostWithALongQueueIsEvictedOnlyWithAHealthyWitness(t *testing.T) {
	f, tracker := newFleet(6), new(Tracker)
	host := &f.hosts[0]
	host.HasRooms, host.IsDegraded, host.WorkDelay = true, true, maxHandoverDelay
	assert.Equal(t, time.Minute, measureTimeToEviction(tracker, f.nodes, host))

	f.gateways[0].Awaited = []protocol.NodeID{host.ID}
	f.gateways[0].HeartbeatAge = lateHeartbeatAge
	assert.Equal(t, time.Minute, measureTimeToEviction(tracker, f.nodes, host))

	f.gateways[0].HeartbeatAge = 0
	assert.Zero(t, measureTimeToEviction(tracker, f.nodes, host))
}

func TestSlowRoomAloneEvictsNoHost(t *testing.T) {
	f := newFleet(6)
	f.hosts[0].HasRooms = true
	for index := range f.gateways {
		f.gateways[index].Awaited = []protocol.NodeID{"host-0"}
	}
	assert.Equal(t, time.Minute, measureTimeToEviction(new(Tracker), f.nodes, &f.hosts[0]))
}

func TestSilentStoresDoNotDisplaceASlowOne(t *testing.T) {
	f := trackedFleet{fleet: newFleet(6)}
	setOutput(f.hosts, 0)
	setDelay(f.stores[:1], faultDelay)
	f.trackStores(2 * time.Second)
	f.stores[4].IsUnresponsive, f.stores[5].IsUnresponsive = true, true
	reportLag(f.hosts, f.stores[4:])
	f.trackStores(time.Second)
	assert.Equal(t, []protocol.NodeID{"store-0", "store-4", "store-5"}, f.ListFaultyStores())
}
