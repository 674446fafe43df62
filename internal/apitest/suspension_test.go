package apitest_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestEndOfTheSuspensionStreamClosesTheSocketsWithoutASession(t *testing.T) {
	handler := newRecorder()
	roomType := handler.newType()
	roomType.ResumeGracePeriod = time.Minute
	host := apptest.NewHost(must(roomd.NewApplication(roomType)), "root/test", slog.New(slog.DiscardHandler))
	endStream := func(stream protocol.StreamState) {
		for host.RunTurn(app.Event{Kind: app.EventStreamEnd, Gateway: stream.Gateway, Stream: stream.ID}).Repeat {
		}
	}
	for index, subject := range []string{"alice", "bob"} {
		host.RunTurn(newOpenEvent(protocol.SocketID(index+1), protocol.Request{
			Subject: subject, Session: "secret", Attempt: 1, CanTransfer: true, CanReplay: true,
		}))
	}
	handler.takeEvents()
	endStream(protocol.StreamState{Gateway: 1, ID: 1})
	endStream(protocol.SuspensionStream)
	require.Empty(t, handler.takeEvents(), "both clients can resume")

	host.Store.ApplyWrites([]protocol.Write{{Kind: protocol.WriteDeleteRange, Key: []byte(app.SessionKeyPrefix), Value: []byte(app.TaskKeyPrefix)}})
	host.CrashRoom()
	endStream(protocol.SuspensionStream)
	require.Equal(t, []string{"/ close alice 1006", "/ close bob 1006"}, handler.takeEvents())
}
