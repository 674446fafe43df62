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

// checkErasable refuses an ID that no client can name, which would pass for a pruned room, unless an import has stored that room.
func checkErasable(ctx context.Context, client *backup.Client, application app.Application, room protocol.RoomID) (exists bool, err error) {
	if exists, err = client.HasRoom(ctx, room); exists || err != nil {
		return exists, err
	}
	if err := checkAddressable(room); err != nil {
		return false, err
	}
	return false, checkTypeExists(ctx, client, application, room)
}

// checkTypeExists fails unless application defines the type of room, or the cluster stores a room of that type.
func checkTypeExists(ctx context.Context, client *backup.Client, application app.Application, room protocol.RoomID) error {
	if slices.ContainsFunc(application.RoomTypes(), func(roomType protocol.RoomType) bool { return roomType.Name == room.Type() }) {
		return nil
	}
	list, err := client.ListRooms(ctx, protocol.RoomID(room.Type()+"/"), "", 1)
	if err == nil && len(list.Rooms) == 0 {
		return newUsageError("invalid ROOM %q: expected TYPE/ID, and neither this program nor any stored room has type %q", room, room.Type())
	}
	return err
}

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

// cleanupScan is the result of reading one state of a room.
type cleanupScan struct {
	cleanups []app.StoredCleanup
	// uncleanObjects has the paths of the objects that hold deleted data and have no cleanup.
	uncleanObjects []string
	// check, unless nil, is that of the object whose keys are being collected.
	check *app.ErasureCheck
	keys  []app.StoredKey
}

// listCleanups fails if an object holds deleted data without a cleanup, as one that an earlier release wrote can.
func listCleanups(ctx context.Context, client *backup.Client, inspector app.Inspector, room protocol.RoomID) ([]app.StoredCleanup, error) {
	var s cleanupScan
	var decoder app.EntryDecoder
	err := client.ReadRoom(ctx, room, func(part *protocol.RoomPart) error {
		if part.Index == 0 {
			s = cleanupScan{}
			decoder = inspector.NewEntryDecoder(room.Type())
		}
		for _, entry := range part.Page.Entries {
			decoded, err := decoder.DecodeEntry(entry)
			if err == nil {
				err = s.addEntry(decoded)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, backup.ErrMissingRoom) {
		return nil, err
	}
	if err := s.finishCheck(); err != nil {
		return nil, err
	}
	if len(s.uncleanObjects) > 0 {
		return nil, fmt.Errorf("objects %q of %s hold deleted content and are not discarding it; open each on a host of this release, and repeat the command", s.uncleanObjects, room)
	}
	return s.cleanups, nil
}

func (s *cleanupScan) addEntry(decoded any) (err error) {
	switch entry := decoded.(type) {
	case app.StoredCleanup:
		s.cleanups = append(s.cleanups, entry)
	case app.ErasureCheck:
		err = s.finishCheck()
		s.check = &entry
	case app.StoredKey:
		if s.check != nil && s.check.Object == entry.Object {
			s.keys = append(s.keys, entry)
		}
	}
	return err
}

func (s *cleanupScan) finishCheck() error {
	check, keys := s.check, s.keys
	s.check = nil
	s.keys = nil
	if check == nil {
		return nil
	}
	hasDeletedData, err := check.HasDeletedData(keys)
	if err != nil {
		return fmt.Errorf("check object %q for deleted content: %w", check.Object, err)
	}
	if hasDeletedData {
		s.uncleanObjects = append(s.uncleanObjects, check.Object)
	}
	return nil
}

// printErasure says what has been erased, and what stays. Its JSON is the list of stores, so the remainders go to standard error.
func printErasure(c *adminCommand, room protocol.RoomID, existed bool, erasure backup.Erasure) error {
	locations := joinNodeIDs(erasure.Stores)
	if erasure.Backups == nil {
		c.printProgress("Continuous backups and the room's ID are erased only from stored format %d on; repeat the command then.", protocol.Format6)
	} else {
		if count := erasure.Backups.ErasedCount; count > 0 {
			locations += fmt.Sprintf(", and from %d of the continuous backups", count)
		}
		if count := erasure.Backups.StoppedCount; count > 0 {
			c.printProgress("Stopped continuous backups: %d. Each keeps the data until it runs again.", count)
		}
		if !erasure.IsIDErased {
			c.printProgress("The room still exists, so its ID stays. If it has deleted itself, repeat the command 2 minutes after its last message or task.")
		}
	}
	switch {
	case !existed:
		return c.printSummary(erasure.Stores, "No room %s exists, so check the ID. If it was pruned, its data has been erased from %s.", room, locations)
	case erasure.IsIDErased:
		return c.printSummary(erasure.Stores, "Erased the deleted data of %s and its ID from %s.", room, locations)
	}
	return c.printSummary(erasure.Stores, "Erased the deleted data of %s from %s.", room, locations)
}
