package loadbalance

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// transferMargin is how far one transfer may take a host past the mean. It lets
// a few hosts fill a new one, in a fleet where none is much above the mean.
const transferMargin = 0.05

// band is a range of loads, relative to the mean.
type band struct{ low, high float64 }

// Shedding brings a host that is outside triggerBand into targetBand. The gap absorbs
// measurement noise. It applies to each host, because a large fleet always has an outlier.
var (
	triggerBand = band{0.7, 1.2}
	targetBand  = band{0.9, 1.1}
)

// balance is a host's load in one resource, as it will be after the planned transfers.
type balance struct {
	Host
	load                 float64
	isOutlier            bool // it was outside triggerBand
	mayReceive, isTarget bool
}

// planTransfers moves load from the busiest hosts to the least busy ones until the outliers are within targetBand.
func planTransfers(resource protocol.Resource, balances []*balance, mean float64) (orders []Order) {
	slices.SortStableFunc(balances, func(a, b *balance) int { return cmp.Compare(b.load, a.load) })
	for _, source := range balances {
		// A target does not pass load on, and moving a host's only room only moves the problem.
		if source.isTarget || source.Report.RoomCount < 2 {
			continue
		}
		order, initialLoad := protocol.Order{Kind: protocol.OrderShed, Resource: resource}, source.load
		for _, target := range slices.Backward(balances) {
			targetMean := mean * target.WorkShare
			isNeeded := source.isOutlier && source.load > targetBand.high*mean || target.isOutlier && target.load < targetBand.low*targetMean
			amount := min(source.load-(1-transferMargin)*mean, (1+transferMargin)*targetMean-target.load, (source.load-target.load)/2)
			if !isNeeded || amount < transferMargin*mean/2 || !target.mayReceive {
				continue
			}
			if source.IsDistantFrom != nil && source.IsDistantFrom(target.Incarnation) {
				continue
			}
			source.load, target.load = source.load-amount, target.load+amount
			source.mayReceive, target.isTarget = false, true
			order.Shares = append(order.Shares, protocol.ShedShare{Target: target.Incarnation, Permille: uint32(1000 * amount / initialLoad)})
		}
		if len(order.Shares) > 0 {
			orders = append(orders, Order{source.Incarnation, order})
		}
	}
	return orders
}
