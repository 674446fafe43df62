package diagnosis

import "time"

// budgetRefillInterval is the time in which a removalBudget regains one machine.
const budgetRefillInterval = minHoldTime

// removalBudget is a token bucket that bounds the harm of wrong diagnoses. Every host that leaves service for a
// fault uses it, and while it is empty, only hosts that have stopped responding may follow at once.
//
// For example, one room saturates any machine that it runs on. Each eviction then causes the next, until the budget ends that.
// The zero value is full.
type removalBudget struct {
	// The bucket's unit is a host. machineSize is the mean number of hosts per machine.
	used, capacity, machineSize float64
}

// refillBudget accounts for elapsed, in a cluster that now has hostCount hosts on machineCount machines.
func (b *removalBudget) refillBudget(elapsed time.Duration, hostCount, machineCount int) {
	b.machineSize = float64(max(hostCount, 1)) / float64(max(machineCount, 1))
	b.capacity = b.machineSize * float64(getIndependentFaultLimit(machineCount))
	b.used = max(b.used-b.machineSize*float64(elapsed)/float64(budgetRefillInterval), 0)
}

// chargeHost accounts for one host. The bucket can be overdrawn by one machine, whose hosts leave together.
func (b *removalBudget) chargeHost() { b.used = min(b.used+1, b.capacity+b.machineSize) }

func (b *removalBudget) allowsEviction() bool { return b.used <= b.capacity }

// allowsDegradation leaves half of the budget to evictions, because a host that is merely slow closes no socket.
func (b *removalBudget) allowsDegradation() bool { return b.used <= b.capacity/2 }
