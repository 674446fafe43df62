package gateway

import (
	"bytes"
	"net/http"
	"strings"

	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// awaitIDMessage upgrades a socket whose path is only /rooms/TYPE, if that type accepts the ID in a message.
func (c *httpConn) awaitIDMessage() (isHandled bool) {
	typeName, hasPrefix := strings.CutPrefix(strings.TrimSuffix(c.request.URL.Path, "/"), "/rooms/")
	c.room = protocol.RoomID(typeName + "/")
	if !hasPrefix || c.room.Name() != "" || c.forwarded.Session != "" {
		return false
	}
	if c.refuseIfUnsearchable() {
		return true
	}
	if !c.worker.getTypeSettings(c.room).AcceptsIDMessage {
		return false
	}
	c.applyTypeSettings()
	c.upgradeBeforeAdmission(httpReadingID)
	return true
}

// readIDMessage leaves c.input intact, since the room gets every message.
func (c *httpConn) readIDMessage() {
	message, rest, err := c.decoder.Decode(bytes.Clone(c.input[c.scannedSize:])) // Decode unmasks in place
	for err == nil && (message.Opcode == websocket.OpPing || message.Opcode == websocket.OpPong) {
		message, rest, err = c.decoder.Decode(rest)
	}
	c.scannedSize = len(c.input)
	if message.Opcode == websocket.OpNone {
		if err != nil || !c.tryHoldEarlyInput() {
			c.refuseRequest(refuseEarlyInput)
		}
		return
	}
	switch address, _ := hocuspocus.CutField(message.Payload); {
	case address != nil && c.settings.SpeaksHocuspocus: // Other documents can follow an invalid address.
		c.serveDocuments(string(address))
	case len(address) == 0:
		c.rejectMissingID()
	default:
		c.routeToAddress(string(address))
	}
}

func (c *httpConn) rejectMissingID() {
	c.rejectInvalidRequest(httpwire.NewError(http.StatusBadRequest, "expected the room's ID in the path /rooms/TYPE/ID, or in the first message"))
}

// routeToAddress continues with the room that a message names.
func (c *httpConn) routeToAddress(address string) {
	c.setRoomPath(c.room.Type(), hocuspocus.ParseName(address))
	c.subprotocol = "" // admission selects it again, for the room's request
	if err := c.describeRequest(); err != nil {
		c.rejectInvalidRequest(err)
	} else {
		c.forwardMessageAddress(address)
		c.routeRequest()
	}
}
