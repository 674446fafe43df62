package evidence

import (
	"os"
	"syscall"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

// cpuSampleLifetime lets all turns of a process share one measurement in each check of the turn timeout.
const cpuSampleLifetime = 20 * time.Millisecond

// CPUSampler measures one process. It is not safe for concurrent use.
type CPUSampler struct {
	sample     app.CPUSample
	sampleTime time.Time
}

// SampleProcess must get the same pid in each call: that of this process, or of a child.
func (s *CPUSampler) SampleProcess(pid int) app.CPUSample {
	if time.Since(s.sampleTime) <= cpuSampleLifetime {
		return s.sample
	}
	if pid == os.Getpid() {
		s.sample = sampleOwnProcess()
	} else {
		s.sample = sampleThreads(pid)
	}
	s.sampleTime = time.Now()
	return s.sample
}

// sampleOwnProcess needs two counts. Only Go knows the goroutines that wait for a thread, and
// only the kernel knows whether one in a system call or in C code is blocked or waits for a CPU.
func sampleOwnProcess() app.CPUSample {
	otherCount := max(countRunnableGoroutines(), sampleThreads(os.Getpid()).RunnableCount-1)
	return app.CPUSample{CPUTime: measureCPUTime(), RunnableCount: max(otherCount, 0), IsOwnProcess: true}
}

// measureCPUTime returns the CPU time that this process has used.
func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
