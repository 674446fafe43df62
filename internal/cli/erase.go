package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup"
)

const (
	cleanupPollInterval = 500 * time.Millisecond
	// cleanupTimeout starts when the last of the awaited cleanups is first due.
	cleanupTimeout = time.Minute
)

// awaitCleanups returns once the room's current cleanups have ended. It ignores those that start later.
func awaitCleanups(c *adminCommand, client *backup.Client, inspector app.Inspector, room protocol.RoomID) error {
	pending, err := listCleanups(c.Context(), client, inspector, room)
	if err != nil || len(pending) == 0 {
		return err
	}
	c.printProgress("Waiting for %s to discard deleted content.", room)
	deadline := time.Now().Add(getCleanupDelay(pending) + cleanupTimeout)
	for len(pending) > 0 {
		if time.Now().After(deadline) {
			return fmt.Errorf("object %q of %s has not finished discarding deleted content; repeat the command", pending[0].Object, room)
		}
		select {
		case <-time.After(getCleanupDelay(pending) + cleanupPollInterval):
		case <-c.Context().Done():
			return context.Cause(c.Context())
		}
		current, err := listCleanups(c.Context(), client, inspector, room)
		if err != nil {
			return err
		}
		pending = slices.DeleteFunc(current, func(cleanup app.StoredCleanup) bool {
			return !slices.ContainsFunc(pending, cleanup.IsSameCleanup)
		})
	}
	return nil
}

// getCleanupDelay returns the time until all of cleanups are due.
func getCleanupDelay(cleanups []app.StoredCleanup) (delay time.Duration) {
	for _, cleanup := range cleanups {
		delay = max(delay, time.Until(cleanup.DueTime))
	}
	return delay
}

func listCleanups(ctx context.Context, client *backup.Client, inspector app.Inspector, room protocol.RoomID) (cleanups []app.StoredCleanup, err error) {
	var decoder app.EntryDecoder
	err = client.ReadRoom(ctx, room, func(part *protocol.RoomPart) error {
		if part.Index == 0 {
			cleanups, decoder = nil, inspector.NewEntryDecoder()
		}
		for _, entry := range part.Page.Entries {
			decoded, err := decoder.DecodeEntry(entry)
			if err != nil {
				return err
			}
			if cleanup, isCleanup := decoded.(app.StoredCleanup); isCleanup {
				cleanups = append(cleanups, cleanup)
			}
		}
		return nil
	})
	if errors.Is(err, backup.ErrMissingRoom) {
		return nil, nil
	}
	return cleanups, err
}
