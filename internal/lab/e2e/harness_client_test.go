package e2e

import (
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/wsdial"
)

// whiteboardFrame has the fields of every frame that the tests send or receive.
type whiteboardFrame struct {
	Type    string            `json:"type,omitempty"`
	Op      string            `json:"op,omitempty"`
	ID      int               `json:"id,omitempty"`
	Object  string            `json:"object,omitempty"`
	Key     string            `json:"key,omitempty"`
	Value   string            `json:"value,omitempty"`
	Version int               `json:"version,omitempty"`
	Epoch   int               `json:"epoch,omitempty"`
	Entries map[string]string `json:"entries,omitempty"`
	Message string            `json:"message,omitempty"`
}

// whiteboardClient is a socket for use on the test's goroutine.
type whiteboardClient struct {
	*websocket.Conn
	t        *testing.T
	snapshot whiteboardFrame
}

func dialRoom(t *testing.T, gatewayURL, room string, options *websocket.DialOptions) *whiteboardClient {
	t.Helper()
	conn, _, err := wsdial.Dial(newContext(t), gatewayURL+"/rooms/"+room, options) //nolint:bodyclose // Dial closes it.
	require.NoError(t, err)
	conn.SetReadLimit(-1)
	t.Cleanup(func() { _ = conn.CloseNow() })
	return &whiteboardClient{Conn: conn, t: t}
}

// joinRoom connects and reads the first snapshot.
func joinRoom(t *testing.T, gatewayURL, room string) *whiteboardClient {
	t.Helper()
	client := dialRoom(t, gatewayURL, room, nil)
	client.snapshot = client.readFrame()
	require.Equal(t, "snapshot", client.snapshot.Type)
	return client
}

// readFrame returns the next frame that is not about presence.
func (c *whiteboardClient) readFrame() whiteboardFrame {
	c.t.Helper()
	for {
		var frame whiteboardFrame
		require.NoError(c.t, wsjson.Read(newContext(c.t), c.Conn, &frame))
		if frame.Type != "leave" {
			return frame
		}
	}
}

// sendRequest returns the reply to request, in a room that no other socket edits.
func (c *whiteboardClient) sendRequest(request whiteboardFrame) whiteboardFrame {
	c.t.Helper()
	require.NoError(c.t, wsjson.Write(newContext(c.t), c.Conn, request))
	return c.readFrame()
}

func (c *whiteboardClient) putEntry(key, value string) {
	c.t.Helper()
	require.Equal(c.t, "ack", c.sendRequest(whiteboardFrame{Op: "put", ID: 1, Key: key, Value: value}).Type)
}

// requireClose discards frames until the Close frame.
func (c *whiteboardClient) requireClose(expectedCode websocket.StatusCode, expectedReason string) {
	c.t.Helper()
	ctx := newContext(c.t)
	for {
		if _, _, err := c.Read(ctx); err != nil {
			var closeError websocket.CloseError
			require.ErrorAs(c.t, err, &closeError)
			require.Equal(c.t, expectedCode, closeError.Code, closeError.Reason)
			require.Contains(c.t, closeError.Reason, expectedReason)
			return
		}
	}
}
