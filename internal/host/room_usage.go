package host

import (
	"fmt"
	"runtime/debug"
	runtimemetrics "runtime/metrics"

	"github.com/shirou/gopsutil/v4/mem"
)

// Usage is a process's use of resources.
type Usage struct {
	// CPUPermille and MemoryPermille are relative to what the process may use.
	CPUPermille, MemoryPermille uint32
	MemoryBytes                 uint64
}

// NewUsageMeter returns a [Config.MeasureUsage] for a host that has its process to
// itself. Memory use is relative to GOMEMLIMIT, or to the machine's memory if that is lower.
func NewUsageMeter(measureCPU func() uint32) (func() Usage, error) {
	machine, err := mem.VirtualMemory()
	if err != nil {
		return nil, fmt.Errorf("host: read the machine's memory size: %w", err)
	}
	memoryLimit := min(machine.Total, uint64(debug.SetMemoryLimit(-1)))
	return func() Usage {
		memoryBytes := readMemoryBytes()
		return Usage{CPUPermille: measureCPU(), MemoryPermille: uint32(1000 * memoryBytes / max(memoryLimit, 1)), MemoryBytes: memoryBytes}
	}, nil
}

// readMemoryBytes returns the quantity that GOMEMLIMIT limits.
func readMemoryBytes() uint64 {
	samples := []runtimemetrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	runtimemetrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}
