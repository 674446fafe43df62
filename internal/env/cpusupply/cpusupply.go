// Package cpusupply measures whether a process could get more CPU time than it does.
//
// Late timers cannot tell. A hypervisor that withholds CPU time makes them late while half of the CPUs are idle,
// and saving CPU time at the cost of latency then gains nothing.
package cpusupply

import "time"

// Scarcity rises from 0 to 1 between these busy shares of the CPUs. Latency grows steeply from about the second.
const minBusyShare, maxBusyShare = 0.65, 0.85

// Counters has totals since an arbitrary time. What the operating system does not report is zero.
type Counters struct {
	Time time.Time
	// CPUCount is the number of CPUs on which the process may run. IdleTime and StealTime are their sums.
	CPUCount            int
	IdleTime, StealTime time.Duration
	// QuotaPeriodCount counts the periods of the cgroup's CPU quota, and ThrottledCount those that exhausted it.
	QuotaPeriodCount, ThrottledCount int64
}

// ComputeScarcity returns 0 if CPU time was left between previous and current, and 1 if the CPUs or the quota were
// exhausted. Steal time counts as neither busy nor idle. Busy time is not read, because the kernel samples it at
// its ticks, which can be in phase with a loop's period.
func ComputeScarcity(previous, current Counters) float64 {
	var scarcity float64
	elapsed := current.Time.Sub(previous.Time)
	supplied := time.Duration(current.CPUCount)*elapsed - (current.StealTime - previous.StealTime)
	if supplied > 0 && current.CPUCount == previous.CPUCount {
		busyShare := 1 - float64(current.IdleTime-previous.IdleTime)/float64(supplied)
		scarcity = (busyShare - minBusyShare) / (maxBusyShare - minBusyShare)
	}
	if periodCount := current.QuotaPeriodCount - previous.QuotaPeriodCount; periodCount > 0 {
		scarcity = max(scarcity, float64(current.ThrottledCount-previous.ThrottledCount)/float64(periodCount))
	}
	return min(max(scarcity, 0), 1)
}
