package cpusupply

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"golang.org/x/sys/unix"
)

// ReadCounters reads /proc/stat and the cgroup's files, so it can block.
func ReadCounters() Counters {
	counters := Counters{Time: time.Now()}
	var allowedCPUs unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &allowedCPUs) // A worker's thread can have fewer CPUs than the process.
	cpuTimes, _ := cpu.Times(true)
	for _, times := range cpuTimes {
		var index int
		if _, err := fmt.Sscanf(times.CPU, "cpu%d", &index); err == nil && allowedCPUs.IsSet(index) {
			counters.CPUCount++
			counters.IdleTime += time.Duration((times.Idle + times.Iowait) * float64(time.Second))
			counters.StealTime += time.Duration(times.Steal * float64(time.Second))
		}
	}
	counters.QuotaPeriodCount, counters.ThrottledCount = readQuotaCounts(os.DirFS("/"))
	return counters
}

// readQuotaCounts returns the counts of the process's innermost cgroup that has had a CPU quota.
// A container of cgroup v1 has its own group at the mount point, which is the last candidate.
func readQuotaCounts(root fs.FS) (periodCount, throttledCount int64) {
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		// The format is ID:CONTROLLERS:PATH, without controllers in cgroup v2.
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), "cpu") {
			continue
		}
		for group := path.Join("/", fields[2]); ; group = path.Dir(group) {
			statistics, _ := fs.ReadFile(root, path.Join("sys/fs/cgroup", fields[1], group, "cpu.stat"))
			if periodCount = parseCount(statistics, "nr_periods"); periodCount > 0 {
				return periodCount, parseCount(statistics, "nr_throttled")
			}
			if group == "/" {
				break
			}
		}
	}
	return 0, 0
}

// parseCount returns zero if statistics has no line for name.
func parseCount(statistics []byte, name string) (count int64) {
	_, value, _ := strings.Cut(string(statistics), name+" ")
	_, _ = fmt.Sscan(value, &count)
	return count
}
