package yjs_test

import (
	"log/slog"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A new marker would make the clients discard the only copies of the edits that the recovery lost.
func TestMarkerSurvivesAForcedRecoveryButNotARestore(t *testing.T) {
	application, err := roomd.NewApplication(documentType)
	require.NoError(t, err)
	host := apptest.NewHost(application, protocol.RoomID(documentType.Name+"/a"), slog.New(slog.DiscardHandler))
	sendRequest := func(method string, body []byte) string {
		input := protocol.Event{Kind: protocol.EventRequest, Socket: 1, Request: &protocol.Request{Method: method}, Payload: body}
		outputs := host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: input}).Outputs
		require.Len(t, outputs, 1)
		return string(outputs[0].Payload)
	}
	fetchCopyAfterGap := func(epochGap protocol.Epoch) string {
		host.Epoch += epochGap
		host.CrashRoom()
		return sendRequest(http.MethodGet, nil)
	}
	sendRequest(http.MethodPost, encodeInsertion(1, 0, "a"))
	original := fetchCopyAfterGap(0)

	require.Equal(t, original, fetchCopyAfterGap(10_000))
	require.Equal(t, original, fetchCopyAfterGap(protocol.NewEpoch(1, 0)))
	require.Equal(t, original, fetchCopyAfterGap(protocol.NewEpoch(1000, 0)))
	require.NotEqual(t, original, fetchCopyAfterGap(protocol.NewEpoch(1, protocol.RestoreEpochGap)))
	original = fetchCopyAfterGap(0)
	require.Equal(t, original, fetchCopyAfterGap(protocol.MinClockEpoch+protocol.RestoreEpochGap))
}
