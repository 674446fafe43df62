package loadbalance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

type testShedder struct {
	Shedder
	now env.Instant
}

// waitForOrders returns the first orders within a minute.
func (s *testShedder) waitForOrders(hosts []Host) (orders []Order) {
	for end := s.now.Add(time.Minute); s.now < end && len(orders) == 0; {
		s.now = s.now.Add(time.Second / 2)
		orders = s.PlanOrders(hosts, s.now)
	}
	return orders
}

// newHosts returns idle hosts, of which the first has no rooms.
func newHosts(count int) []Host {
	hosts := make([]Host, count)
	for index := range hosts {
		hosts[index] = Host{Incarnation: protocol.Incarnation(index), IsServing: true, WorkShare: 1}
		hosts[index].Report.RoomCount = uint64(min(index, 1) * 1000 * count / (count - 1))
	}
	return hosts
}

func TestReturningHostGetsItsShareOfRoomsInAFleetOfAnySize(t *testing.T) {
	for _, hostCount := range []int{2, 3, 300} {
		hosts := newHosts(hostCount)
		assert.Empty(t, new(testShedder).waitForOrders(hosts))
		for _, share := range []float64{0.25, 1} {
			hosts[0].IsReturning, hosts[0].WorkShare = true, share
			var roomCount uint64
			for _, order := range new(testShedder).waitForOrders(hosts) {
				require.Len(t, order.Shares, 1)
				assert.Zero(t, order.Shares[0].Target)
				roomCount += hosts[order.Source].Report.RoomCount * uint64(order.Shares[0].Permille) / 1000
			}
			assert.InEpsilon(t, 1000*share, roomCount, 0.15, "%d hosts", hostCount)
		}
	}
}

func TestRoundWaitsForThePreviousOneAndForASuspension(t *testing.T) {
	var s testShedder
	hosts := newHosts(2)
	hosts[1].Report.CPUPermille = 800
	require.Len(t, s.waitForOrders(hosts), 1)
	assert.Empty(t, s.waitForOrders(hosts))
	s.FinishOrder(s.now)
	s.SuspendUntil(s.now.Add(time.Minute))
	assert.Empty(t, s.waitForOrders(hosts))
	assert.Len(t, s.waitForOrders(hosts), 1)
}

// The suspension outlasts the return of the hosts, as it does after a zone's outage.
func TestHealedZoneIsFilledInSmallRoundsFromTheFullestHosts(t *testing.T) {
	const hostCount, zoneHostCount, meanRoomCount = 300, 100, 1500
	hosts := make([]Host, hostCount)
	for index := range hosts {
		hosts[index] = Host{Incarnation: protocol.Incarnation(index), IsServing: true, WorkShare: 1, IsReturning: index < zoneHostCount}
		hosts[index].FollowsZoneOutage = hosts[index].IsReturning
		if index >= zoneHostCount {
			hosts[index].Report.RoomCount = uint64(meanRoomCount*3/2 + 2*(index-200))
		}
	}
	var s testShedder
	s.SuspendUntil(s.now.Add(90 * time.Second))
	require.Empty(t, s.waitForOrders(hosts))
	for index := range hosts {
		hosts[index].IsReturning = false
	}
	orders := s.waitForOrders(hosts)
	require.NotEmpty(t, orders)
	assert.EqualValues(t, hostCount-1, orders[0].Source)
	startTime := s.now
	for ; len(orders) > 0; orders = s.waitForOrders(hosts) {
		var roundRoomCount uint64
		for _, order := range orders {
			initialCount := hosts[order.Source].Report.RoomCount
			for _, share := range order.Shares {
				roomCount := initialCount * uint64(share.Permille) / 1000
				hosts[order.Source].Report.RoomCount -= roomCount
				hosts[share.Target].Report.RoomCount += roomCount
				roundRoomCount += roomCount
			}
			s.FinishOrder(s.now)
		}
		require.LessOrEqual(t, roundRoomCount, uint64(maxRoundRoomCount))
		require.Less(t, s.now.Sub(startTime), 2*time.Minute)
	}
	for _, host := range hosts[:zoneHostCount] {
		assert.InEpsilon(t, meanRoomCount, host.Report.RoomCount, 0.11)
	}
}
