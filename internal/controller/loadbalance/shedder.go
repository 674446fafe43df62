// Package loadbalance decides which hosts shed how much load to which others.
package loadbalance

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// loadSmoothing is the weight of a new sample.
	loadSmoothing = 0.25
	// ImbalanceTimeout is how long an imbalance must last before rooms move.
	ImbalanceTimeout = 2500 * time.Millisecond
	// SettleDelay lets the smoothed loads reflect earlier moves.
	SettleDelay = 6 * time.Second
	// maxTargetLoad is the use of either resource above which a host receives nothing.
	maxTargetLoad = 900
	// maxRoundRoomCount bounds the rooms of a round that balances room counts, unless one host sheds more.
	// The rest follows in further rounds, partialRoundDelay apart, which is about the rate of a deploy.
	maxRoundRoomCount = 2000
	// partialRoundDelay lets the hosts report their room counts.
	partialRoundDelay = 500 * time.Millisecond
)

// idleLoads has, by resource, the permille below which no host is worth relieving.
var idleLoads = [...]float64{protocol.ResourceCPU: 100, protocol.ResourceMemory: 250}

// Host is a member of the view, with its latest report.
type Host struct {
	Incarnation protocol.Incarnation
	Report      protocol.HostReport
	// IsServing says that the host may shed and receive rooms.
	IsServing   bool
	IsCongested bool
	// IsCanary says that the host exchanges rooms only with other canary hosts.
	IsCanary bool
	// IsReturning says that the host lost its rooms to a fault, and gets rooms even in an idle cluster.
	IsReturning bool
	// FollowsZoneOutage says that the fault was that of the host's whole zone, so its machine is not suspected.
	FollowsZoneOutage bool
	// WorkShare is the share of the mean load up to which the host receives rooms, at most 1.
	WorkShare float64
	// IsDistantFrom, unless it is nil, reports whether few of the host's rooms may move to target.
	IsDistantFrom func(target protocol.Incarnation) bool
}

// Order is an order for the host Source.
type Order struct {
	Source protocol.Incarnation
	protocol.Order
}

// Shedder runs one round of moves when an imbalance has lasted, and then waits
// for its effect. The zero value is ready to use.
//
// Suppose that a zone returns whose 100 hosts lack 150,000 rooms. In one round, those moves would
// be as much load as the takeover was. The fullest hosts shed first instead, two or three at a time.
type Shedder struct {
	hosts map[protocol.Incarnation]*hostState
	// imbalanceStart is zero while no round is due.
	imbalanceStart, suspensionEnd env.Instant
	pendingOrderCount             int
	// isRoundPartial says that the last round has omitted orders for maxRoundRoomCount.
	isRoundPartial bool
}

type hostState struct {
	Host
	smoothedLoads [len(idleLoads)]float64
	// hasShed says that the host has shed CPU or memory load.
	hasShed bool
	// needsRooms is set while the host is returning. After a zone's outage it stays set until a round leaves
	// nothing to move to the host, because the suspension and the partial rounds outlast the return.
	needsRooms bool
}

// SuspendUntil prevents orders until end.
func (s *Shedder) SuspendUntil(end env.Instant) { s.suspensionEnd = max(s.suspensionEnd, end) }

// FinishOrder must be called when each order has succeeded or failed.
func (s *Shedder) FinishOrder(now env.Instant) {
	s.pendingOrderCount--
	if s.isRoundPartial {
		s.SuspendUntil(now.Add(partialRoundDelay))
	} else {
		s.SuspendUntil(now.Add(SettleDelay))
	}
}

// PlanOrders takes a sample of the load of hosts, about twice per second, and returns the orders that are due.
func (s *Shedder) PlanOrders(hosts []Host, now env.Instant) (orders []Order) {
	serving := s.sampleLoads(hosts)
	if s.pendingOrderCount > 0 || now < s.suspensionEnd {
		s.imbalanceStart = 0
		return nil
	}
	for _, isCanary := range []bool{false, true} {
		orders = append(orders, planRound(slicesx.Filter(serving, func(host *hostState) bool { return host.IsCanary == isCanary }))...)
	}
	movesRooms := slices.ContainsFunc(orders, func(order Order) bool { return order.Resource == protocol.ResourceRooms })
	if !movesRooms {
		s.finishFilling()
	}
	if len(orders) == 0 {
		s.imbalanceStart = 0
		return nil
	}
	if s.imbalanceStart == 0 {
		s.imbalanceStart = now
	}
	if now.Sub(s.imbalanceStart) < ImbalanceTimeout && !s.isRoundPartial {
		return nil
	}
	plannedCount := len(orders)
	orders = s.limitRoomCount(orders)
	if s.isRoundPartial = len(orders) < plannedCount; !s.isRoundPartial {
		s.finishFilling()
	}
	s.pendingOrderCount = len(orders)
	for _, order := range orders {
		if order.Resource != protocol.ResourceRooms {
			s.hosts[order.Source].hasShed = true
		}
	}
	return orders
}

// limitRoomCount omits the orders for ResourceRooms that would exceed maxRoundRoomCount, except for the first.
func (s *Shedder) limitRoomCount(orders []Order) (allowed []Order) {
	var roomCount uint64
	for _, order := range orders {
		if order.Resource == protocol.ResourceRooms {
			isFirst := roomCount == 0
			for _, share := range order.Shares {
				roomCount += s.hosts[order.Source].Report.RoomCount * uint64(share.Permille) / 1000
			}
			if roomCount > maxRoundRoomCount && !isFirst {
				continue
			}
		}
		allowed = append(allowed, order)
	}
	return allowed
}

// finishFilling leaves needsRooms to the hosts that are still returning.
func (s *Shedder) finishFilling() {
	s.isRoundPartial = false
	for _, host := range s.hosts {
		host.needsRooms = host.IsReturning
	}
}

// sampleLoads returns the serving hosts.
func (s *Shedder) sampleLoads(hosts []Host) (serving []*hostState) {
	previous := s.hosts
	s.hosts = make(map[protocol.Incarnation]*hostState, len(hosts))
	for _, host := range hosts {
		state := previous[host.Incarnation]
		if state == nil {
			state = new(hostState)
		}
		state.Host, s.hosts[host.Incarnation] = host, state
		state.needsRooms = host.IsReturning || state.needsRooms && host.FollowsZoneOutage
		for resource, sample := range [...]uint32{protocol.ResourceCPU: host.Report.CPUPermille, protocol.ResourceMemory: host.Report.MemoryPermille} {
			state.smoothedLoads[resource] += loadSmoothing * (float64(sample) - state.smoothedLoads[resource])
		}
		if host.IsServing {
			serving = append(serving, state)
		}
	}
	return serving
}

// planRound returns the orders for the first resource that needs any.
func planRound(hosts []*hostState) []Order {
	if orders := planRoomTransfers(hosts); len(orders) > 0 {
		return orders
	}
	var means [len(idleLoads)]float64
	for _, host := range hosts {
		for resource, load := range host.smoothedLoads {
			means[resource] += load / float64(len(hosts))
		}
	}
	for _, resource := range []protocol.Resource{protocol.ResourceMemory, protocol.ResourceCPU} {
		var balances []*balance
		var isBusy bool
		mean := means[resource]
		for _, host := range hosts {
			load := host.smoothedLoads[resource]
			isOutlier := load > max(triggerBand.high*mean, idleLoads[resource]) || load < triggerBand.low*mean*host.WorkShare
			balances = append(balances, &balance{Host: host.Host, load: load, isOutlier: isOutlier, mayReceive: host.mayReceive(means)})
			isBusy = isBusy || load > idleLoads[resource]
		}
		if !isBusy {
			continue
		}
		if orders := planTransfers(resource, balances, mean); len(orders) > 0 {
			return orders
		}
	}
	return nil
}

// mayReceive excludes a host that is still busy after it has shed. It has a room
// that is too large to move, and would only shed again whatever it received.
func (h *hostState) mayReceive(means [len(idleLoads)]float64) bool {
	for resource, load := range h.smoothedLoads {
		if h.hasShed && load > max(idleLoads[resource], targetBand.high*means[resource]) {
			return false
		}
	}
	return slices.Max(h.smoothedLoads[:]) < maxTargetLoad
}

// planRoomTransfers fills returning hosts, and relieves congested hosts that have too many rooms.
// Rooms whose clients cannot join are idle, so their CPU time does not show their demand.
func planRoomTransfers(hosts []*hostState) []Order {
	var mean float64
	for _, host := range hosts {
		mean += float64(host.Report.RoomCount) / float64(len(hosts))
	}
	var balances []*balance
	for _, host := range hosts {
		load := float64(host.Report.RoomCount)
		isOutlier := host.IsCongested && load > mean || host.needsRooms && load+1 <= mean*host.WorkShare
		balances = append(balances, &balance{Host: host.Host, load: load, isOutlier: isOutlier, mayReceive: true})
	}
	return planTransfers(protocol.ResourceRooms, balances, mean)
}
