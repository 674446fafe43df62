package yjs

import (
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// selectViewerStatus returns the answer to the changes of a Hocuspocus viewer, which are never stored.
//
// An acknowledgment must mean that the document has all that the viewer sees. The answer to a state vector also has the
// deletions that the viewer derived from others' updates, which are no unsaved change, unlike those of its user.
func (d *document) selectViewerStatus(object roomd.Object, messageType message.Type, changes update.Update) (message.Type, error) {
	if changes.IsEmpty() {
		return message.UpdateStored, nil
	}
	if messageType != message.SyncStep2 || len(changes.Runs) > 0 {
		return message.UpdateRejected, nil
	}
	isMarker := func(deletion update.Range) bool { return deletion.End() >= minMarkerLength }
	deletions := slices.DeleteFunc(slices.Clone(changes.Deletions), isMarker)
	switch isDerived, err := d.store.ImpliesDeletions(object.Storage(), deletions, object.Now(), jobTimeout/2); {
	case errors.Is(err, docstore.ErrNotReady):
		return "", app.ErrContinueFrame
	case isDerived:
		return message.UpdateStored, nil
	default:
		return message.UpdateRejected, err
	}
}
