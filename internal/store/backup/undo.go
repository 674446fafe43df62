package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// A room of one part is replaced by one commit. A larger room needs several, so the restore first makes an undo
// copy of its keys, in a key range of the same room that no host uses. The commit of the last part deletes that copy.
//
// A room therefore has one whole content after every commit. If undoMarkerKey exists, that is the
// undo copy, and otherwise it is the ordinary keys. No host can acquire the room while it has a copy.
const (
	undoMarkerKey = "\xff"
	undoKeyPrefix = "\xff\x00"
	undoPageBytes = 256 << 10
)

var (
	contentDeletion  = protocol.Write{Kind: protocol.WriteDeleteRange, Value: []byte(undoMarkerKey)}
	undoCopyDeletion = protocol.Write{Kind: protocol.WriteDeleteRange, Key: []byte(undoMarkerKey)}
	// reserveRequest lets a store that is low on space accept a commit from its budget for migrations.
	// Like a migration, an abort must finish before the room can be read.
	reserveRequest = protocol.Write{Kind: protocol.WriteDelete, Key: []byte(app.MigrationMarkerKey)}
)

// AbortReport is the outcome of [Client.AbortRestore].
type AbortReport struct {
	// ReleasedCount counts the rooms that are available again.
	ReleasedCount int `json:"released_count"`
	// IncompleteRooms had no keys before the restore. They stay unavailable, because a later restore would skip them if they were released empty.
	IncompleteRooms []protocol.RoomID `json:"incomplete_rooms,omitempty"`
	// ReplacedRooms are available again, but with the restored content, because their last part had been committed.
	ReplacedRooms []protocol.RoomID `json:"replaced_rooms,omitempty"`
	// UnverifiedRooms stay unavailable, because an earlier release began their restore and may have left them partial.
	UnverifiedRooms []protocol.RoomID `json:"unverified_rooms,omitempty"`
}

// AbortRestore makes the rooms of input available again that an interrupted [Client.RestoreRooms] has left
// unavailable. Each has its previous content, unless the report names it.
func (c *Client) AbortRestore(ctx context.Context, input io.Reader, options RestoreOptions) (report AbortReport, err error) {
	r := c.newRestorer(RestoreOptions{}, chooseAbortEpoch)
	unfinished := c.status.Load().UnfinishedRestore
	rooms, roomContext := errgroup.WithContext(ctx)
	rooms.SetLimit(maxConcurrentRooms)
	abortRoom := func(id protocol.RoomID) {
		rooms.Go(func() error {
			room := roomWriter{restorer: r, id: id}
			if err := room.abortRestore(roomContext, &report); err != nil {
				return fmt.Errorf("room %q: %w", id, err)
			}
			return nil
		})
	}
	var readError error
	if options.Target != "" { // input may lack the room, as without the import's --from or --at.
		abortRoom(options.Target)
	} else {
		readError = readParts(input, func(part *protocol.RoomPart) error {
			if !part.Page.More && options.isSelected(part.Room) {
				abortRoom(part.Room)
			}
			return context.Cause(roomContext)
		})
	}
	err = cmp.Or(rooms.Wait(), readError)
	if err == nil && options.Source == "" && unfinished != nil {
		err = c.recordEnd(ctx, *unfinished)
	}
	slices.Sort(report.IncompleteRooms)
	slices.Sort(report.ReplacedRooms)
	slices.Sort(report.UnverifiedRooms)
	return report, err
}

func (w *roomWriter) abortRestore(ctx context.Context, report *AbortReport) error {
	result, err := w.submitCommand(ctx, protocol.Command{Operation: protocol.OpInspect, Room: w.id})
	if err != nil {
		return err
	}
	if w.header = result.Header; !w.header.IsRestoring() {
		return w.fenceEarlierOwners(ctx)
	}
	if err := w.acquireRoom(ctx, nil); err != nil || w.isSkipped {
		return err
	}
	state, isReleased := decodeContentState(w.header), false
	if state != contentUnknown {
		if isReleased, err = w.revertAndRelease(ctx, state); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isReleased {
		report.ReleasedCount++
	}
	switch {
	case state == contentUnknown:
		report.UnverifiedRooms = append(report.UnverifiedRooms, w.id)
	case state == contentReplaced:
		report.ReplacedRooms = append(report.ReplacedRooms, w.id)
	case !isReleased:
		report.IncompleteRooms = append(report.IncompleteRooms, w.id)
	}
	return nil
}

// revertAndRelease does not release a room that had no previous content.
func (w *roomWriter) revertAndRelease(ctx context.Context, state contentState) (isReleased bool, _ error) {
	if err := w.revertToUndoCopy(ctx); err != nil {
		return false, err
	}
	if state == contentPrevious {
		if hasContent, err := w.hasKeyInRange(ctx, "", undoMarkerKey); !hasContent {
			return false, err
		}
		if err := w.recordAbort(ctx); err != nil {
			return false, err
		}
	}
	_, err := w.submitAsOwner(ctx, w.buildRelease()) // a resent copy is fenced if a host already has the room
	return err == nil, err
}

// recordAbort lets the room's Yjs documents tell a counted epoch from that of a completed restore by an earlier release.
func (w *roomWriter) recordAbort(ctx context.Context) error {
	if !w.header.Epoch.IsCounted() {
		return nil
	}
	metadata := w.header.Metadata
	state, err := metadata.DecodeHostState()
	if err != nil {
		return fmt.Errorf("the room's host state is not in format %d", protocol.HostStateFormat)
	}
	state.AbortEpoch = w.header.Epoch
	metadata.HostState = wire.Append(nil, &state)
	return w.commitBatch(ctx, protocol.Batch{Metadata: &metadata})
}

// ensureUndoCopy keeps a complete copy of an interrupted restore, and overwrites a partial one with the same keys.
func (w *roomWriter) ensureUndoCopy(ctx context.Context) error {
	if hasCopy, err := w.hasKeyInRange(ctx, undoMarkerKey, undoKeyPrefix); err != nil || hasCopy {
		return err
	}
	if err := w.copyKeys(ctx, protocol.KeyRange{End: []byte(undoMarkerKey)}, undoKeyPrefix); err != nil {
		return err
	}
	return w.commitWrites(ctx, protocol.Write{Kind: protocol.WritePut, Key: []byte(undoMarkerKey)})
}

// revertToUndoCopy replaces the room's keys with a complete undo copy, and deletes a partial one.
func (w *roomWriter) revertToUndoCopy(ctx context.Context) error {
	hasCopy, err := w.hasKeyInRange(ctx, undoMarkerKey, undoKeyPrefix)
	if err != nil {
		return err
	}
	if hasCopy {
		if err := w.commitWrites(ctx, contentDeletion); err != nil {
			return err
		}
		if err := w.copyKeys(ctx, protocol.KeyRange{Start: []byte(undoKeyPrefix)}, "", reserveRequest); err != nil {
			return err
		}
	}
	return w.commitWrites(ctx, undoCopyDeletion)
}

// copyKeys copies the keys of source, and replaces their prefix source.Start with targetPrefix. Each commit also has extraWrites.
func (w *roomWriter) copyKeys(ctx context.Context, source protocol.KeyRange, targetPrefix string, extraWrites ...protocol.Write) error {
	prefixSize := len(source.Start)
	source.MaxBytes = undoPageBytes
	for {
		result, err := w.executeAsOwner(ctx, protocol.Command{Operation: protocol.OpLoad, Range: source})
		entries := result.Page.Entries
		if err != nil || len(entries) == 0 {
			return err
		}
		writes := make([]protocol.Write, len(entries))
		for index, entry := range entries {
			writes[index] = protocol.Write{Kind: protocol.WritePut, Key: append([]byte(targetPrefix), entry.Key[prefixSize:]...), Value: entry.Value}
		}
		if err := w.commitWrites(ctx, slices.Concat(writes, extraWrites)...); err != nil || !result.Page.More {
			return err
		}
		source.Start = slices.Concat(entries[len(entries)-1].Key, []byte{0})
	}
}

func (w *roomWriter) hasKeyInRange(ctx context.Context, start, end string) (bool, error) {
	keys := protocol.KeyRange{Start: []byte(start), End: []byte(end), MaxBytes: 1}
	result, err := w.executeAsOwner(ctx, protocol.Command{Operation: protocol.OpLoad, Range: keys})
	return len(result.Page.Entries) > 0, err
}

func (w *roomWriter) commitWrites(ctx context.Context, writes ...protocol.Write) error {
	return w.commitBatch(ctx, protocol.Batch{Writes: writes})
}
