package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

const (
	// The sum of snapshotInterval and the storagePolicy's saveInterval is well below maxStateAge, which leaves time for a leader change.
	snapshotInterval = 2 * time.Second
	mergeInterval    = 500 * time.Millisecond
	// snapshotRetryInterval follows a failed snapshot, and mergeRetryInterval a failed merge.
	snapshotRetryInterval = statusInterval
	mergeRetryInterval    = time.Minute
	// maxStoreExports leaves half of a store's exports to other commands. Only one of them is a bulk export, so the others continue.
	// A bulk export is a base, or an increment that needs several replies for rooms that it has whole.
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

var errNeedsBulkSlot = errors.New("the increment is a bulk export, and its store already serves one")

// recorder is one run of [Client.WriteContinuously], with a goroutine per shard and per kind of merge.
type recorder struct {
	*Client
	options   ContinuousOptions
	directory *backupDirectory
	// process and locationID are the Process and the Location of this run's [protocol.ExportRequest].
	process, locationID uint64
	// storeSlots has a *storeSlots for each store's ID.
	storeSlots sync.Map
	// expiredShards has the IDs of the shards whose position in the manifest is being replaced by a base.
	expiredShards sync.Map
	// savedManifest is the last one that became durable.
	savedManifest atomic.Pointer[manifest]
}

type storeSlots struct {
	exports, bulkExports *semaphore.Weighted
}

// WriteContinuously keeps a backup of every room in files, until ctx ends. For each shard it stores a base,
// which has all rooms, and then the changes since its previous snapshot. It continues a backup that the directory already has.
// It retries every failure, except that it stops if a segment is damaged, the cluster is replaced, or another backup takes over.
func (c *Client) WriteContinuously(ctx context.Context, files location.Directory, options ContinuousOptions) error {
	readers := c.newChangeReaders()
	directory, err := openBackupDirectory(files, c.status.Load().Cluster, len(readers), c.readClocks)
	if err != nil {
		return err
	}
	defer directory.lock.Close()
	r := c.newRecorder(directory, options)
	workers, ctx := errgroup.WithContext(ctx)
	for index, reader := range readers {
		delay := snapshotInterval * time.Duration(index) / time.Duration(len(readers))
		workers.Go(func() error { return r.recordShard(ctx, reader, delay) })
	}
	for class := range sizeClassCount {
		workers.Go(func() error { return r.runMerges(ctx, func() *mergePlan { return directory.planMerge(class) }) })
	}
	workers.Go(func() error {
		return r.runMerges(ctx, func() *mergePlan { return directory.planExpiry(directory.readTimeline(), options.Retention) })
	})
	workers.Go(func() error { return r.runErasures(ctx) })
	workers.Go(func() error { return directory.runSizeChecks(ctx) })
	workers.Go(func() error { return directory.runScrubs(ctx, options.OnFailure) })
	workers.Go(func() error { return r.runSaves(ctx) })
	r.renewLeases(ctx)
	err = workers.Wait()
	// A successor deletes segments that this manifest lists, so only a save tells a supersession from damage.
	if saveError := r.saveProgress(); err == nil || errors.Is(saveError, location.ErrSuperseded) {
		err = saveError
	}
	if errors.Is(err, location.ErrSuperseded) {
		r.reportSupersession(context.WithoutCancel(ctx))
	}
	return err
}

func (c *Client) newRecorder(directory *backupDirectory, options ContinuousOptions) *recorder {
	r := &recorder{Client: c, options: options, directory: directory, process: rand.Uint64(), locationID: directory.files.GetIdentity()}
	r.savedManifest.Store(directory.copyManifest())
	return r
}

func (r *recorder) runSaves(ctx context.Context) error {
	for ctx.Err() == nil {
		startTime := time.Now()
		if err := r.saveProgress(); errors.Is(err, location.ErrSuperseded) {
			return err
		} else if err != nil {
			r.options.OnFailure(err)
		}
		_ = waitFor(ctx, r.directory.policy.saveInterval-time.Since(startTime))
	}
	return nil
}

func (r *recorder) saveProgress() error {
	r.directory.readTimeline() // Readers need a step of the clock even while no snapshot succeeds.
	saved, err := r.directory.saveManifest()
	if err != nil {
		return fmt.Errorf("save the manifest: %w", err)
	}
	r.savedManifest.Store(saved)
	if saved.DamagedSegment == 0 {
		r.options.OnSave(saved.getProgress(r.directory.readTimeline()))
	}
	return nil
}

func (r *recorder) runMerges(ctx context.Context, planMerge func() *mergePlan) error {
	for delay := mergeInterval; waitFor(ctx, delay) == nil; {
		delay = mergeInterval
		if plan := planMerge(); plan != nil {
			if len(plan.inputs) >= maxMergeInputs { // More segments may be waiting.
				delay = 0
			}
			if err := r.directory.mergeSegments(ctx, plan); err != nil && ctx.Err() == nil {
				if damage := r.directory.verifySegments(ctx, plan.inputs); damage != nil {
					return damage
				}
				r.options.OnFailure(fmt.Errorf("merge segments: %w", err))
				delay = mergeRetryInterval
			}
		}
	}
	return nil
}

// recordShard starts after delay, which spreads the shards' snapshots over the interval.
func (r *recorder) recordShard(ctx context.Context, reader *changeReader, delay time.Duration) error {
	defer reader.closeSource()
	progress := r.directory.copyManifest().Shards[reader.shard-1]
	for since := progress.Position; waitFor(ctx, delay) == nil; {
		startTime := time.Now()
		err := r.recordSnapshot(ctx, reader, since, &progress)
		switch {
		case err == nil:
			r.expiredShards.Delete(reader.shard)
			since, delay = progress.Position, snapshotInterval-time.Since(startTime)
		case errors.Is(err, errReplacedCluster):
			return fmt.Errorf("%w; use a new directory", err)
		case errors.Is(err, ErrExpiredCursor):
			r.expiredShards.Store(reader.shard, nil)
			r.options.OnFailure(fmt.Errorf("shard %d no longer knows its changes since the last snapshot, so all its rooms are copied again", reader.shard))
			since, delay = nil, 0
		case ctx.Err() == nil:
			reader.reportFailure(err, r.options.OnFailure)
			delay = snapshotRetryInterval
		}
	}
	return nil
}

// heldSlots is the share of its store's slots that one export has.
type heldSlots struct {
	store  *storeSlots
	isBulk bool
}

// acquireSlots waits until store has capacity for another export.
func (r *recorder) acquireSlots(ctx context.Context, store protocol.NodeID, isBulk bool) (*heldSlots, error) {
	stored, _ := r.storeSlots.LoadOrStore(store, &storeSlots{semaphore.NewWeighted(maxStoreExports), semaphore.NewWeighted(1)})
	slots := stored.(*storeSlots)
	var bulkCount int64
	if isBulk {
		bulkCount = 1
		if err := slots.bulkExports.Acquire(ctx, bulkCount); err != nil {
			return nil, err
		}
	}
	if err := slots.exports.Acquire(ctx, 1); err != nil {
		slots.bulkExports.Release(bulkCount)
		return nil, err
	}
	return &heldSlots{store: slots, isBulk: isBulk}, nil
}

// admitReply fails if reply makes the export a bulk one, and that slot is taken.
func (h *heldSlots) admitReply(reply *protocol.ExportReply) error {
	if h.isBulk || reply.IsLast || !slices.ContainsFunc(reply.Changes.Parts, func(part protocol.IncrementPart) bool { return len(part.Page.Entries) > 0 }) {
		return nil
	}
	if h.isBulk = h.store.bulkExports.TryAcquire(1); !h.isBulk {
		return errNeedsBulkSlot
	}
	return nil
}

func (h *heldSlots) releaseSlots() {
	h.store.exports.Release(1)
	if h.isBulk {
		h.store.bulkExports.Release(1)
	}
}

// recordSnapshot stores the changes after since, or a base if that is nil. It stores and advances progress either wholly or not at all.
func (r *recorder) recordSnapshot(ctx context.Context, reader *changeReader, since *protocol.LogPosition, progress *shardProgress) error {
	err := r.attemptSnapshot(ctx, reader, since, progress, since == nil)
	if errors.Is(err, errNeedsBulkSlot) {
		err = r.attemptSnapshot(ctx, reader, since, progress, true)
	}
	return err
}

func (r *recorder) attemptSnapshot(ctx context.Context, reader *changeReader, since *protocol.LogPosition, progress *shardProgress, isBulk bool) error {
	isBase := since == nil
	slots, err := r.acquireSlots(ctx, reader.getLeader(), isBulk)
	if err != nil {
		return err
	}
	if err := r.directory.awaitMergeBacklog(ctx); err != nil {
		slots.releaseSlots()
		return err
	}
	segment, requestTime := r.directory.newSegmentWriter(), r.directory.readTimeline()
	segment.output.maxBufferSize = r.directory.policy.maxBufferSize
	rooms := progress.newSnapshotRooms(isBase)
	var versionTime time.Time
	var replySize int
	request := protocol.ExportRequest{Content: protocol.ExportIncrement, Since: since, Reader: r.savedManifest.Load().Reader}
	position, err := reader.readSnapshot(ctx, request, func(reply *protocol.ExportReply) (err error) {
		if err := slots.admitReply(reply); err != nil {
			return err
		}
		if versionTime.IsZero() { // a shard's versions stay in order even if the clock steps back
			versionTime = slices.MaxFunc([]time.Time{r.directory.readTimeline(), progress.VersionTime.Add(time.Nanosecond)}, time.Time.Compare)
		}
		rooms.addReply(reply)
		if replySize, err = writeVersions(segment, versionTime, listVersionParts(reply, isBase)); err != nil || reply.IsLast {
			return err
		}
		return r.limitBytes(ctx, replySize)
	})
	slots.releaseSlots()
	if err := r.directory.finishSegment(segment, err); err != nil {
		return err
	}
	r.directory.addSegment(segment, func(m *manifest) {
		stored := &m.Shards[reader.shard-1]
		stored.updateOmissions(rooms, versionTime)
		stored.addSnapshot(position, requestTime, versionTime, isBase, !segment.isEmpty() || len(rooms.restoringRooms) > 0)
		*progress = *stored
	})
	if isBase && len(rooms.restoringRooms) > 0 {
		r.options.OnFailure(fmt.Errorf("the base of shard %d omits these rooms until their restore has finished or is aborted: %q", reader.shard, rooms.restoringRooms))
	}
	_ = r.limitBytes(ctx, replySize) // This wait holds no slot, because it includes the shares of the bulk exports.
	return nil
}

// writeVersions returns the size of the keys and values of parts.
func writeVersions(segment *segmentWriter, versionTime time.Time, parts []protocol.IncrementPart) (size int, _ error) {
	for _, part := range parts {
		if err := segment.writePart(versionTime, &part); err != nil {
			return 0, err
		}
		size += measurePart(&part.RoomPart)
		for _, write := range part.Writes {
			size += len(write.Key) + len(write.Value)
		}
	}
	return size, nil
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
