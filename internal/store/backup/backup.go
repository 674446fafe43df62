package backup

import (
	"context"
	"io"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Report is the outcome of a backup or an export.
type Report struct {
	Contents
	// RestoringRooms are not in the file, because their restore has not finished.
	RestoringRooms []protocol.RoomID `json:"restoring_rooms,omitempty"`
}

// WriteBackup writes every room to output. Each is as it was after one of its commits,
// and has every commit that was acknowledged before the call.
func (c *Client) WriteBackup(ctx context.Context, output io.Writer) (Report, error) {
	e := exporter{client: c, file: newFileWriter(output)}
	for _, shard := range c.status.Load().Shards[1:] {
		if err := e.exportShard(ctx, protocol.ExportRequest{Shard: shard.Shard}); err != nil {
			return e.report, err
		}
	}
	return e.report, e.file.finishFile()
}

// ExportRoom is like WriteBackup, for one room, which must exist.
func (c *Client) ExportRoom(ctx context.Context, room protocol.RoomID, output io.Writer) (Report, error) {
	e := exporter{client: c, file: newFileWriter(output)}
	switch err := e.exportShard(ctx, c.newRoomRequest(room)); {
	case err != nil:
		return e.report, err
	case e.report.RoomCount == 0:
		return e.report, newMissingRoomError(room)
	}
	return e.report, e.file.finishFile()
}

type exporter struct {
	client *Client
	file   *fileWriter
	report Report
	// unfinishedPart is the last part in the file if its room continues, and otherwise nil.
	unfinishedPart *protocol.RoomPart
}

func (e *exporter) exportShard(ctx context.Context, request protocol.ExportRequest) error {
	err := e.client.readShard(ctx, request, func(reply *protocol.ExportReply) error {
		e.report.RestoringRooms = append(e.report.RestoringRooms, reply.RestoringRooms...)
		for index := range reply.Parts {
			if err := e.writePart(ctx, &reply.Parts[index]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil || e.unfinishedPart == nil {
		return err
	}
	return e.finishPrunedRoom(ctx)
}

// finishPrunedRoom supersedes the parts of a room that a later snapshot no longer has. The room
// was emptied and pruned after the first snapshot had failed, so the file records it as empty.
func (e *exporter) finishPrunedRoom(ctx context.Context) error {
	return e.writePart(ctx, &protocol.RoomPart{Room: e.unfinishedPart.Room, Epoch: e.unfinishedPart.Epoch})
}

func (e *exporter) writePart(ctx context.Context, part *protocol.RoomPart) error {
	if e.unfinishedPart != nil && e.unfinishedPart.Room != part.Room {
		if err := e.finishPrunedRoom(ctx); err != nil {
			return err
		}
	}
	if err := e.client.limitRate(ctx, part); err != nil {
		return err
	}
	e.report.addPart(part)
	e.unfinishedPart = part
	if !part.Page.More {
		e.unfinishedPart = nil
		e.client.config.OnProgress(e.report.RoomCount)
	}
	return e.file.writePart(part)
}
