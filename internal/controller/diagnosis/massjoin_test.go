package diagnosis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newJoiningFleet returns a fleet whose gateways have each just gone from 20,000 sockets to the given count.
func newJoiningFleet(socketCounts ...uint64) (fleet, *Tracker) {
	f, tracker := newFleet(len(socketCounts)), new(Tracker)
	for index := range f.gateways {
		f.gateways[index].Incarnation, f.gateways[index].SocketCount = protocol.Incarnation(index+1), 20_000
	}
	tracker.Observe(f.nodes, joinSampleInterval)
	for index, count := range socketCounts {
		f.gateways[index].SocketCount = count
	}
	tracker.Observe(f.nodes, joinSampleInterval)
	return f, tracker
}

func TestMassJoinCountsOnlyGainsAndEnds(t *testing.T) {
	_, tracker := newJoiningFleet(20_100, 20_100, 20_100)
	assert.False(t, tracker.HasMassJoin())

	f, tracker := newJoiningFleet(20_400, 20_400, 0)
	assert.True(t, tracker.HasMassJoin())
	tracker.Observe(f.nodes, massJoinHoldTime)
	assert.False(t, tracker.HasMassJoin())
}

func TestMassJoinDelaysTheEvictionOfARunningHost(t *testing.T) {
	for name, test := range map[string]struct {
		isLagging, isStopped     bool
		workDelay, expectedDelay time.Duration
	}{
		"events wait": {expectedDelay: minAwaitedDuration - TickInterval},
		"links lag":   {isLagging: true, expectedDelay: minLagDuration - TickInterval},
		"turns wait":  {workDelay: maxHandoverDelay},
		"stopped":     {isLagging: true, isStopped: true},
	} {
		f, tracker := newJoiningFleet(21_000, 21_000, 21_000, 21_000)
		host := &f.hosts[0]
		host.HasRooms, host.IsDegraded, host.WorkDelay = true, true, test.workDelay
		setDelay(f.hosts[:1], maxHandoverDelay)
		f.gateways[0].Awaited = []protocol.NodeID{host.ID}
		if test.isLagging {
			f.stallHosts(f.hosts[:1])
		}
		if test.isStopped {
			f.gateways[0].Unreachable, f.gateways[1].Unreachable = []protocol.NodeID{host.ID}, []protocol.NodeID{host.ID}
		}
		assert.Equal(t, test.expectedDelay, measureTimeToEviction(tracker, f.nodes, host), name)
	}
}
