package gateway

import (
	"cmp"
	"errors"

	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxPendingAuthorizations bounds a worker's concurrent calls of Config.Authorize.
const maxPendingAuthorizations = 4096

// serveRequest runs on the room's worker. A signature takes as long to verify as
// many edits take to forward, and its key may have to be fetched, so authorization
// runs off the loop.
func (c *httpConn) serveRequest() {
	switch w := c.worker; {
	case c.state == httpClosed:
	case w.config.Authorize == nil:
		c.admitRequest(nil)
	case w.authorizationCount >= maxPendingAuthorizations:
		c.refuseRequest(refuseJoins)
	default:
		var err error
		w.authorizationCount++
		w.loop.Go(func() { err = w.config.Authorize(c.room, c.request, c.forwarded) }, func() {
			w.authorizationCount--
			c.authorizedAt = w.loop.Now()
			c.admitRequest(err)
		})
	}
}

// admitRequest is the last step before a room learns of the request.
func (c *httpConn) admitRequest(authorizationError error) {
	c.applyTypeSettings()
	settingsRefusal, lacksSettings := c.worker.findSettingsRefusal(c.room.Type())
	switch w := c.worker; {
	case c.state == httpClosed:
	case lacksSettings && !w.isDraining && (authorizationError == nil || c.isUpgrade): // They also decide how a socket is refused.
		c.refuseRequest(settingsRefusal)
	case c.needsTokenSearch(authorizationError):
		c.beginTokenSearch(authorizationError)
	case errors.Is(authorizationError, auth.ErrUnavailable):
		c.refuseRequest(refuseKeyUnavailable)
	case errors.Is(authorizationError, auth.ErrNoToken) && c.canSendToken() && c.refuseIfUnsearchable():
	case authorizationError != nil:
		c.refuseUnauthorized(authorizationError)
	case w.isDraining:
		c.refuseRequest(refuseDraining)
	case int(w.gateway.connectionCount.Load()) > w.config.MaxSockets:
		c.refuseRequest(refuseGatewayFull)
	case w.isUnknownType(c.room.Type()):
		c.refuseRequest(closeUnknownType)
	case c.isUpgrade && w.overload.RefusesJoins():
		c.refuseRequest(refuseDegraded)
	case c.isTransferLate():
		c.refuseRequest(refuseLateTransfer)
	case c.isUpgrade:
		c.queueJoin()
	default:
		c.beginBody()
	}
}

func (w *worker) getTypeSettings(room protocol.RoomID) protocol.TypeSettings {
	return w.typeSettings[room.Type()]
}

func (w *worker) getMaxMessageSize(room protocol.RoomID) int {
	return cmp.Or(int(w.getTypeSettings(room).MaxMessageSize), w.config.MaxFrameSize)
}
