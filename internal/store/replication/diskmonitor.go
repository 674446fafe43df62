package replication

import (
	"slices"
	"time"
)

const (
	// syncSampleCount is how many ticks with a sync determine the sync time.
	syncSampleCount = 9
	// slowSyncTime is the sync time above which an idle node keeps measuring, so that it notices an improvement.
	slowSyncTime = tickInterval / 5
)

// diskMonitor detects a disk that is slow, stalls or fails. Heartbeats bypass the disk, so
// without it such a node would keep its leaderships.
type diskMonitor struct {
	// writeAge is how many ticks have seen unsynced records since the last sync.
	writeAge tick
	// failedAt is when the disk last stalled or refused entries, and lowAt when it was last low on space.
	failedAt, lowAt tick
	// unavailableAt is when the disk last refused entries, or had a write older than progressTimeout.
	unavailableAt tick
	// samples has the duration of the last sync of each recent tick that had one, oldest first.
	samples   [syncSampleCount]time.Duration
	hasSample bool // of the current tick
}

func (d *diskMonitor) recordSync(duration time.Duration) {
	if !d.hasSample {
		copy(d.samples[:], d.samples[1:])
	}
	d.samples[syncSampleCount-1], d.hasSample, d.writeAge = duration, true, 0
}

// recordTick ends a tick. It reports whether the node should write a record only to measure the sync time.
func (d *diskMonitor) recordTick(hasUnsyncedRecords bool) (needsSample bool) {
	if hasUnsyncedRecords {
		d.writeAge++
	}
	needsSample = !hasUnsyncedRecords && !d.hasSample && d.getSyncTime() > slowSyncTime
	d.hasSample = false
	return needsSample
}

// getSyncTime returns the median of the samples, which ignores the few syncs that a
// checkpoint delays, or the least age of the write in progress if that is more.
func (d *diskMonitor) getSyncTime() time.Duration {
	sorted := d.samples
	slices.Sort(sorted[:])
	return max(sorted[syncSampleCount/2], time.Duration(d.writeAge-1)*tickInterval)
}

func (d *diskMonitor) isStalled() bool { return d.writeAge >= stallTimeout }

func (d *diskMonitor) recordFailure(now tick) { d.failedAt = now }

func (d *diskMonitor) recordUnavailability(now tick) {
	d.unavailableAt = now
	d.recordFailure(now)
}

// isAcceptingEntries also holds for a disk that is too slow for a leader, because shards still commit through it.
func (d *diskMonitor) isAcceptingEntries(now tick) bool { return now-d.unavailableAt >= 2*stallTimeout }

func (d *diskMonitor) recordLowSpace(now tick) { d.lowAt = now }

// wasRecentlyLow keeps leaderships from following free space that fluctuates around the reserve.
func (d *diskMonitor) wasRecentlyLow(now tick) bool { return now-d.lowAt < 2*stallTimeout }

// isHealthy waits longer than a stall takes to detect, so that a disk that keeps stalling never leads.
func (d *diskMonitor) isHealthy(now tick) bool { return now-d.failedAt >= 2*stallTimeout }
