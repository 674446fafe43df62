package evidence

import "time"

const (
	// maxGrowthPerMillisecond exceeds the rate at which a few cores can touch new pages.
	maxGrowthPerMillisecond = 8 << 20
	minPollInterval         = 10 * time.Millisecond
	maxPollInterval         = 50 * time.Millisecond
)

// ComputePollInterval returns when to measure again a process that is freeBytes below its limit.
func ComputePollInterval(freeBytes int) time.Duration {
	return min(max(time.Duration(freeBytes/maxGrowthPerMillisecond)*time.Millisecond, minPollInterval), maxPollInterval)
}
