package backup

import (
	"context"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Deletion is the outcome of [Client.DeleteRoom].
type Deletion struct {
	Room protocol.RoomID `json:"room"`
	// Epoch is higher than any that the deleted room had, and lower than any of a later room with its ID.
	Epoch protocol.Epoch `json:"epoch"`
}

// DeleteRoom restores room from an empty backup, which runs no application code. That fences its
// owner, deletes its keys, outputs and alarm, and ends its streams, whose IDs stay in the header.
func (c *Client) DeleteRoom(ctx context.Context, room protocol.RoomID) (Deletion, error) {
	exists, err := c.HasRoom(ctx, room)
	if err != nil {
		return Deletion{}, err
	}
	if !exists {
		return Deletion{}, newMissingRoomError(room)
	}
	writer := roomWriter{restorer: c.newRestorer(RestoreOptions{Overwrite: true}, c.startEpochClock().chooseDeletionEpoch), id: room}
	if err := writer.writePart(context.WithoutCancel(ctx), &protocol.RoomPart{}); err != nil {
		return Deletion{}, fmt.Errorf("room %q may be unavailable until the command is repeated: %w", room, err)
	}
	return Deletion{room, writer.header.Epoch}, nil
}

// HasRoom reports whether the stores have a record of room, as they do of a deleted one until it is pruned.
func (c *Client) HasRoom(ctx context.Context, room protocol.RoomID) (bool, error) {
	result, err := c.submitCommand(ctx, protocol.Command{Operation: protocol.OpInspect, Room: room})
	return err == nil && result.Header.Exists(), err
}
