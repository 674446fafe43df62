package host

import (
	"fmt"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/mem"
)

// Usage is a process's use of resources.
type Usage struct {
	// CPUPermille and MemoryPermille are relative to what the process may use.
	CPUPermille, MemoryPermille uint32
	MemoryBytes                 uint64
}

// NewUsageMeter returns a [Config.MeasureUsage] for a host that has its process to
// itself. CPU use is relative to one core, because rooms share one event loop.
// Memory use is relative to GOMEMLIMIT, or to the machine's memory if that is lower.
func NewUsageMeter() (func() Usage, error) {
	machine, err := mem.VirtualMemory()
	if err != nil {
		return nil, fmt.Errorf("host: read the machine's memory size: %w", err)
	}
	memoryLimit := min(machine.Total, uint64(debug.SetMemoryLimit(-1)))
	lastTime, lastCPUTime := time.Now(), readCPUTime()
	return func() Usage {
		now, cpuTime, memoryBytes := time.Now(), readCPUTime(), readMemoryBytes()
		usage := Usage{
			CPUPermille:    uint32(1000 * (cpuTime - lastCPUTime) / max(now.Sub(lastTime), 1)),
			MemoryPermille: uint32(1000 * memoryBytes / max(memoryLimit, 1)),
			MemoryBytes:    memoryBytes,
		}
		lastTime, lastCPUTime = now, cpuTime
		return usage
	}, nil
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// readMemoryBytes returns the quantity that GOMEMLIMIT limits.
func readMemoryBytes() uint64 {
	samples := []runtimemetrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}
