package reactor

// readCPUTimes disables pacing, which was measured only on Linux.
func readCPUTimes() cpuTimes { return cpuTimes{} }
