package apitest_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// testCloseFaults runs removeSockets in a room with one socket, whose OnClose fails. expectedFailure matches the open bug.
// The timeout also covers an exit, because a host reports both to the room with [app.NewInterruptionError].
func testCloseFaults(t *testing.T, expectedFailure string, removeSockets func(*testing.T, *timeoutHost, *recorder)) {
	for name, fault := range map[string]struct {
		isKnownIssue bool
		inject       func(*timeoutHost, roomd.Object) error
	}{
		"error":     {false, func(*timeoutHost, roomd.Object) error { return errInjected }},
		"timeout":   {true, func(h *timeoutHost, _ roomd.Object) error { return h.addDuration(time.Hour) }},
		"turn size": {true, func(_ *timeoutHost, root roomd.Object) error { return putLargeValues(root, "large", roomd.MaxTurnSize) }},
	} {
		t.Run(name, func(t *testing.T) {
			if fault.isKnownIssue && knownissue.ExpectFailure(t, expectedFailure) {
				return
			}
			host, handler := newHost()
			host.RunTurn(newOpenEvent(1, protocol.Request{Subject: "guest"}))
			h, closeCount := newTimeoutHost(t, host), 0
			handler.onClose = func(root roomd.Object, _ roomd.Socket) error {
				closeCount++
				return fault.inject(h, root)
			}
			removeSockets(t, h, handler)
			require.Positive(t, closeCount)
			require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
				require.Empty(t, listSubjects(root, ""))
				return nil
			}))
		})
	}
}

func TestNoFaultOfACloseHandlerFailsDelete(t *testing.T) {
	testCloseFaults(t, `Delete has status 500\n`, func(t *testing.T, h *timeoutHost, handler *recorder) {
		handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
			return roomd.Response{}, root.Delete()
		}
		outputs := h.runEvent(newRequestEvent()).Outputs
		status := outputs[len(outputs)-1].Status
		require.EqualValues(t, 200, status, "Delete has status %d", status)
	})
}

func TestNoFaultOfACloseHandlerFailsARestore(t *testing.T) {
	testCloseFaults(t, `the restore must be retried: true\n`, func(t *testing.T, h *timeoutHost, handler *recorder) {
		source := apptest.NewHost(h.Application, "root/version", slog.New(slog.DiscardHandler))
		require.NoError(t, runRequest(source, handler, putValue))
		handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
			return roomd.Response{}, root.RestoreFrom("root/version")
		}
		delivery := &protocol.MessageDelivery{Message: h.runEvent(newRequestEvent()).Messages.Sent[0]}
		input := app.MessageEvent{Delivery: delivery, IsVerified: true, Part: readCopyParts(source)[0]}
		status := h.runEvent(app.Event{Kind: app.EventMessage, Message: &input}).Messages.Results[0].Outcome.Status
		require.Equal(t, protocol.MessageCopied, status, "the restore must be retried: %t", status == protocol.MessageRetry)
	})
}
