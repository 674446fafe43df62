package store

import (
	"cmp"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

const (
	diskCheckInterval = 250 * time.Millisecond
	// maxDirtyCheckpoints is the multiple of Config.CheckpointBytes at which the store stops accepting entries.
	maxDirtyCheckpoints = 4
	// migrationBudgetDivisor gives the part of the reserve that a store accepts for migrations while its shards
	// are low on space. Each disk gets the commits of three leaders, as a log entry and in a table, which
	// leaves most of the reserve's upper half for deletes. Without a bound, one deploy could exhaust the disks.
	migrationBudgetDivisor = 32
)

// resourceState says whether the store has the disk space and the memory for more writes.
type resourceState struct {
	diskUsage             vfs.DiskUsage
	isMeasuringDisk       bool
	spaceLevel            replication.SpaceLevel
	isMemoryLow           bool // large commits wait
	isMemoryFull          bool
	isCheckpointRequested bool
	// migrationBytes is what the store has accepted for migrations since it last had space, also for the shards that it led.
	migrationBytes uint64
	// quarantinedPaths has the files that were renamed as damaged, but only while the store lacks space.
	quarantinedPaths []string
}

// measureDisk keeps a reserve free, so that the checkpoints and compactions in progress can finish.
func (s *Store) measureDisk() {
	s.checkMemory() // a restore or a drop also frees memory
	s.metrics.dirtyBytes.Set(float64(s.rooms.GetDirtyBytes()))
	s.metrics.scrubPasses.Set(float64(s.rooms.GetScrubPassCount()))
	s.publishCorruption()
	s.metrics.cacheBytes.Set(float64(s.rooms.GetCacheBytes()))
	if s.resources.isMeasuringDisk {
		return
	}
	s.resources.isMeasuringDisk = true
	s.rooms.MeasureDisk(func(usage vfs.DiskUsage, compactionBytes uint64, err error) {
		s.resources.isMeasuringDisk = false
		if err == nil {
			s.setDiskUsage(usage, compactionBytes)
			s.updateQuarantinedPaths()
		}
	})
}

func (s *Store) updateQuarantinedPaths() {
	if !s.isDiskFull() && !s.replicas.LacksReplicaSpace() {
		s.resources.quarantinedPaths = nil
		return
	}
	var paths []string
	s.resources.isMeasuringDisk = true
	s.loop.Go(func() { paths, _ = s.directory.listQuarantinedFiles() }, func() { // The next measurement repeats a failed listing.
		s.resources.isMeasuringDisk = false
		s.resources.quarantinedPaths = paths
	})
}

// classifySpace keeps the lower half of reserve for the log and checkpoints. The upper half is for
// deletes and compactions, and grows to compactionBytes: otherwise deletes could free no space.
func classifySpace(freeBytes, reserve, compactionBytes uint64) replication.SpaceLevel {
	switch {
	case freeBytes < reserve/2:
		return replication.SpaceExhausted
	case freeBytes < computeLowThreshold(reserve, compactionBytes):
		return replication.SpaceLow
	}
	return replication.SpaceSufficient
}

func computeLowThreshold(reserve, compactionBytes uint64) uint64 {
	return max(reserve, reserve/2+compactionBytes)
}

func (s *Store) setDiskUsage(usage vfs.DiskUsage, compactionBytes uint64) {
	r := &s.resources
	r.diskUsage = usage
	s.metrics.diskFreeBytes.Set(float64(usage.AvailBytes))
	reserve := s.getReserveBytes()
	level := classifySpace(usage.AvailBytes, reserve, compactionBytes)
	countBytesAbove := func(threshold uint64) uint64 { return usage.AvailBytes - min(threshold, usage.AvailBytes) }
	s.replicas.SetSpaceMargins(replication.SpaceMargins{
		BytesUntilLow: countBytesAbove(computeLowThreshold(reserve, compactionBytes)), BytesUntilExhausted: countBytesAbove(reserve / 2),
	})
	if r.migrationBytes > 0 && level == replication.SpaceSufficient && !s.leadsFullShard() {
		r.migrationBytes = 0
	}
	switch level {
	case r.spaceLevel:
		return
	case replication.SpaceSufficient:
		s.config.Logger.Info("the disk has free space; accepting writes", "free_bytes", usage.AvailBytes)
	default:
		s.config.Logger.Error("the disk is almost full; refusing writes", "free_bytes", usage.AvailBytes,
			"reserve_bytes", reserve, "compaction_bytes", compactionBytes, "accepts_deletes", level == replication.SpaceLow)
	}
	r.spaceLevel = level
	s.replicas.SetSpaceLevel(level)
	s.rooms.SetReclaimsDeletes(s.isDiskFull())
}

func (s *Store) getReserveBytes() uint64 {
	return cmp.Or(uint64(s.config.DiskReserveBytes), min(DefaultDiskReserveBytes, s.resources.diskUsage.TotalBytes/4))
}

func (s *Store) leadsFullShard() bool {
	for shard := range s.leaders {
		if current, _ := s.replicas.GetSpaceLevels(shard); current >= replication.SpaceLow {
			return true
		}
	}
	return false
}

func (s *Store) hasMigrationBudget() bool {
	return s.resources.migrationBytes < s.getReserveBytes()/migrationBudgetDivisor
}

// chargeMigration counts an accepted command against the budget, if only that let it pass at level.
func (s *Store) chargeMigration(level replication.SpaceLevel, command *protocol.Command) {
	if level == replication.SpaceLow && app.HasMigrationMarker(command.Batch.Writes) {
		s.resources.migrationBytes += uint64(max(app.MeasureNeededSpace(command.Batch.Writes), 0))
	}
}

func (s *Store) isDiskFull() bool { return s.resources.spaceLevel >= replication.SpaceLow }

// isRefusedForSpace lets a shard that is low on space do what a deletion needs: change
// owners, open and close sockets, and commit turns that store no data or that delete some.
// No handler runs on an object before its migration, so those are accepted too, within a budget.
func (s *Store) isRefusedForSpace(level replication.SpaceLevel, command *protocol.Command) bool {
	if level != replication.SpaceLow {
		return level == replication.SpaceExhausted
	}
	writes := command.Batch.Writes
	isBudgeted := s.hasMigrationBudget() && app.HasMigrationMarker(writes)
	return command.Room != protocol.SystemRoom && command.Room != protocol.ErasureRoom && app.NeedsSpace(writes) && !isBudgeted
}

// checkMemory runs after every entry. It starts a checkpoint, and applies backpressure if that lags.
func (s *Store) checkMemory() {
	r, dirtyBytes := &s.resources, s.rooms.GetDirtyBytes()
	if dirtyBytes >= s.config.CheckpointBytes && !r.isCheckpointRequested {
		s.checkpointIfDirty()
	}
	if isLow := dirtyBytes >= (maxDirtyCheckpoints-1)*s.config.CheckpointBytes; isLow != r.isMemoryLow {
		r.isMemoryLow = isLow
		s.largeCommits.admitHeldRequests()
	}
	if isFull := dirtyBytes >= maxDirtyCheckpoints*s.config.CheckpointBytes; isFull != r.isMemoryFull {
		r.isMemoryFull = isFull
		s.replicas.SetAppendsPaused(isFull)
		s.proposer.deferFlush()
	}
}

func (s *Store) checkpointIfDirty() {
	if s.rooms.GetDirtyBytes() > 0 {
		s.resources.isCheckpointRequested = true
		s.replicas.RequestCheckpoint()
	}
}
