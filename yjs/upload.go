package yjs

import (
	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// upload is an update above MaxApplySize, whose frame takes several turns. Only the last one publishes
// and acknowledges it, because editors repair, and thereby damage, incomplete content.
//
// The frame is unhandled until then, so nothing can confirm it, and its gateway sends it to the next owner after a
// crash. If a turn fails, the author closes as after any frame, and the alarm deletes what earlier turns wrote.
type upload struct {
	authorID string
	// received is the frame's update, and admitted is what the document stores of it.
	received, admitted update.Update
	counting           counting
	// wasCompacting says that deleted content was still being removed before the upload.
	wasCompacting bool
}

// beginUpload writes the first part of an admitted update.
func (d *document) beginUpload(object roomd.Object, author client, received, admitted update.Update) error {
	wasCompacting := d.store.IsFreeingSpace()
	begin := func() error { return d.store.BeginUpload(object, admitted) }
	if err := docstore.WriteAdmitted(object, admitted, begin); err != nil {
		return err
	}
	d.upload = &upload{authorID: author.ID(), received: received, admitted: admitted, counting: author.counting, wasCompacting: wasCompacting}
	if err := d.scheduleStep(object); err != nil {
		return err
	}
	return d.continueUpload(object, author)
}

// continueUpload stores nothing in the last turn, which leaves that turn's size limit to OnUpdate.
func (d *document) continueUpload(object roomd.Object, author client) error {
	received, admitted, wasCompacting := d.upload.received, d.upload.admitted, d.upload.wasCompacting
	if !d.store.IsUploadWritten() {
		writePart := func() error { return d.store.ContinueUpload(object.Storage()) }
		if err := docstore.WriteAdmitted(object, admitted, writePart); err != nil {
			return err
		}
		return app.ErrContinueFrame
	}
	author.counting = d.upload.counting
	d.upload = nil
	if err := d.store.FinishUpload(object); err != nil {
		return err
	}
	if err := d.finishAppend(object, author.Socket, admitted, wasCompacting); err != nil {
		return err
	}
	return d.finishUpdate(object, author, received)
}

// abortUpload follows a failed turn of an upload, or the loss of its instance.
func (d *document) abortUpload(object roomd.Object) error {
	d.upload = nil
	return d.store.AbortUpload(object.Storage())
}
