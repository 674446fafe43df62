package roomtest

import (
	"bytes"
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Client is the client's end of a WebSocket.
type Client struct {
	room        *Room
	connection  protocol.SocketKey
	request     roomd.Request // of its upgrade, with the claims of its last token
	session     *session      // or nil
	isAccepted  bool          // on connection
	tags        []string
	received    []*protocol.Output
	relay       *protocol.Relay
	closeStatus roomd.CloseStatus
}

// Connect opens an anonymous WebSocket to the root.
func (r *Room) Connect() *Client { return r.ConnectWith(roomd.Request{}) }

// ConnectWith opens a WebSocket with the given upgrade request, whose Path addresses
// a child. If the room refuses it, the client's [Client.CloseStatus] says why.
func (r *Room) ConnectWith(request roomd.Request) *Client {
	client := &Client{room: r, connection: r.gateway.allocateConnection(), request: request}
	r.gateway.clients[client.connection.ID] = client
	r.runInput(newRequestEvent(protocol.EventOpen, client.connection.ID, request))
	return client
}

// SendRequest sends an HTTP request, whose Method defaults to GET.
func (r *Room) SendRequest(request roomd.Request) roomd.Response {
	r.runInput(newRequestEvent(protocol.EventRequest, r.gateway.allocateConnection().ID, request))
	return r.gateway.lastResponse
}

func newRequestEvent(kind protocol.EventKind, id protocol.SocketID, source roomd.Request) protocol.Event {
	request := &protocol.Request{
		Method:       cmp.Or(source.Method, http.MethodGet),
		Path:         source.Path,
		Query:        source.Query.Encode(),
		RemoteAddr:   source.RemoteAddr,
		Subject:      source.Subject,
		Claims:       source.Claims,
		ClaimsDigest: auth.HashClaims(source.Claims),
	}
	for name, values := range source.Header {
		for _, value := range values {
			request.Header = append(request.Header, protocol.HeaderField{Name: name, Value: value})
		}
	}
	if source.Subprotocol != "" {
		request.Header = append(request.Header, protocol.HeaderField{Name: protocol.SubprotocolHeader, Value: source.Subprotocol})
	}
	return protocol.Event{Kind: kind, Socket: id, Request: request, Payload: source.Body}
}

// Send sends a frame. It fails the test if the socket is closed.
func (c *Client) Send(frame roomd.Frame) {
	if !c.IsOpen() {
		c.room.t.Helper()
		c.room.t.Fatalf("roomtest: Send on a socket that closed with status %+v", c.closeStatus)
	}
	switch payload := bytes.Clone(frame.Data); c.relay.ClassifyFrame(payload, frame.Binary) {
	case protocol.FrameEvent:
		if !c.isRepetition(payload) {
			c.room.runInput(protocol.Event{Kind: protocol.EventFrame, Socket: c.connection.ID, Binary: frame.Binary, Payload: payload})
		}
	case protocol.FramePresence:
		c.room.storePresence(protocol.PresenceValue{
			Source: c.getKey(), Scope: c.relay.Scope, Binary: frame.Binary, Payload: c.relay.AppendPresence(nil, payload, c.getKey(), streamID),
		})
	}
}

func (c *Client) isRepetition(payload []byte) bool {
	author, isFound := c.relay.FindAuthor(payload)
	if !isFound {
		return false
	}
	for _, other := range c.room.gateway.clients {
		if value := c.room.presence[other.getKey()]; other != c && value != nil && c.relay.IsValueOf(value, author) {
			return true
		}
	}
	return false
}

// getKey returns the socket's first connection, which is the key of its presence.
func (c *Client) getKey() protocol.SocketKey {
	if c.session != nil && c.session.rebind.Count > 0 {
		return c.session.rebind.Origin
	}
	return c.connection
}

// SendText sends a text frame.
func (c *Client) SendText(text string) {
	c.room.t.Helper()
	c.Send(roomd.Text(text))
}

// Receive returns the frames that have arrived since the previous call, other than presence.
func (c *Client) Receive() (frames []roomd.Frame) {
	for _, output := range c.received {
		frames = append(frames, copyFrame(output))
	}
	c.received = nil
	return frames
}

// ReceiveText is like [Client.Receive], and returns the payloads as strings.
func (c *Client) ReceiveText() (texts []string) {
	for _, frame := range c.Receive() {
		texts = append(texts, string(frame.Data))
	}
	return texts
}

// ListPresence returns the presence on which the client converges: the latest value
// of each other open socket of its object or an ancestor, in the order in which they connected.
// With [roomd.PresenceRelay.Echo] that includes its own.
func (c *Client) ListPresence() (frames []roomd.Frame) {
	for _, key := range slices.SortedFunc(maps.Keys(c.room.presence), protocol.SocketKey.Compare) {
		if value := c.room.presence[key]; value.IsVisibleTo(c.tags) && (key != c.getKey() || c.relay != nil && c.relay.Echo) {
			frames = append(frames, roomd.Frame{Data: value.Payload, Binary: value.Binary})
		}
	}
	return frames
}

// Close closes the socket from the client's side, unless it is closed. The code
// [roomd.CloseAbnormal] stands for a lost connection that the client does not resume.
func (c *Client) Close(code int, reason string) {
	if c.IsOpen() {
		c.closeStatus = roomd.CloseStatus{Code: cmp.Or(code, roomd.CloseNoStatus), Reason: reason}
		delete(c.room.gateway.clients, c.connection.ID)
		c.room.gateway.closingClient = c
		c.room.runInput(protocol.Event{
			Kind: protocol.EventClose, Socket: c.connection.ID, Code: protocol.CloseCode(c.closeStatus.Code), Payload: []byte(reason),
			HasNoPresence: c.room.presence[c.getKey()] == nil,
		})
	}
}

// IsOpen reports whether the room accepted the socket and neither side has closed it.
func (c *Client) IsOpen() bool { return c.closeStatus.Code == 0 }

// CloseStatus returns why the socket closed, or the zero value while it is open.
func (c *Client) CloseStatus() roomd.CloseStatus { return c.closeStatus }
