package app

import "time"

// CPUSampler is a [Room] that can measure the process in which its turns run.
type CPUSampler interface {
	// SampleCPU may overlap a turn. Calls for the rooms of one application must not overlap each other.
	SampleCPU() CPUSample
	// IsTurnBlocked reports whether the running turn, which began at least turnAge ago, was recently seen to
	// need no CPU. It does not block: a call requests the observation that later calls return.
	IsTurnBlocked(turnAge time.Duration) bool
}

// CPUSample describes a process at one moment. The zero value says that nothing in it needs a CPU.
type CPUSample struct {
	// CPUTime is the total that the process has used.
	CPUTime time.Duration
	// RunnableCount counts the goroutines or threads that compute, or would if the machine let them. It excludes the caller.
	RunnableCount int
	// IsOwnProcess says that CPUTime includes the caller's.
	IsOwnProcess bool
}
