package cpusupply

import "time"

const (
	// A shortage rises from 0 to 1 between these shares of steal time in the time for which the CPUs were not idle.
	// That share does not fall when the machine saves work, so saving does not end the shortage.
	minStolenShare, maxStolenShare = 0.28, 0.56
	// It also needs these shares of time in which the CPUs were not idle. Below them, the machine has a reserve.
	minDemandShare, maxDemandShare = 0.35, 0.55
)

// ComputeShortage returns 0 if a hypervisor withheld little CPU time between previous and current, or if that left enough
// idle time. It returns 1 if the machine's work took about twice as long as it would have, on CPUs that were mostly in demand.
func ComputeShortage(previous, current Counters) float64 {
	total := time.Duration(current.CPUCount) * current.Time.Sub(previous.Time)
	demand := total - (current.IdleTime - previous.IdleTime)
	if demand <= 0 || total <= 0 || current.CPUCount != previous.CPUCount {
		return 0
	}
	stolenShare, demandShare := float64(current.StealTime-previous.StealTime)/float64(demand), float64(demand)/float64(total)
	shortage := min(
		(stolenShare-minStolenShare)/(maxStolenShare-minStolenShare),
		(demandShare-minDemandShare)/(maxDemandShare-minDemandShare),
	)
	return min(max(shortage, 0), 1)
}
