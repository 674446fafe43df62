package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// The sum of snapshotInterval and saveInterval is well below maxStateAge, which leaves time for a leader change.
	snapshotInterval = 2 * time.Second
	saveInterval     = 500 * time.Millisecond
	// snapshotRetryInterval follows a failed snapshot, and mergeRetryInterval a failed merge.
	snapshotRetryInterval = statusInterval
	mergeRetryInterval    = time.Minute
	// maxStoreExports leaves half of a store's exports to other commands. Only one of them reads a base, so increments continue.
	maxStoreExports = 2
)

// ContinuousOptions configures [Client.WriteContinuously].
type ContinuousOptions struct {
	// Retention is how far back a restore can go, at least.
	Retention time.Duration
	// OnSave gets the progress whenever it has become durable. Calls are not concurrent.
	OnSave func(Progress)
	// OnFailure gets the errors that the backup retries or repairs, on any goroutine.
	OnFailure func(error)
}

// Progress is the durable state of a continuous backup.
type Progress struct {
	// CopiedShardCount of the ShardCount shards have a base.
	CopiedShardCount, ShardCount int
	// EndTime is the time up to which the backup has every acknowledged commit. Until all shards have a base, it is that of the backup's start.
	EndTime time.Time
	// ByteCount is the size of the segments.
	ByteCount int64
}

// recorder is one run of [Client.WriteContinuously], with a goroutine per shard and per kind of merge.
type recorder struct {
	*Client
	options   ContinuousOptions
	directory *backupDirectory
	// storeSlots has a *storeSlots for each store's ID.
	storeSlots sync.Map
}

type storeSlots struct {
	exports, bases *semaphore.Weighted
}

// WriteContinuously keeps a backup of every room in the directory at path, until ctx ends. For each shard it stores a base,
// which has all rooms, and then the changes since its previous snapshot. It continues a backup that the directory already has.
func (c *Client) WriteContinuously(ctx context.Context, path string, options ContinuousOptions) error {
	readers := c.newChangeReaders()
	directory, err := openBackupDirectory(path, c.status.Load().Cluster, len(readers))
	if err != nil {
		return err
	}
	defer directory.lock.Close()
	r := &recorder{Client: c, options: options, directory: directory}
	var workers sync.WaitGroup
	for index, reader := range readers {
		workers.Go(func() { r.recordShard(ctx, reader, snapshotInterval*time.Duration(index)/time.Duration(len(readers))) })
	}
	for class := range sizeClassCount {
		workers.Go(func() { r.runMerges(ctx, func() *mergePlan { return directory.planMerge(class) }) })
	}
	workers.Go(func() {
		r.runMerges(ctx, func() *mergePlan { return directory.planExpiry(getWallTime(), options.Retention) })
	})
	for ctx.Err() == nil {
		if err := r.saveProgress(); err != nil {
			options.OnFailure(err)
		}
		_ = waitFor(ctx, saveInterval)
	}
	workers.Wait()
	return r.saveProgress()
}

func (r *recorder) saveProgress() error {
	saved, err := r.directory.saveManifest()
	if err != nil {
		return fmt.Errorf("save the manifest: %w", err)
	}
	progress := Progress{ShardCount: len(saved.Shards), EndTime: saved.Shards[0].RequestTime}
	for _, shard := range saved.Shards {
		if shard.Position != nil {
			progress.CopiedShardCount++
		}
		if shard.RequestTime.Before(progress.EndTime) {
			progress.EndTime = shard.RequestTime
		}
	}
	if progress.CopiedShardCount < progress.ShardCount {
		progress.EndTime = saved.StartTime
	}
	for _, segment := range saved.Segments {
		progress.ByteCount += segment.Size
	}
	r.options.OnSave(progress)
	return nil
}

func (r *recorder) runMerges(ctx context.Context, planMerge func() *mergePlan) {
	for delay := saveInterval; waitFor(ctx, delay) == nil; {
		delay = saveInterval
		if plan := planMerge(); plan != nil {
			if err := r.directory.mergeSegments(ctx, plan); err != nil && ctx.Err() == nil {
				r.options.OnFailure(fmt.Errorf("merge segments: %w", err))
				delay = mergeRetryInterval
			}
		}
	}
}

// recordShard starts after delay, which spreads the shards' snapshots over the interval.
func (r *recorder) recordShard(ctx context.Context, reader *changeReader, delay time.Duration) {
	defer reader.closeSource()
	progress := r.directory.copyManifest().Shards[reader.shard-1]
	for since := progress.Position; waitFor(ctx, delay) == nil; {
		startTime := time.Now()
		err := r.recordSnapshot(ctx, reader, since, &progress)
		switch {
		case err == nil:
			since, delay = progress.Position, snapshotInterval-time.Since(startTime)
		case errors.Is(err, ErrExpiredCursor):
			r.options.OnFailure(fmt.Errorf("shard %d no longer knows its changes since the last snapshot, so all its rooms are copied again", reader.shard))
			since, delay = nil, 0
		case ctx.Err() == nil:
			reader.reportFailure(err, r.options.OnFailure)
			delay = snapshotRetryInterval
		}
	}
}

// acquireSlots waits until store has capacity for another export.
func (r *recorder) acquireSlots(ctx context.Context, store protocol.NodeID, isBase bool) (release func(), err error) {
	stored, _ := r.storeSlots.LoadOrStore(store, &storeSlots{semaphore.NewWeighted(maxStoreExports), semaphore.NewWeighted(1)})
	slots := stored.(*storeSlots)
	var baseCount int64
	if isBase {
		baseCount = 1
		if err := slots.bases.Acquire(ctx, baseCount); err != nil {
			return nil, err
		}
	}
	if err := slots.exports.Acquire(ctx, 1); err != nil {
		slots.bases.Release(baseCount)
		return nil, err
	}
	return func() {
		slots.exports.Release(1)
		slots.bases.Release(baseCount)
	}, nil
}

// recordSnapshot stores the changes after since, or a base if that is nil. It stores and advances progress either wholly or not at all.
func (r *recorder) recordSnapshot(ctx context.Context, reader *changeReader, since *protocol.LogPosition, progress *shardProgress) error {
	isBase := since == nil
	release, err := r.acquireSlots(ctx, reader.getLeader(), isBase)
	if err != nil {
		return err
	}
	segment, requestTime := r.directory.newSegmentWriter(), getWallTime()
	var versionTime time.Time
	var restoringRooms []protocol.RoomID
	position, err := reader.readSnapshot(ctx, protocol.ExportRequest{Content: protocol.ExportIncrement, Since: since}, func(reply *protocol.ExportReply) error {
		if versionTime.IsZero() { // a shard's versions stay in order even if the clock steps back
			versionTime = slices.MaxFunc([]time.Time{getWallTime(), progress.VersionTime.Add(time.Nanosecond)}, time.Time.Compare)
		}
		restoringRooms = append(restoringRooms, reply.RestoringRooms...)
		size := 0
		for _, part := range listVersionParts(reply, isBase) {
			if err := segment.writePart(versionTime, &part); err != nil {
				return err
			}
			size += measurePart(&part.RoomPart)
			for _, write := range part.Writes {
				size += len(write.Key) + len(write.Value)
			}
		}
		return r.limitBytes(ctx, size)
	})
	release()
	if err := segment.finishFile(err); err != nil {
		return err
	}
	r.directory.addSegment(segment, func(m *manifest) {
		stored := &m.Shards[reader.shard-1]
		stored.addSnapshot(position, requestTime, versionTime, isBase, !segment.isEmpty() || len(restoringRooms) > 0)
		*progress = *stored
	})
	if isBase && len(restoringRooms) > 0 {
		r.options.OnFailure(fmt.Errorf("the base of shard %d omits these rooms until their restore has finished or is aborted: %q", reader.shard, restoringRooms))
	}
	return nil
}

// listVersionParts adds to a base the rooms whose restore has not finished, so that they keep their previous versions.
func listVersionParts(reply *protocol.ExportReply, isBase bool) []protocol.IncrementPart {
	parts := reply.Changes.Parts
	if isBase {
		for _, room := range reply.RestoringRooms {
			parts = append(parts, protocol.IncrementPart{RoomPart: protocol.RoomPart{Room: room}, IsDelta: true})
		}
		slices.SortStableFunc(parts, func(a, b protocol.IncrementPart) int { return cmp.Compare(a.Room, b.Room) })
	}
	return parts
}
