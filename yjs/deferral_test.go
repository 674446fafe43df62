package yjs_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

// deferringSockets each return a socket whose updates before its SyncStep2 may be from an earlier lifetime of the text "good".
var deferringSockets = map[string]func(*roomtest.Room) *roomtest.Client{
	"page": func(room *roomtest.Room) *roomtest.Client {
		return room.ConnectWith(roomd.Request{Header: http.Header{"Origin": {"https://example.com"}, "User-Agent": {"Mozilla/5.0"}}})
	},
	"restored document": func(room *roomtest.Room) *roomtest.Client {
		backup := fetchCopy(room)
		room.SendRequest(roomd.Request{Method: http.MethodDelete})
		room.SendRequest(roomd.Request{Method: http.MethodPost, Body: backup})
		return room.Connect()
	},
}

func runWithDeferringProvider(t *testing.T, test func(*testing.T, *roomtest.Room, *provider)) {
	for name, connectSocket := range deferringSockets {
		t.Run(name, func(t *testing.T) {
			room := roomtest.New(t, documentType)
			room.SendRequest(roomd.Request{Method: http.MethodPost, Body: encodeInsertion(1, 0, "good")})
			test(t, room, connectProvider(t, connectSocket(room), hocuspocus))
			assert.Empty(t, room.TakeFailures())
		})
	}
}

func TestQueuedEditsOfAnEarlierProviderChangeNothing(t *testing.T) {
	runWithDeferringProvider(t, func(t *testing.T, room *roomtest.Room, successor *provider) {
		expected := fetchCopy(room)
		successor.Receive()
		successor.sendMessage(message.Update, encodeInsertion(1, 4, "stale"))
		room.Crash()
		successor.sendMessage(message.Update, encodeDeletion(1, 0, 4))
		assert.Empty(t, successor.Receive())
		successor.Close(roomd.CloseNormal, "")
		assert.Equal(t, roomd.CloseTryAgainLater, successor.CloseStatus().Code)
		assert.Equal(t, expected, fetchCopy(room))
	})
}

func TestDeferredEditsAreAcknowledgedWithTheSyncStep2(t *testing.T) {
	runWithDeferringProvider(t, func(t *testing.T, room *roomtest.Room, author *provider) {
		author.sendUpdate(encodeInsertion(2, 0, "a"))
		author.sendUpdate(encodeInsertion(2, 1, "b"))
		room.Crash()
		require.Equal(t, []message.Type{message.UpdateStored, message.UpdateStored, message.UpdateStored}, author.handleMessages())
		author.sendUpdate(encodeInsertion(2, 2, "c"))
		assert.Equal(t, []message.Type{message.UpdateStored}, author.handleMessages())
		author.Close(roomd.CloseNormal, "")
		assert.Equal(t, roomd.CloseNormal, author.CloseStatus().Code)
		assert.Equal(t, 3, syncProvider(t, room.Connect(), yWebsocket).getClock(2))
	})
}

// A provider whose token function fails still sends its state vector. Its retry resets the count of unsynced changes.
func TestEditsBeforeTheTokenAreNotAcknowledged(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		author := connectSilently(t, room, hocuspocus)
		author.sendMessage(message.SyncStep1, []byte{0})
		author.sendUpdate(encodeInsertion(1, 0, "a"))
		author.sendMessage(message.Token, nil)
		author.sendMessage(message.SyncStep1, author.content.ComputeStateVector().Encode())
		assert.NotContains(t, author.handleMessages(), message.UpdateStored)
		assert.Equal(t, roomd.CloseTryAgainLater, author.CloseStatus().Code)
		assert.Equal(t, []message.Type{message.UpdateStored}, connectProvider(t, room.Connect(), hocuspocus, author.content).handleMessages())
	})
}

func TestDeferredEditDoesNotHinderTheEndOfItsSocket(t *testing.T) {
	runWithDeferringProvider(t, func(t *testing.T, room *roomtest.Room, author *provider) {
		author.sendUpdate(encodeInsertion(2, 0, "a"))
		assert.Equal(t, http.StatusNoContent, room.SendRequest(roomd.Request{Method: http.MethodDelete}).Status)
		assert.False(t, author.IsOpen())
		assert.Equal(t, emptyUpdate, string(fetchDocument(room)))
	})
}

// The provider has an offline edit, which only its SyncStep2 stores. The queued Close message of its predecessor can precede that.
func TestQueuedEditOfAnEarlierProviderDoesNotConfirmOfflineEdits(t *testing.T) {
	room := roomtest.New(t, documentType)
	successor := connectProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(2, 0, "offline")))
	successor.Receive()
	successor.sendMessage(message.Update, encodeInsertion(1, 0, "queued"))
	assert.Empty(t, successor.handleMessages())
	assert.Contains(t, string(fetchCopy(room)), "queued")
}

// A provider that loads a stored copy has a new client ID, so its edits in the handshake look like those of a predecessor.
func TestEditInTheHandshakeIsAcknowledgedWithTheOfflineEdits(t *testing.T) {
	room := roomtest.New(t, documentType)
	author := connectProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(2, 0, "offline")))
	author.sendUpdate(encodeInsertion(1, 0, "a"))
	room.Crash()
	assert.Equal(t, []message.Type{message.UpdateStored, message.UpdateStored}, author.handleMessages())
}

// journal/bugs/hocuspocus-queued-edit-confirms-successor.md
func TestProviderGetsTheQueuedEditsOfAnEarlierProvider(t *testing.T) {
	const failure = "the provider lacks an edit that the room has stored"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	room := roomtest.New(t, documentType)
	successor := connectProvider(t, room.Connect(), hocuspocus)
	successor.sendMessage(message.Update, encodeInsertion(1, 0, "queued"))
	successor.handleMessages()
	require.Equal(t, syncProvider(t, room.Connect(), yWebsocket).getClock(1), successor.getClock(1), failure)
}
