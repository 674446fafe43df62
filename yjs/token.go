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
	case access == NoAccess && c.hasSentToken && c.awaitsSyncStep2: // The provider may have queued this token before that of its handshake.
		return c.Close(roomd.CloseTryAgainLater, "yjs: a second token in the handshake was refused; reconnect with a current one")
	case access == NoAccess:
		return c.denyAccess(CloseForbidden, reason)
	case c.phase == phaseOpen && !c.hasSentToken:
		return c.setHandshakeAccess(object, min(access, ReadWrite))
	case min(access, ReadWrite) != c.access:
		return assignCloseCode(d.changeAccess(object, c, min(access, ReadWrite)))
	}
	return c.sendScope()
}

// setHandshakeAccess replaces the access of the URL's token, under which nothing has been stored. The token message follows.
func (c client) setHandshakeAccess(object roomd.Object, access Access) (err error) {
	if c.access = access; access != ReadWrite {
		c.requirement = requiresNothing
		_, err = takeEarlyUpdates(object, c.ID())
	}
	return errors.Join(err, c.saveAttachment())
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
