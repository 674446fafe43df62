package gateway

import (
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// describeRequest validates c.request and derives c.room and c.forwarded from it.
func (c *httpConn) describeRequest() *httpwire.Error {
	request := c.request
	request.RemoteAddr = c.clientAddress.String()
	c.forwarded = &protocol.Request{Method: request.Method, RemoteAddr: request.RemoteAddr}
	if err := c.describeUpgrade(); err != nil {
		return err
	}
	target, err := httpwire.ParseTarget(request.URL, c.isUpgrade)
	switch {
	case request.Method == http.MethodConnect: // a proxy would take status 200 for the start of a tunnel
		return httpwire.NewError(http.StatusNotImplemented, "CONNECT is not supported")
	case err != nil:
		return err
	}
	request.URL.RawQuery = target.Query
	c.room, c.forwarded.Path, c.forwarded.Query = target.Room, target.Path, target.Query
	if request.Host != "" {
		request.Header.Set("Host", request.Host) // net/http moves it out of the header
	}
	for _, name := range slices.Sorted(maps.Keys(request.Header)) {
		if !isConnectionHeader(name) {
			for _, value := range request.Header[name] {
				c.forwarded.Header = append(c.forwarded.Header, protocol.HeaderField{Name: name, Value: value})
			}
		}
	}
	if c.forwarded.Session != "" {
		return c.describeSession()
	}
	return nil
}

// describeUpgrade validates a WebSocket handshake, and draws a session ID if it offers the subprotocol.
func (c *httpConn) describeUpgrade() *httpwire.Error {
	c.isUpgrade = websocket.IsUpgrade(c.request.Header)
	if !c.isUpgrade {
		return nil
	}
	if err := websocket.CheckUpgrade(c.request); errors.Is(err, websocket.ErrUnsupportedVersion) {
		return httpwire.NewError(http.StatusUpgradeRequired, "%v", err)
	} else if err != nil {
		return httpwire.NewError(http.StatusBadRequest, "%v", err)
	}
	if slices.Contains(websocket.ListSubprotocols(c.request.Header), subprotocol.Name) {
		c.subprotocol, c.forwarded.Session = subprotocol.Name, subprotocol.NewSessionID(c.worker.loop.Rand())
	}
	return nil
}

// applyTypeSettings looks up the settings of the room's type, and selects one of its subprotocols.
func (c *httpConn) applyTypeSettings() {
	c.settings = c.worker.getTypeSettings(c.room)
	for _, name := range c.settings.Subprotocols {
		if c.isUpgrade && c.subprotocol == "" && slices.Contains(websocket.ListSubprotocols(c.request.Header), name) {
			c.subprotocol = name
			c.forwarded.Header = append(c.forwarded.Header, protocol.HeaderField{Name: protocol.SubprotocolHeader, Value: name})
		}
	}
}

// describeSession moves the subprotocol's parameters out of the query that the application sees.
func (c *httpConn) describeSession() (failure *httpwire.Error) {
	forwarded := c.forwarded
	parameters, query, err := subprotocol.CutParameters(forwarded.Query)
	if err != nil {
		return httpwire.NewError(http.StatusBadRequest, "%v", err)
	}
	forwarded.Query, forwarded.Attempt, forwarded.CanTransfer = query, parameters.Attempt, parameters.CanTransfer
	if parameters.Session != "" {
		forwarded.Resume, forwarded.Session, forwarded.FallbackSession = true, parameters.Session, forwarded.Session
	}
	forwarded.CanReplay, forwarded.CanRefreshToken = parameters.CanReplay, parameters.CanRefreshToken
	if forwarded.Cursor, failure = parseCursor(parameters.Cursor); failure != nil {
		return failure
	}
	forwarded.Replaces, failure = parseTicket(parameters.Ticket)
	return failure
}

// isConnectionHeader reports whether the field with a canonical name concerns only
// the client's connection, so that it is neither given to nor taken from a room.
func isConnectionHeader(name string) bool {
	switch name {
	case "Connection", "Content-Length", "Expect", "Keep-Alive", "Te", "Trailer", "Transfer-Encoding", "Upgrade":
		return true
	}
	return strings.HasPrefix(name, "Sec-Websocket-")
}
