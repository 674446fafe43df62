package evidence

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/app"
)

// runnableStates are those of a thread that runs or is runnable, is stopped by a signal or a debugger, or waits for a page.
const runnableStates = "RTtD"

// sampleThreads measures the process pid. It returns the zero sample if that has ended.
func sampleThreads(pid int) (sample app.CPUSample) {
	var cpuTime unix.Timespec
	clock := ^int32(pid)<<3 | 2 // as in clock_getcpuclockid(3)
	if unix.ClockGettime(clock, &cpuTime) != nil {
		return sample
	}
	sample.CPUTime = time.Duration(cpuTime.Nano())
	directory := fmt.Sprintf("/proc/%d/task/", pid)
	threads, _ := os.ReadDir(directory) // The process, or any thread, can end meanwhile.
	for _, thread := range threads {
		status, _ := os.ReadFile(directory + thread.Name() + "/stat")
		// The state follows the thread's name, which is in parentheses.
		if index := bytes.LastIndexByte(status, ')') + len(") "); index < len(status) && strings.IndexByte(runnableStates, status[index]) >= 0 {
			sample.RunnableCount++
		}
	}
	return sample
}
