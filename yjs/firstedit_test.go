package yjs_test

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestFirstEditAfterACrashDoesNotLoadTheDocument(t *testing.T) {
	const documentSize, emptyStep1, emptyStep2 = 4 << 20, "\x00\x00\x01\x00", "\x00\x01\x02\x00\x00"
	application, err := roomd.NewApplication(documentType)
	require.NoError(t, err)
	host := apptest.NewHost(application, protocol.RoomID(documentType.Name+"/a"), slog.New(slog.DiscardHandler))
	runEvent := func(input protocol.Event) {
		for host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: input}).Repeat {
			continue
		}
	}
	sendMessage := func(message string) { runEvent(protocol.Event{Socket: 1, Binary: true, Payload: []byte(message)}) }
	runEvent(protocol.Event{
		Kind: protocol.EventRequest, Request: &protocol.Request{Method: http.MethodPost}, Payload: encodeInsertion(1, 0, strings.Repeat("x", documentSize)),
	})
	runEvent(protocol.Event{Kind: protocol.EventOpen, Socket: 1, Request: &protocol.Request{}})
	sendMessage(emptyStep1)
	sendMessage(emptyStep2)
	host.CrashRoom()
	checkEdit := func(edit []byte) {
		sendMessage(string(append([]byte{0, 2, byte(len(edit))}, edit...)))
		require.Less(t, host.Room.MemorySize(), documentSize, "the edit loaded the document")
	}
	checkEdit(encodeInsertion(2, 0, "x"))

	for host.AlarmTime != 0 { // Compaction moves the log into blocks.
		host.Now = time.UnixMilli(host.AlarmTime)
		host.RunTurn(app.Event{Kind: app.EventAlarm})
	}
	for _, edit := range [][]byte{encodeInsertion(1, documentSize, "x"), encodeDeletion(1, documentSize/2, 1)} {
		host.CrashRoom()
		checkEdit(edit)
	}
}
