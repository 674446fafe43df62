package yjs_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

func deleteInHandshake(t *testing.T, room *roomtest.Room, content update.Update) *provider {
	author := connectProvider(t, room.Connect(), hocuspocus, content)
	author.sendUpdate(encodeDeletion(1, 0, 1))
	author.handleMessages()
	return author
}

// recountIntervals separate the closes of a client that deletes in every handshake, until they are a minute apart.
var recountIntervals = []time.Duration{0, 2 * time.Second, 4 * time.Second, 8 * time.Second, 16 * time.Second, 32 * time.Second}

// raiseRecountInterval ends just after the close that the next can follow only after a minute.
func raiseRecountInterval(t *testing.T, room *roomtest.Room, content update.Update) {
	for _, interval := range recountIntervals {
		author := deleteInHandshake(t, room, content)
		if interval > 0 {
			room.AdvanceClock(interval - time.Millisecond)
			require.True(t, author.IsOpen(), "before %v", interval)
			room.AdvanceClock(time.Millisecond)
		}
		require.False(t, author.IsOpen(), "after %v", interval)
	}
}

func TestRecountIntervalDoublesAndIsResetByAQuietPeriod(t *testing.T) {
	room := roomtest.New(t, documentType)
	content := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc"))).content
	raiseRecountInterval(t, room, content)
	room.AdvanceClock(2 * time.Minute)
	raiseRecountInterval(t, room, content)
}

func TestPostponedRecountDoesNotDelayTheCheckAfterAMove(t *testing.T) {
	room := roomtest.New(t, documentType)
	author := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc")))
	raiseRecountInterval(t, room, author.content)
	author = deleteInHandshake(t, room, author.content)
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
	for _, interval := range append(slices.Clone(recountIntervals), 0) {
		host.lastSocket++
		host.runEvent(protocol.Event{Kind: protocol.EventOpen, Request: &protocol.Request{}})
		sendMessage(message.SyncStep1, content.ComputeStateVector().Encode())
		sendMessage(message.Update, encodeDeletion(1, 0, 1))
		sendMessage(message.SyncStep2, content.Encode())
		host.advanceClock(interval)
	}
	requireShortCleanup := func(cause string) {
		require.True(t, host.hasCleanup(), cause)
		host.advanceClock(6 * time.Second)
		require.False(t, host.hasCleanup(), cause)
		require.NotZero(t, host.AlarmTime, "the recount must be pending")
	}
	host.sendRequest(http.MethodPost, encodeDeletion(1, 1, 1))
	requireShortCleanup("deletion")
	host.MoveRoom()
	host.fetchCopy()
	requireShortCleanup("move")

	host.Now = time.UnixMilli(host.AlarmTime).Add(-time.Second)
	host.sendRequest(http.MethodPost, encodeMapEntry(2, 0, "value"))
	require.True(t, host.hasCleanup(), "a check follows the recount")
}
