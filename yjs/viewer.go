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

// The searches of a large document are spaced, so the answer to a viewer's SyncStep2 may have to wait for the next one.
// The socket then has a recount for that time, and the instance keeps the query, which replaces the close with an answer.
// An instance without the query, as after a move, closes the socket, and the provider repeats its SyncStep2.

// maxKeptRangeCount bounds the memory of one viewer's query.
const maxKeptRangeCount = 4096

// statusPostponed is the status of a SyncStep2 that answerViewerQuery answers later.
const statusPostponed message.Type = ""

// selectViewerStatus returns the answer to the changes of the Hocuspocus viewer c, which are never stored.
//
// An acknowledgment must mean that the document has all that the viewer sees. The answer to a state vector also has the
// deletions that the viewer derived from others' updates, which are no unsaved change, unlike those of its user.
func (d *document) selectViewerStatus(object roomd.Object, c client, messageType message.Type, changes update.Update) (message.Type, error) {
	if _, isScheduled := d.recountTimes[c.ID()]; isScheduled && messageType == message.SyncStep2 {
		if err := d.cancelRecount(object, c.ID()); err != nil { // The provider counts only its last SyncStep2.
			return "", err
		}
	}
	if changes.IsEmpty() {
		return message.UpdateStored, nil
	}
	if messageType != message.SyncStep2 || len(changes.Runs) > 0 {
		return message.UpdateRejected, nil
	}
	isMarker := func(deletion update.Range) bool { return deletion.End() >= minMarkerLength }
	query := d.store.NewDeletionQuery(slices.DeleteFunc(slices.Clone(changes.Deletions), isMarker))
	status, err := d.runViewerQuery(object, c, query)
	if errors.Is(err, docstore.ErrNotReady) {
		return "", app.ErrContinueFrame
	}
	return status, err
}

// runViewerQuery schedules another attempt if it returns statusPostponed without an error.
func (d *document) runViewerQuery(object roomd.Object, c client, query *docstore.DeletionQuery) (message.Type, error) {
	switch isDerived, retryTime, err := d.store.ImpliesDeletions(object.Storage(), query, object.Now(), jobTimeout/2); {
	case isDerived:
		return message.UpdateStored, nil
	case retryTime.IsZero():
		return message.UpdateRejected, err
	default:
		if query.CountRanges() <= maxKeptRangeCount {
			d.viewerQueries[c.ID()] = query
		}
		return statusPostponed, d.saveRecountTime(object, c.ID(), retryTime)
	}
}

// answerViewerQuery runs in the alarm, instead of the recount of socket.
func (d *document) answerViewerQuery(object roomd.Object, socket roomd.Socket, query *docstore.DeletionQuery) error {
	c, err := loadClient(socket)
	if err != nil || d.pendingRevocations[c.Subject()] {
		return err
	}
	status, err := d.runViewerQuery(object, c, query)
	if errors.Is(err, docstore.ErrNotReady) {
		d.viewerQueries[c.ID()] = query
		return d.saveRecountTime(object, c.ID(), object.Now().Add(recountDelay))
	} else if err != nil {
		return err
	}
	return c.sendViewerStatus(status)
}

func (c client) sendViewerStatus(status message.Type) error {
	if status == statusPostponed {
		return nil
	}
	return c.sendStatus(status)
}
