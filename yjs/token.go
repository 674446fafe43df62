package yjs

import (
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// rejectedTag marks a viewer whose copy has changes that the document has ignored.
const rejectedTag = "yjs:rejected"

// applyToken implements [roomd.Type.OnToken].
func applyToken(object roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	d, err := roomd.GetInstance[*document](object)
	if err != nil {
		return err
	}
	c, err := loadClient(socket)
	if err != nil {
		return err
	}
	if d.pendingRevocations[c.Subject()] {
		return c.denyAccess(CloseForbidden, errRevoked)
	}
	switch access, reason, err := d.authorizeRequest(object, request); {
	case err != nil:
		return err
	case access == NoAccess:
		return c.denyAccess(CloseForbidden, reason)
	case min(access, ReadWrite) != c.access:
		return assignCloseCode(d.changeAccess(object, c, min(access, ReadWrite)))
	}
	return c.sendScope()
}

// changeAccess closes c if only a new handshake can make its provider's count of unsynced changes right again.
func (d *document) changeAccess(object roomd.Object, c client, access Access) error {
	tags, err := c.GetTags()
	if err != nil {
		return err
	}
	_, awaitsStatus := d.recountTimes[c.ID()]
	mayHaveIgnoredChanges := slices.Contains(tags, rejectedTag) || awaitsStatus || !c.isHocuspocus()
	if c.phase != phaseSynced || c.resync != resyncIdle || access == ReadWrite && mayHaveIgnoredChanges {
		return c.Close(roomd.CloseTryAgainLater, "yjs: reconnect to synchronize with the new access")
	}
	if access == ReadWrite { // An editor gets the marker before its first edit.
		if err := d.ensureMarker(object); err != nil {
			return err
		}
		err = c.sendMessage(message.Update, d.marker.addTo(update.Update{}).Encode())
	}
	c.access = access
	return errors.Join(err, c.saveAttachment(), c.sendScope())
}

// sendScope tells a Hocuspocus provider its access.
func (c client) sendScope() error {
	if !c.isHocuspocus() {
		return nil
	}
	return c.sendMessage(message.Authenticated, []byte(hocuspocusScopes[c.access]))
}
