package backup

import (
	"context"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// From [protocol.Format7] on, the view records a restore of a whole backup until that has written its last room, or is aborted.
// The record outlasts an interrupted command, because the repetition must still find the remaining rooms absent.

// recordBeginning precedes the first room.
func (r *restorer) recordBeginning(ctx context.Context) (err error) {
	if r.status.Load().Format < protocol.Format7 {
		return nil
	}
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	if r.unfinished, err = admin.Call(ctx, r.config.Admin, admin.BeginRestore, struct{}{}); err != nil {
		return fmt.Errorf("record the restore at the active controller: %w", err)
	}
	return nil
}

// recordEnd lets the rooms of restore send their messages. It does nothing for the zero value.
func (c *Client) recordEnd(ctx context.Context, restore admin.Restore) error {
	if restore == (admin.Restore{}) {
		return nil
	}
	ctx, cancel := c.withTimeout(ctx)
	defer cancel()
	if _, err := admin.Call(ctx, c.config.Admin, admin.EndRestore, restore); err != nil {
		return fmt.Errorf("record the end of the restore at the active controller: %w", err)
	}
	return nil
}
