package evidence

import "github.com/shirou/gopsutil/v4/process"

// MeasureMemory returns the resident bytes of the process pid, or zero if it has ended.
func MeasureMemory(pid int) int {
	memory, err := (&process.Process{Pid: int32(pid)}).MemoryInfo()
	if err != nil {
		return 0
	}
	return int(memory.RSS)
}
