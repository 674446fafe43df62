package reactor

import (
	"runtime"
	"sync"
)

var coreCount = runtime.GOMAXPROCS(0)

// A loop and its helper keep their Go processors while they wait, so they get two beyond those for the cores.
// The kernel can then also run the loop at once if every core has a job.
const spareProcessorCount = 2

// runningLoops counts the process's loops, including helpers.
var runningLoops struct {
	mutex sync.Mutex
	count int
}

// addRunningLoop keeps the number of Go processors above that of the loops. A loop without a processor
// would wait up to 20 ms, until the runtime takes one from a loop that is blocked in the poller.
func addRunningLoop() {
	runningLoops.mutex.Lock()
	defer runningLoops.mutex.Unlock()
	runningLoops.count++
	if requiredCount := max(coreCount+spareProcessorCount, runningLoops.count+1); requiredCount > runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(requiredCount)
	}
}

func removeRunningLoop() {
	runningLoops.mutex.Lock()
	defer runningLoops.mutex.Unlock()
	runningLoops.count--
}
