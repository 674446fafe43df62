package yjs_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

func TestPostponedRecountDoesNotDelayTheCheckAfterAMove(t *testing.T) {
	room := roomtest.New(t, documentType)
	author := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc")))
	for clock := range uint64(2) {
		author = connectProvider(t, room.Connect(), hocuspocus, author.content)
		author.sendUpdate(encodeDeletion(1, clock, 1))
		author.handleMessages()
	}
	room.AdvanceClock(10 * time.Second)
	room.Move()
	room.SendRequest(roomd.Request{Method: http.MethodPost, Body: encodeMapEntry(3, 0, "winner")})
	room.SendRequest(roomd.Request{Method: http.MethodPost, Body: encodeMapEntry(2, 0, "secret")})
	room.AdvanceClock(6 * time.Second)
	require.NotContains(t, string(fetchCopy(room)), "secret")
	require.True(t, author.IsOpen())
	room.AdvanceClock(time.Minute)
	require.Equal(t, roomd.CloseTryAgainLater, author.CloseStatus().Code)
}

// hasCleanup reports whether the command erase would wait for the alarm of the document.
func (h *documentHost) hasCleanup() (hasCleanup bool) {
	decoder := h.Application.(app.Inspector).NewEntryDecoder(documentType.Name)
	h.Store.Keys.Scan(func(key, value string) bool {
		decoded, err := decoder.DecodeEntry(protocol.Entry{Key: []byte(key), Value: []byte(value)})
		require.NoError(h.t, err)
		_, hasCleanup = decoded.(app.StoredCleanup)
		return !hasCleanup
	})
	return hasCleanup
}

func (h *documentHost) advanceClock(duration time.Duration) {
	endTime := h.Now.Add(duration)
	for h.AlarmTime != 0 && h.AlarmTime <= endTime.UnixMilli() {
		h.Now = time.UnixMilli(max(h.AlarmTime, h.Now.UnixMilli()))
		h.RunTurn(app.Event{Kind: app.EventAlarm})
	}
	h.Now = endTime
}

func TestEraseDoesNotWaitForARecount(t *testing.T) {
	host := newDocumentHost(t, documentType, "")
	content := host.requireCloseCode(0, decodeUpdate(t, encodeInsertion(1, 0, "abc")))
	sendMessage := func(messageType message.Type, payload []byte) {
		host.runEvent(protocol.Event{Binary: true, Payload: message.Prefix("\x01a").Encode(messageType, payload)})
	}
	for clock := range uint64(2) {
		host.lastSocket++
		host.runEvent(protocol.Event{Kind: protocol.EventOpen, Request: &protocol.Request{}})
		sendMessage(message.SyncStep1, content.ComputeStateVector().Encode())
		sendMessage(message.Update, encodeDeletion(1, clock, 1))
		sendMessage(message.SyncStep2, content.Encode())
	}
	requireShortCleanup := func(cause string) {
		require.True(t, host.hasCleanup(), cause)
		host.advanceClock(6 * time.Second)
		require.False(t, host.hasCleanup(), cause)
		require.NotZero(t, host.AlarmTime, "the recount must be pending")
	}
	requireShortCleanup("deletion")
	host.MoveRoom()
	host.fetchCopy()
	requireShortCleanup("move")

	host.Now = time.UnixMilli(host.AlarmTime).Add(-time.Second)
	host.sendRequest(http.MethodPost, encodeMapEntry(2, 0, "value"))
	require.True(t, host.hasCleanup(), "a check follows the recount")
}
