package yjs

import (
	"errors"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// An upload stores an update that exceeds MaxApplySize, over several turns. Only the last one
// publishes and acknowledges it, because editors repair, and thereby damage, incomplete content.

// authorKey holds the ID of the socket that sent the upload.
const authorKey = "a"

func (d *document) beginUpload(object roomd.Object, author roomd.Socket, changes update.Update) error {
	if d.store.IsUploading() {
		return roomd.Refuse(roomd.CloseTryAgainLater, "yjs: another large update is being stored")
	}
	d.upload = &changes
	storage := object.Storage()
	return errors.Join(storage.Put(authorKey, []byte(author.ID())), d.store.BeginUpload(storage, changes), d.scheduleStep(object))
}

func (d *document) continueUpload(object roomd.Object) error {
	err := d.store.ContinueUpload(object.Storage(), func(size int) error { return checkSpace(object, *d.upload, size) })
	if errors.Is(err, roomd.ErrLimitExceeded) {
		return d.abortUpload(object, func(author client) error { return author.Close(CloseTooLarge, err.Error()) })
	}
	if err != nil || d.store.IsUploading() {
		return err
	}
	changes := *d.upload
	var authorSocket roomd.Socket
	err = d.endUpload(object, func(author client) error {
		authorSocket = author.Socket
		return author.sendStatus(message.UpdateStored)
	})
	if err != nil {
		return err
	}
	return d.finishAppend(object, authorSocket, changes)
}

// restartUpload asks the author to resend an update that was lost with the previous instance.
func (d *document) restartUpload(object roomd.Object) error {
	return d.abortUpload(object, func(author client) error {
		content, err := d.readCopy(object)
		if err != nil {
			return err
		}
		return author.requestMissing(content)
	})
}

func (d *document) abortUpload(object roomd.Object, notifyAuthor func(client) error) error {
	if err := d.store.AbortUpload(object.Storage()); err != nil {
		return err
	}
	return d.endUpload(object, notifyAuthor)
}

// endUpload calls notifyAuthor if the author is still connected.
func (d *document) endUpload(object roomd.Object, notifyAuthor func(client) error) error {
	d.upload = nil
	socketID, err := object.Storage().Get(authorKey)
	if err := errors.Join(err, object.Storage().Delete(authorKey)); err != nil {
		return err
	}
	socket, err := object.GetSocket(string(socketID))
	if errors.Is(err, roomd.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	author, err := loadClient(socket)
	if err != nil {
		return err
	}
	return notifyAuthor(author)
}
