package evidence

import "github.com/shirou/gopsutil/v4/process"

// MeasureMemory returns the resident bytes of the process pid, or zero if it has ended. It omits
// mapped files: all of a host's processes share the executable, and the kernel can evict its pages.
func MeasureMemory(pid int) int {
	memory, err := (&process.Process{Pid: int32(pid)}).MemoryInfoEx()
	if err != nil {
		return 0
	}
	return int(memory.RSS - memory.Shared)
}
