package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	maxConcurrentRooms = 512
	// maxBufferedBytes bounds the parts that have been read and not committed.
	maxBufferedBytes = 4 << 20
	// maxListedRooms bounds [RestoreReport.ExistingRooms].
	maxListedRooms = 100
)

// RestoreOptions configures [Client.RestoreRooms].
type RestoreOptions struct {
	// Overwrite replaces the rooms that exist. Otherwise they are left unchanged.
	Overwrite bool
	// Source, unless it is empty, selects one room of the file, which is restored as Target.
	Source, Target protocol.RoomID
	// ExcludedRooms, which is sorted, are treated as if the file did not have them.
	ExcludedRooms []protocol.RoomID
	// AllowsCountedEpochs permits a restore below [protocol.Format6], which otherwise fails with [ErrUpgradeInProgress].
	AllowsCountedEpochs bool
}

func (o RestoreOptions) isSelected(room protocol.RoomID) bool {
	_, isExcluded := slices.BinarySearch(o.ExcludedRooms, room)
	return !isExcluded && (o.Source == "" || room == o.Source)
}

// RestoreReport is the outcome of a restore. Each room is in one of the counts.
type RestoreReport struct {
	RestoredCount int `json:"restored_count"`
	// PreviouslyRestoredCount counts the unchanged rooms whose last restore wrote the same content as the file has.
	PreviouslyRestoredCount int `json:"previously_restored_count"`
	// ExistingCount counts the other unchanged rooms, and ExistingRooms lists the first of them.
	ExistingCount int               `json:"existing_count"`
	ExistingRooms []protocol.RoomID `json:"existing_rooms,omitempty"`
}

// restorer is one run of [Client.RestoreRooms], with a goroutine per room in progress.
type restorer struct {
	*Client
	options     RestoreOptions
	chooseEpoch epochRule
	// absentHeader is the expected header of a room that does not exist.
	absentHeader protocol.RoomHeader
	// unfinished is zero unless the view records this restore; see unfinishedrestore.go.
	unfinished admin.Restore
	// runID identifies the run in the headers of its rooms; see encodeOwner.
	runID         uint32
	bufferedBytes *semaphore.Weighted

	mutex  sync.Mutex
	report RestoreReport
}

func (c *Client) newRestorer(options RestoreOptions, chooseEpoch epochRule) *restorer {
	r := &restorer{Client: c, options: options, chooseEpoch: chooseEpoch, bufferedBytes: semaphore.NewWeighted(maxBufferedBytes)}
	c.runOnLoop(func() { r.runID = c.config.Admin.Loop.Rand().Uint32() })
	return r
}

// RestoreRooms writes the rooms of input, which has passed [VerifyFile], to the cluster.
// After a failure or the end of ctx it starts no further room, but tries to finish those
// that it has started, because they are unavailable until then.
func (c *Client) RestoreRooms(ctx context.Context, input io.Reader, options RestoreOptions) (RestoreReport, error) {
	r, err := c.beginRestore(ctx, options)
	if err != nil {
		return RestoreReport{}, err
	}
	err = r.restoreParts(ctx, input)
	if err == nil {
		err = c.recordEnd(ctx, r.unfinished)
	}
	return r.report, err
}

func (r *restorer) restoreParts(ctx context.Context, input io.Reader) error {
	rooms, ctx := errgroup.WithContext(ctx)
	rooms.SetLimit(maxConcurrentRooms)
	uncanceled := context.WithoutCancel(ctx)

	var parts chan *protocol.RoomPart // nil between rooms
	readError := readParts(input, func(part *protocol.RoomPart) error {
		if !r.options.isSelected(part.Room) {
			return context.Cause(ctx)
		}
		if err := r.limitRate(ctx, part); err != nil && parts == nil {
			return err
		}
		_ = r.bufferedBytes.Acquire(uncanceled, getBufferShare(part)) // fails only if its context ends
		if parts == nil {
			roomParts := make(chan *protocol.RoomPart, 1)
			rooms.Go(func() error { return r.restoreRoom(uncanceled, cmp.Or(r.options.Target, part.Room), roomParts) })
			parts = roomParts
		}
		if parts <- part; !part.Page.More {
			close(parts)
			parts = nil
		}
		return nil
	})
	if parts != nil {
		close(parts)
	}
	return cmp.Or(rooms.Wait(), readError)
}

func getBufferShare(part *protocol.RoomPart) int64 {
	return int64(min(measurePart(part), maxBufferedBytes))
}

// restoreRoom receives all of parts, also after a failure.
func (r *restorer) restoreRoom(ctx context.Context, id protocol.RoomID, parts <-chan *protocol.RoomPart) (err error) {
	room := roomWriter{restorer: r, id: id}
	for part := range parts {
		if err == nil {
			err = room.writePart(ctx, part)
		}
		if err == nil && !part.Page.More {
			r.countRoom(&room)
		}
		r.bufferedBytes.Release(getBufferShare(part))
	}
	if err != nil {
		return fmt.Errorf("room %q: %w", id, err)
	}
	return nil
}

func (r *restorer) countRoom(room *roomWriter) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := &r.report
	switch {
	case !room.isSkipped:
		report.RestoredCount++
	case decodeLastRestore(room.header).Digest == room.digest.Sum64():
		report.PreviouslyRestoredCount++
	default:
		report.ExistingCount++
		if report.ExistingCount <= maxListedRooms {
			report.ExistingRooms = append(report.ExistingRooms, room.id)
		}
	}
	r.config.OnProgress(report.RestoredCount + report.PreviouslyRestoredCount + report.ExistingCount)
}
