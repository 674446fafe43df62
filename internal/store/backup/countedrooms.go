package backup

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A client can open a room in a new cluster before the restore. If the backup lacks that room, it has started at epoch 1,
// and a lost cluster may have issued any counted epoch and task ID for it. A file does not name its cluster, so every restore
// of a whole backup gives such rooms a clock epoch. Their keys and streams stay, as after the failure of their host.
//
// Invariant: after a successful restore, only the rooms of the file that it has skipped have counted epochs.

// listCountedRooms follows the raising of the tombstones, after which no room is created with a counted epoch.
func (r *restorer) listCountedRooms(ctx context.Context) error {
	r.countedRooms = map[protocol.RoomID]struct{}{}
	request := protocol.ExportRequest{Content: protocol.ExportCountedIDs}
	return r.readShards(ctx, r.status.Load().Shards[1:], &request, func(reply *protocol.ExportReply) {
		for _, summary := range reply.Summaries {
			r.countedRooms[summary.Room] = struct{}{}
		}
	})
}

func (r *restorer) raiseCountedRooms(ctx context.Context) error {
	rooms, ctx := errgroup.WithContext(ctx)
	rooms.SetLimit(maxConcurrentRooms)
	for id := range r.countedRooms {
		rooms.Go(func() error {
			room := roomWriter{restorer: r, id: id}
			if err := room.raiseCountedEpoch(ctx); err != nil {
				return fmt.Errorf("raise the epoch of room %q: %w", id, err)
			}
			return nil
		})
	}
	return rooms.Wait()
}

// raiseCountedEpoch takes one command, so an interruption leaves the room available. It leaves a restoring room to its own restore.
func (w *roomWriter) raiseCountedEpoch(ctx context.Context) error {
	result, err := w.submitCommand(ctx, protocol.Command{Operation: protocol.OpInspect, Room: w.id})
	var previous protocol.RoomHeader
	for err == nil && result.Header.Exists() && result.Header.Epoch.IsCounted() && !result.Header.IsRestoring() {
		previous = *result.Header
		command := protocol.Command{Operation: protocol.OpRestore, Room: w.id, Epoch: previous.Epoch, NextEpoch: w.absentHeader.Epoch}
		if previous.Owner != 0 {
			command.Owner = protocol.FencedOwner
		}
		result, err = w.submitCommand(ctx, command)
	}
	if err != nil || result.Header.IsRestoring() {
		return err
	}
	return w.fenceOwner(ctx, previous.Owner, previous.OwnerView, w.absentHeader.Epoch)
}
