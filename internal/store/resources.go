package store

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	diskCheckInterval = 250 * time.Millisecond
	// maxDirtyCheckpoints is the multiple of Config.CheckpointBytes at which the store stops accepting entries.
	maxDirtyCheckpoints = 4
	// maxPutBytesPerDelete lets a deletion on a full disk update a counter or an index.
	maxPutBytesPerDelete = 256
)

// resourceState says whether the store has the disk space and the memory for more writes.
type resourceState struct {
	diskUsage       vfs.DiskUsage
	isMeasuringDisk bool
	// isDiskFull says that free space is below the reserve, and isDiskExhausted that it is below half of that.
	isDiskFull, isDiskExhausted bool
	isMemoryFull                bool
	isCheckpointRequested       bool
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
	isFull, isExhausted := usage.AvailBytes < reserve, usage.AvailBytes < reserve/2
	switch {
	case isFull == r.isDiskFull && isExhausted == r.isDiskExhausted:
		return
	case isFull:
		s.config.Logger.Error("the disk is almost full; refusing writes",
			"free_bytes", usage.AvailBytes, "reserve_bytes", reserve, "accepts_deletes", !isExhausted)
	default:
		s.config.Logger.Info("the disk has free space; accepting writes", "free_bytes", usage.AvailBytes)
	}
	r.isDiskFull, r.isDiskExhausted = isFull, isExhausted
	s.replicas.SetLowOnSpace(isFull)
	s.rooms.SetReclaimsDeletes(isFull)
	s.updateAppendPause()
}

// isRefusedForSpace lets a shard that is low on space do what a deletion needs: change
// owners, open and close sockets, and commit turns that store no data or that delete some.
func (s *Store) isRefusedForSpace(shard protocol.ShardID, command *protocol.Command) bool {
	if s.resources.isDiskExhausted || command.Room == protocol.SystemRoom || !s.replicas.IsLowOnSpace(shard) {
		return s.resources.isDiskExhausted
	}
	allowedBytes := 0
	for _, write := range command.Batch.Writes {
		switch {
		case !app.IsObjectKey(write.Key):
		case write.Kind != protocol.WritePut:
			allowedBytes += maxPutBytesPerDelete
		case len(write.Value) > 0: // a socket's tag has no value
			allowedBytes -= len(write.Key) + len(write.Value)
		}
	}
	return allowedBytes < 0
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
	s.replicas.SetAppendsPaused(s.resources.isDiskExhausted || s.resources.isMemoryFull)
	s.proposer.deferFlush()
}
