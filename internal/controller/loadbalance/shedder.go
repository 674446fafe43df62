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
type Shedder struct {
	hosts map[protocol.Incarnation]*hostState
	// imbalanceStart is zero while no round is due.
	imbalanceStart, suspensionEnd env.Instant
	pendingOrderCount             int
}

type hostState struct {
	Host
	smoothedLoads [len(idleLoads)]float64
	// hasShed says that the host has shed CPU or memory load.
	hasShed bool
}

// SuspendUntil prevents orders until end.
func (s *Shedder) SuspendUntil(end env.Instant) { s.suspensionEnd = max(s.suspensionEnd, end) }

// FinishOrder must be called when each order has succeeded or failed.
func (s *Shedder) FinishOrder(now env.Instant) {
	s.pendingOrderCount--
	s.SuspendUntil(now.Add(SettleDelay))
}

// PlanOrders takes a sample of the load of hosts, about twice per second, and returns the orders that are due.
func (s *Shedder) PlanOrders(hosts []Host, now env.Instant) (orders []Order) {
	serving := s.sampleLoads(hosts)
	if s.pendingOrderCount == 0 && now >= s.suspensionEnd {
		for _, isCanary := range []bool{false, true} {
			orders = append(orders, planRound(slicesx.Filter(serving, func(host *hostState) bool { return host.IsCanary == isCanary }))...)
		}
	}
	if len(orders) == 0 {
		s.imbalanceStart = 0
		return nil
	}
	if s.imbalanceStart == 0 {
		s.imbalanceStart = now
	}
	if now.Sub(s.imbalanceStart) < ImbalanceTimeout {
		return nil
	}
	s.pendingOrderCount = len(orders)
	for _, order := range orders {
		if order.Resource != protocol.ResourceRooms {
			s.hosts[order.Source].hasShed = true
		}
	}
	return orders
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
		isOutlier := host.IsCongested && load > mean || host.IsReturning && load+1 <= mean*host.WorkShare
		balances = append(balances, &balance{Host: host.Host, load: load, isOutlier: isOutlier, mayReceive: true})
	}
	return planTransfers(protocol.ResourceRooms, balances, mean)
}
