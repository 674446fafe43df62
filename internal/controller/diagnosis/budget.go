package diagnosis

import (
	"slices"
	"time"
)

const (
	// budgetRefillInterval is the time in which a removalBudget regains one machine, and for which it remembers an eviction.
	budgetRefillInterval = minHoldTime
	// WidespreadEvictionInterval is the least time between two evictions while a fault affects many hosts.
	WidespreadEvictionInterval = 5 * time.Second
)

// removalBudget bounds the harm of wrong diagnoses. It is the only record of how many hosts have recently left service for a fault.
//
// Its invariant is that the weaker the reason for a removal, the sooner the budget refuses it. A slow host may use half
// of a token bucket, and a stalled host all of it. A host that has stopped needs no token, so a whole zone can leave at once.
//
// For example, one room saturates any machine that it runs on. Each eviction then causes the next, until the budget ends that.
// The zero value is full.
type removalBudget struct {
	// The bucket's unit is a host. machineSize is the mean number of hosts per machine.
	used, capacity, machineSize float64
	hostCount                   int
	// evictionTimes has the values of clock at the evictions of the last budgetRefillInterval.
	evictionTimes []time.Duration
	clock         time.Duration
	// recentStallEnd is budgetRefillInterval after the last eviction for a stall.
	recentStallEnd time.Duration
	// Until shortageEnd, too few hosts are in service, and of those that respond, only the ones on shortageMachine may leave.
	shortageEnd     time.Duration
	shortageMachine string
}

// refillBudget accounts for elapsed, in a cluster that now has hostCount hosts on machineCount machines.
func (b *removalBudget) refillBudget(elapsed time.Duration, hostCount, machineCount int) {
	b.hostCount = hostCount
	b.machineSize = float64(max(hostCount, 1)) / float64(max(machineCount, 1))
	b.capacity = b.machineSize * float64(getIndependentFaultLimit(machineCount))
	b.used = max(b.used-b.machineSize*float64(elapsed)/float64(budgetRefillInterval), 0)
	b.clock += elapsed
	b.evictionTimes = slices.DeleteFunc(b.evictionTimes, func(evictionTime time.Duration) bool { return b.clock-evictionTime >= budgetRefillInterval })
}

// chargeHost accounts for a host that leaves service. The bucket can be overdrawn by one machine, whose hosts leave together.
func (b *removalBudget) chargeHost() { b.used = min(b.used+1, b.capacity+b.machineSize) }

// refundHost accounts for a host that returns to service after its zone's outage. That removal was no wrong diagnosis, and
// the host can now take rooms. The zone's clients rejoin at that time, and may overload any machine that has taken over its rooms.
//
// The rejoins make many machines slow, and few of them stall. The refund therefore allows no degradation for budgetRefillInterval.
func (b *removalBudget) refundHost() {
	b.used = max(b.used-1, min(b.used, b.capacity/2+b.machineSize))
	b.evictionTimes = b.evictionTimes[min(len(b.evictionTimes), 1):]
}

// recordEviction accounts for the takeovers and handshakes of an eviction, whether or not its host was still in service.
func (b *removalBudget) recordEviction() { b.evictionTimes = append(b.evictionTimes, b.clock) }

// recordStall notes that the reason for the last eviction was a stall.
func (b *removalBudget) recordStall() { b.recentStallEnd = b.clock + budgetRefillInterval }

// hasSpareMachine reports whether another machine can leave service while degradedCount hosts are out of it.
func (b *removalBudget) hasSpareMachine(degradedCount int) bool {
	return degradedCount == 0 || float64(degradedCount)+b.machineSize <= float64(getDegradedLimit(b.hostCount))
}

// recordShortage notes an eviction on machine although none was spare. The remaining machines are then
// nearly full, so their stalls say more about the load than about them, and each takeover would cause the next.
func (b *removalBudget) recordShortage(machine string) {
	if !b.hasShortage() {
		b.shortageEnd = b.clock + budgetRefillInterval
		b.shortageMachine = machine
	}
}

func (b *removalBudget) hasShortage() bool { return b.clock < b.shortageEnd }

func (b *removalBudget) isOverdrawn() bool { return b.used > b.capacity }

// allowsDegradation leaves half of the bucket to evictions, because a host that is merely slow closes no socket.
func (b *removalBudget) allowsDegradation() bool { return b.used <= b.capacity/2 && !b.hasShortage() }

// allowsStallEviction exempts the first stall in budgetRefillInterval from the limits that a lost zone exhausts.
// The takeovers of that zone explain a stall only for WidespreadEvictionInterval.
func (b *removalBudget) allowsStallEviction(machine string) bool {
	if b.hasShortage() && machine != b.shortageMachine {
		return false
	}
	isFirstStall := b.clock >= b.recentStallEnd
	return !b.isOverdrawn() && b.allowsEvictionDuringOverload() || isFirstStall && b.allowsPacedEviction()
}

// allowsEvictionDuringOverload is false once a third of the hosts have just been evicted. Those evictions may be what stalls the next host.
func (b *removalBudget) allowsEvictionDuringOverload() bool {
	return len(b.evictionTimes) < max(2, getDegradedLimit(b.hostCount))
}

// allowsPacedEviction applies to a fault that no budget may tolerate, such as one that has outlasted WidespreadFaultTimeout.
func (b *removalBudget) allowsPacedEviction() bool {
	return len(b.evictionTimes) == 0 || b.clock-b.evictionTimes[len(b.evictionTimes)-1] >= WidespreadEvictionInterval
}
