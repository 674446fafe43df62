package yjs_test

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

// journal/yjs-document-created-in-lost-history-discards-copies.md explains why the room takes this for a deletion.
func TestCopyOfADocumentThatAForcedRecoveryLostIsNotStale(t *testing.T) {
	if knownissue.ExpectFailure(t, "the only copy was refused as stale") {
		return
	}
	application, err := app.New(documentType)
	require.NoError(t, err)
	createHost := func() *apptest.Host {
		return apptest.NewHost(application, protocol.RoomID(documentType.Name+"/a"), slog.New(slog.DiscardHandler))
	}
	host := createHost()
	runEvent := func(input protocol.Event) []protocol.Output {
		input.Socket = 1
		return host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: input}).Outputs
	}
	runEvent(protocol.Event{Kind: protocol.EventRequest, Request: &protocol.Request{Method: http.MethodPost}, Payload: encodeInsertion(1, 0, "a")})
	localCopy := decodeUpdate(t, runEvent(protocol.Event{Kind: protocol.EventRequest, Request: &protocol.Request{Method: http.MethodGet}})[0].Payload)

	host = createHost() // The recovered replica predates the document.
	host.Epoch += protocol.NewEpoch(1, 0)
	runEvent(protocol.Event{Kind: protocol.EventOpen, Request: &protocol.Request{Method: http.MethodGet}})
	var prefix message.Prefix
	outputs := runEvent(protocol.Event{Kind: protocol.EventFrame, Binary: true, Payload: prefix.Encode(message.SyncStep1, localCopy.ComputeStateVector().Encode())})
	require.NotEmpty(t, outputs)
	for _, output := range outputs {
		require.NotEqualValues(t, yjs.CloseStale, output.Code, "the only copy was refused as stale")
	}
}
