package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// loadSmoothing is the weight of a new sample, taken every planInterval.
	loadSmoothing = 0.25
	// imbalanceTimeout is how long an imbalance must last before rooms move.
	imbalanceTimeout = 3 * time.Second
	// settleDelay lets the smoothed loads reflect earlier moves.
	settleDelay = 6 * time.Second
	// reversalDelay is how long a host that has shed load receives none.
	reversalDelay = time.Minute
	// transferMargin is how far one transfer may take a host past the mean. It lets
	// a few hosts fill a new one, in a fleet where none is much above the mean.
	transferMargin = 0.05
	// maxReceiverLoad is the use of either resource above which a host receives nothing.
	maxReceiverLoad = 900
)

// band is a range of loads, relative to the mean.
type band struct{ low, high float64 }

// Shedding brings a host that is outside triggerBand into targetBand. The gap absorbs
// measurement noise. It applies to each host, because a large fleet always has an outlier.
var (
	triggerBand = band{0.7, 1.2}
	targetBand  = band{0.9, 1.1}
)

// idleLoads has, by resource, the permille below which no host is worth relieving.
var idleLoads = [...]float64{protocol.ResourceCPU: 100, protocol.ResourceMemory: 250}

// hostLoad is the shedder's state for one host.
type hostLoad struct {
	smoothed     [len(idleLoads)]float64
	receivesFrom env.Instant
}

type shedder struct {
	imbalancedFor     time.Duration
	pendingOrderCount int
	settledAt         env.Instant
}

func (s *shedder) suspendUntil(end env.Instant) { s.settledAt = max(s.settledAt, end) }

// balance is a host's load in one resource, as it will be after its shares have moved.
type balance struct {
	peer              *peer
	initialLoad, load float64
	isOutlier         bool // it was outside triggerBand
	mayReceive        bool
	shares            []protocol.ShedShare
}

// shedLoad runs one round of moves when an imbalance has lasted, and then waits for its effect.
func (c *Controller) shedLoad() {
	s, now := &c.term.shedder, c.loop.Now()
	for _, p := range c.peers.members[protocol.RoleHost] {
		// A throttled host has more demand than its CPU time shows.
		demand := float64(p.host.CPUPermille) * (1 + float64(c.overload.throttles.FindHost(p.Incarnation))/1000)
		for resource, sample := range [...]float64{protocol.ResourceCPU: demand, protocol.ResourceMemory: float64(p.host.MemoryPermille)} {
			p.load.smoothed[resource] += loadSmoothing * (sample - p.load.smoothed[resource])
		}
		if p.hasState(protocol.MemberDraining) && p.host.RoomCount > 0 {
			s.suspendUntil(now.Add(settleDelay)) // a deploy needs its empty hosts
		}
	}
	if c.term.incident.isActive() {
		s.suspendUntil(now.Add(incidentSettleDelay))
	}
	if c.config.DisableLoadShedding || s.pendingOrderCount > 0 || now < s.settledAt {
		s.imbalancedFor = 0
		return
	}
	resource, donors := planShedding(filterFunc(c.peers.members[protocol.RoleHost], (*peer).isServing), now)
	if s.imbalancedFor += planInterval; len(donors) == 0 {
		s.imbalancedFor = 0
	}
	if s.imbalancedFor < imbalanceTimeout {
		return
	}
	for _, donor := range donors {
		s.pendingOrderCount++
		donor.peer.load.receivesFrom = now.Add(reversalDelay)
		c.metrics.shedOrders.Inc()
		c.sendOrder(donor.peer, protocol.Order{Kind: protocol.OrderShed, Resource: resource, Shares: donor.shares}, func(_ []byte, err error) {
			s.pendingOrderCount--
			s.suspendUntil(c.loop.Now().Add(settleDelay))
			if err != nil {
				c.config.Logger.Warn("load shedding failed", "error", err)
			}
		})
	}
}

// planShedding returns the hosts that should shed, for the first resource that has any.
func planShedding(hosts []*peer, now env.Instant) (protocol.Resource, []*balance) {
	if donors := planRoomShedding(hosts); len(donors) > 0 {
		return protocol.ResourceRooms, donors
	}
	var means [len(idleLoads)]float64
	for _, p := range hosts {
		for resource, load := range p.load.smoothed {
			means[resource] += load / float64(len(hosts))
		}
	}
	// A host that is still busy after it has shed has a room that is too large to
	// move. It would only shed again whatever it received.
	mayReceive := func(p *peer) bool {
		for resource, load := range p.load.smoothed {
			if p.load.receivesFrom != 0 && load > max(idleLoads[resource], targetBand.high*means[resource]) {
				return false
			}
		}
		return now >= p.load.receivesFrom && slices.Max(p.load.smoothed[:]) < maxReceiverLoad
	}
	for _, resource := range []protocol.Resource{protocol.ResourceMemory, protocol.ResourceCPU} {
		var balances []*balance
		var isBusy bool
		for _, p := range hosts {
			load := p.load.smoothed[resource]
			isOutlier := load > max(triggerBand.high*means[resource], idleLoads[resource]) || load < triggerBand.low*means[resource]
			balances = append(balances, &balance{peer: p, initialLoad: load, load: load, isOutlier: isOutlier, mayReceive: mayReceive(p)})
			isBusy = isBusy || load > idleLoads[resource]
		}
		if !isBusy {
			continue
		}
		if donors := planTransfers(balances, means[resource]); len(donors) > 0 {
			return resource, donors
		}
	}
	return 0, nil
}

// planRoomShedding relieves the throttled hosts that have too many rooms. Rooms whose
// clients cannot join are idle, so their CPU time does not show their demand.
func planRoomShedding(hosts []*peer) []*balance {
	var mean float64
	for _, p := range hosts {
		mean += float64(p.host.RoomCount) / float64(len(hosts))
	}
	var balances []*balance
	for _, p := range hosts {
		load := float64(p.host.RoomCount)
		isOutlier := p.admissionShare < overloadedShare && load > mean
		balances = append(balances, &balance{peer: p, initialLoad: load, load: load, isOutlier: isOutlier, mayReceive: true})
	}
	return planTransfers(balances, mean)
}

// planTransfers moves load from the busiest hosts to the least busy ones until
// the outliers are within targetBand, and returns the hosts that have shares to move.
func planTransfers(balances []*balance, mean float64) []*balance {
	slices.SortStableFunc(balances, func(a, b *balance) int { return cmp.Compare(b.load, a.load) })
	for _, donor := range balances {
		// A receiver does not pass load on, and moving a host's only room only moves the problem.
		if donor.load > donor.initialLoad || donor.peer.host.RoomCount < 2 {
			continue
		}
		for _, receiver := range slices.Backward(balances) {
			isNeeded := donor.isOutlier && donor.load > targetBand.high*mean || receiver.isOutlier && receiver.load < targetBand.low*mean
			amount := min(donor.load-(1-transferMargin)*mean, (1+transferMargin)*mean-receiver.load, (donor.load-receiver.load)/2)
			if !isNeeded || amount < transferMargin*mean/2 || !receiver.mayReceive || len(receiver.shares) > 0 {
				continue
			}
			donor.load, receiver.load = donor.load-amount, receiver.load+amount
			permille := uint32(1000 * amount / donor.initialLoad)
			donor.shares = append(donor.shares, protocol.ShedShare{Target: receiver.peer.Incarnation, Permille: permille})
		}
	}
	return filterFunc(balances, func(b *balance) bool { return len(b.shares) > 0 })
}
