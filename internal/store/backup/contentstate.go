package backup

import (
	"context"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// contentState says what a restoring room would serve after an abort, which is its undo copy if it has one.
type contentState uint8

const (
	// contentUnknown may be partial. An earlier release began the restore, and left no undo copy.
	contentUnknown contentState = iota
	// contentPrevious is what the room had when it was last available.
	contentPrevious
	// contentReplaced is complete, and from a backup. Only the release of the room is missing.
	contentReplaced
)

// A restore can be killed right after OpRestore, which stores nothing of its choice but the owner. The owner
// therefore has the contentState at the acquisition: its upper half is ownerTag plus that state, and the rest is random.
const (
	ownerTag      = 0x72737400
	ownerTagShift = 32
)

func encodeOwner(runID uint32, state contentState) protocol.Incarnation {
	return (ownerTag+protocol.Incarnation(state))<<ownerTagShift | protocol.Incarnation(runID)
}

// decodeContentState uses only header. A room that is not restoring has its previous content.
func decodeContentState(header *protocol.RoomHeader) contentState {
	switch tagged := header.Owner>>ownerTagShift - ownerTag; {
	case !header.IsRestoring():
		return contentPrevious
	case decodeLastRestore(header).Writer == header.Owner:
		return contentReplaced
	case tagged <= protocol.Incarnation(contentReplaced):
		return contentState(tagged)
	default:
		return contentUnknown
	}
}

// readContentState also recognizes the undo copy of a release without tagged owners. It reads under the epoch of w.header.
func (w *roomWriter) readContentState(ctx context.Context) (contentState, error) {
	if state := decodeContentState(w.header); state != contentUnknown || w.header.Owner>>ownerTagShift == ownerTag {
		return state, nil
	}
	if hasCopy, err := w.hasKeyInRange(ctx, undoMarkerKey, ""); !hasCopy {
		return contentUnknown, err
	}
	return contentPrevious, nil
}

// decodeLastRestore returns the zero value if the room has no readable record.
func decodeLastRestore(header *protocol.RoomHeader) protocol.RestoreRecord {
	state, err := header.Metadata.DecodeHostState()
	if err != nil {
		return protocol.RestoreRecord{}
	}
	return state.LastRestore
}
