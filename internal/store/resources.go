package store

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	diskCheckInterval = 250 * time.Millisecond
	// maxDirtyCheckpoints is the multiple of Config.CheckpointBytes at which the store stops accepting entries.
	maxDirtyCheckpoints = 4
)

// resourceState says whether the store has the disk space and the memory for more writes.
type resourceState struct {
	diskUsage             vfs.DiskUsage
	isMeasuringDisk       bool
	isDiskFull            bool
	isMemoryFull          bool
	isCheckpointRequested bool
}

// measureDisk keeps a reserve free, so that the checkpoints and compactions in progress can finish.
func (s *Store) measureDisk() {
	s.checkMemory() // a restore or a drop also frees memory
	s.metrics.dirtyBytes.Set(float64(s.rooms.GetDirtyBytes()))
	s.metrics.scrubPasses.Set(float64(s.rooms.GetScrubPassCount()))
	s.metrics.cacheBytes.Set(float64(s.rooms.GetCacheBytes()))
	if s.resources.isMeasuringDisk {
		return
	}
	s.resources.isMeasuringDisk = true
	var usage vfs.DiskUsage
	var err error
	s.loop.Go(func() { usage, err = s.config.FS.GetDiskUsage(s.config.DataDir) }, func() {
		s.resources.isMeasuringDisk = false
		if err == nil && !s.isClosed() {
			s.setDiskUsage(usage)
		}
	})
}

func (s *Store) setDiskUsage(usage vfs.DiskUsage) {
	r := &s.resources
	r.diskUsage = usage
	s.metrics.diskFreeBytes.Set(float64(usage.AvailBytes))
	reserve := cmp.Or(uint64(s.config.DiskReserveBytes), min(DefaultDiskReserveBytes, usage.TotalBytes/4))
	if isFull := usage.AvailBytes < reserve; isFull == r.isDiskFull {
		return
	} else if r.isDiskFull = isFull; isFull {
		s.config.Logger.Error("the disk is almost full; refusing writes", "free_bytes", usage.AvailBytes, "reserve_bytes", reserve)
	} else {
		s.config.Logger.Info("the disk has free space; accepting writes", "free_bytes", usage.AvailBytes)
	}
	s.updateAppendPause()
}

// checkMemory runs after every entry. It starts a checkpoint, and applies backpressure if that lags.
func (s *Store) checkMemory() {
	r, dirtyBytes := &s.resources, s.rooms.GetDirtyBytes()
	if dirtyBytes >= s.config.CheckpointBytes && !r.isCheckpointRequested {
		s.checkpointIfDirty()
	}
	if isFull := dirtyBytes >= maxDirtyCheckpoints*s.config.CheckpointBytes; isFull != r.isMemoryFull {
		r.isMemoryFull = isFull
		s.updateAppendPause()
	}
}

func (s *Store) checkpointIfDirty() {
	if s.rooms.GetDirtyBytes() > 0 {
		s.resources.isCheckpointRequested = true
		s.replicas.RequestCheckpoint()
	}
}

func (s *Store) updateAppendPause() {
	s.replicas.SetAppendsPaused(s.resources.isDiskFull || s.resources.isMemoryFull)
	s.proposer.deferFlush()
}
