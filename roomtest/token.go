package roomtest

import (
	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// RefreshToken presents a new token with the Claims of request, as a gateway does. The room gets the socket's upgrade request with those
// claims in [roomd.Type.OnToken]. Without OnToken, other claims close the socket with 1013. Another Subject closes it with 1008.
// If Subject or Path is empty, it is that of the socket. A later [Client.Resume] has these claims, even if the client has no connection now.
func (c *Client) RefreshToken(request roomd.Request) {
	if request.Path != "" && request.Path != c.request.Path {
		c.room.t.Helper()
		c.room.t.Fatalf("roomtest: RefreshToken has the Path %q; expected the socket's, %q", request.Path, c.request.Path)
	}
	if request.Subject != "" && request.Subject != c.request.Subject {
		c.Close(roomd.ClosePolicyViolation, "not authorized: "+auth.ErrOtherSubject.Error())
		return
	}
	previousDigest := auth.HashClaims(c.request.Claims)
	c.request.Claims = request.Claims
	event := newRequestEvent(protocol.EventFrame, c.connection.ID, c.request)
	event.IsVolatile = true
	handlesTokens := c.room.host.Application.RoomTypes()[0].Settings.Decode().HandlesTokens
	if c.IsOpen() && (handlesTokens || event.Request.ClaimsDigest != previousDigest) {
		c.room.runInput(event)
	}
}
