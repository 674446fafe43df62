package yjs_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// documentHost runs a document for the tests that set its room's epoch, stored format or history.
type documentHost struct {
	*apptest.Host
	t          *testing.T
	path       string
	lastSocket protocol.SocketID
	// isStorageFull refuses all puts but those of migrations.
	isStorageFull bool
}

func newDocumentHost(t *testing.T, rootType *roomd.Type, path string) *documentHost {
	application, err := roomd.NewApplication(rootType)
	require.NoError(t, err)
	return &documentHost{Host: apptest.NewHost(application, protocol.RoomID(rootType.Name+"/a"), slog.New(slog.DiscardHandler)), t: t, path: path}
}

func (h *documentHost) runEvent(input protocol.Event) []protocol.Output {
	input.Socket = h.lastSocket
	return h.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: input, IsStorageFull: h.isStorageFull, AcceptsMigrations: true}).Outputs
}

func (h *documentHost) sendRequest(method string, body []byte) protocol.Output {
	h.lastSocket++
	outputs := h.runEvent(protocol.Event{Kind: protocol.EventRequest, Request: &protocol.Request{Method: method, Path: h.path}, Payload: body})
	return outputs[len(outputs)-1]
}

func (h *documentHost) fetchCopy() update.Update {
	return decodeUpdate(h.t, h.sendRequest(http.MethodGet, nil).Payload)
}

// syncCopy runs the handshake of a new socket. It returns the client's resulting copy, and the close code or zero.
func (h *documentHost) syncCopy(content update.Update) (result update.Update, closeCode int) {
	sendMessage := func(messageType message.Type, payload []byte) []protocol.Output {
		return h.runEvent(protocol.Event{Binary: true, Payload: yWebsocket.Encode(messageType, payload)})
	}
	h.lastSocket++
	h.runEvent(protocol.Event{Kind: protocol.EventOpen, Request: &protocol.Request{Path: h.path}})
	for outputs := sendMessage(message.SyncStep1, content.ComputeStateVector().Encode()); len(outputs) > 0; outputs = outputs[1:] {
		if outputs[0].Kind == protocol.OutputClose {
			return content, int(outputs[0].Code)
		}
		switch messageType, payload, _ := yWebsocket.Decode(outputs[0].Payload); {
		case outputs[0].Kind != protocol.OutputSend:
		case messageType == message.SyncStep1:
			vector, err := update.DecodeStateVector(payload)
			require.NoError(h.t, err)
			outputs = append(outputs, sendMessage(message.SyncStep2, content.Diff(vector).Encode())...)
		case messageType == message.SyncStep2:
			content = update.Merge(content, decodeUpdate(h.t, payload))
		}
	}
	return content, 0
}

// runAtEachFormat runs test with markers that have a timestamp, and with markers that have a position.
func runAtEachFormat(t *testing.T, test func(*testing.T, protocol.Format)) {
	t.Helper()
	for _, format := range []protocol.Format{protocol.FormatEpochPrefixes, protocol.LatestFormat} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { test(t, format) })
	}
}

func newHostAtFormat(t *testing.T, format protocol.Format, rootType *roomd.Type, path string) *documentHost {
	host := newDocumentHost(t, rootType, path)
	host.Format = format
	return host
}

// getRefusalCode returns the close code of a stale copy in a shard that has had a forced recovery at format.
func getRefusalCode(format protocol.Format) int {
	if format < protocol.Format6 {
		return yjs.CloseUnordered
	}
	return yjs.CloseStale
}

// requireRefusal is for a stale copy in a shard that has had a forced recovery.
func (h *documentHost) requireRefusal(content update.Update, message ...any) {
	h.t.Helper()
	h.requireCloseCode(getRefusalCode(h.Format), content, message...)
}
