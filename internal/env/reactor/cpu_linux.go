package reactor

import (
	"strconv"
	"strings"

	"github.com/shirou/gopsutil/v4/cpu"
	"golang.org/x/sys/unix"
)

// readCPUTimes returns zero after an error, which disables pacing.
func readCPUTimes() (sum cpuTimes) {
	var affinity unix.CPUSet
	_ = unix.SchedGetaffinity(0, &affinity)
	allTimes, _ := cpu.Times(true)
	for _, times := range allTimes {
		if index, err := strconv.Atoi(strings.TrimPrefix(times.CPU, "cpu")); err == nil && affinity.IsSet(index) {
			sum.busySeconds += times.User + times.System + times.Irq + times.Softirq + times.Steal
			sum.idleSeconds += times.Idle + times.Iowait + times.Nice
		}
	}
	return sum
}
