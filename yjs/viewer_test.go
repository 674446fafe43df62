package yjs_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs/internal/background"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

func TestViewerGetsAnAcknowledgmentOnlyForDeletionsThatTheDocumentImplies(t *testing.T) {
	const textClient, loserClient, winnerClient = 1, 2, 3
	for _, textLength := range []int{10, background.MaxInlineSize + 1} {
		room := roomtest.New(t, documentType)
		for _, data := range [][]byte{
			encodeInsertion(textClient, 0, strings.Repeat("a", textLength)), encodeDeletion(textClient, 0, 1),
			encodeMapEntry(loserClient, 0, "loser"), encodeMapEntry(winnerClient, 0, "winner"),
		} {
			room.SendRequest(roomd.Request{Method: http.MethodPost, Body: data})
		}
		localCopy := decodeUpdate(t, fetchCopy(room))
		for _, phase := range []string{"before the check", "after the check"} {
			for _, test := range []struct {
				name           string
				deletion       []byte
				expectedStatus message.Type
			}{
				{"the loser of a conflict", encodeDeletion(loserClient, 0, 1), message.UpdateStored},
				{"deleted text", encodeDeletion(textClient, 0, 1), message.UpdateStored},
				{"text", encodeDeletion(textClient, 0, 2), message.UpdateRejected},
				{"the winner of a conflict", encodeDeletion(winnerClient, 0, 1), message.UpdateRejected},
				{"the loser again", encodeDeletion(loserClient, 0, 1), message.UpdateStored},
			} {
				socket := room.ConnectWith(roomd.Request{Claims: []byte(`{"role":"viewer"}`)})
				viewer := connectProvider(t, socket, hocuspocus, update.Merge(localCopy, decodeUpdate(t, test.deletion)))
				assert.Equal(t, []message.Type{test.expectedStatus}, viewer.handleMessages(), "%s, %s, length %d", test.name, phase, textLength)
			}
			room.AdvanceClock(time.Minute)
		}
	}
}

func TestViewersGetTheirAnswersWhenTheNextSearchMayStart(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		room := roomtest.New(t, documentType)
		postUpdate := func(data []byte) { room.SendRequest(roomd.Request{Method: http.MethodPost, Body: data}) }
		connectViewer := func(deletion []byte) *provider {
			socket := room.ConnectWith(roomd.Request{Claims: []byte(`{"role":"viewer"}`)})
			return connectProvider(t, socket, hocuspocus, decodeUpdate(t, fetchCopy(room)), decodeUpdate(t, deletion))
		}
		postUpdate(encodeInsertion(1, 0, strings.Repeat("a", 1<<20)))
		postUpdate(encodeMapEntry(2, 0, "first"))
		postUpdate(encodeMapEntry(3, 0, "second"))
		assert.Equal(t, []message.Type{message.UpdateStored}, connectViewer(encodeDeletion(2, 0, 1)).handleMessages())

		postUpdate(encodeMapEntry(4, 0, "third"))
		withOwnEdit, withLoser := connectViewer(encodeDeletion(1, 0, 1)), connectViewer(encodeDeletion(3, 0, 1))
		assert.Empty(t, append(withOwnEdit.handleMessages(), withLoser.handleMessages()...))
		if isMoved {
			room.Move()
		}
		room.AdvanceClock(2 * time.Second)
		if isMoved {
			assert.Equal(t, roomd.CloseTryAgainLater, withLoser.CloseStatus().Code)
			continue
		}
		assert.Equal(t, []message.Type{message.UpdateRejected}, withOwnEdit.handleMessages())
		assert.Equal(t, []message.Type{message.UpdateStored}, withLoser.handleMessages())
		room.AdvanceClock(time.Hour)
		assert.True(t, withOwnEdit.IsOpen() && withLoser.IsOpen())
	}
}

func TestQueuedSyncStep2OfAViewerDoesNotConfirmItsIgnoredEdits(t *testing.T) {
	for name, edit := range map[string][]byte{"insertion": encodeInsertion(2, 0, "a"), "deletion": encodeDeletion(1, 0, 1)} {
		room := roomtest.New(t, documentType)
		room.SendRequest(roomd.Request{Method: http.MethodPost, Body: encodeInsertion(1, 0, "text")})
		socket := room.ConnectWith(roomd.Request{Claims: []byte(`{"role":"viewer"}`)})
		viewer := connectProvider(t, socket, hocuspocus, decodeUpdate(t, fetchCopy(room)), decodeUpdate(t, edit))
		viewer.sendMessage(message.SyncStep2, []byte(emptyUpdate))
		assert.Equal(t, []message.Type{message.UpdateRejected}, viewer.handleMessages(), name)
	}
}

// A host of 0.6.0 stores a SyncStep2 that fails the challenge of its socket, whatever that socket's access.
func TestViewerGetsNoChallengeBelowFormat7(t *testing.T) {
	const prefix = message.Prefix("\x01a")
	for format, expectsChallenge := range map[protocol.Format]bool{protocol.Format6: false, protocol.Format7: true} {
		host := newHostAtFormat(t, format, documentType, "")
		vector := host.createCopy(1).ComputeStateVector().Encode()
		host.lastSocket++
		host.runEvent(protocol.Event{Kind: protocol.EventOpen, Request: &protocol.Request{Claims: []byte(`{"role":"viewer"}`)}})
		outputs := host.runEvent(protocol.Event{Binary: true, Payload: prefix.Encode(message.SyncStep1, vector)})
		messageType, payload, err := prefix.Decode(outputs[0].Payload)
		require.NoError(t, err)
		require.Equal(t, message.SyncStep1, messageType)
		assert.Equal(t, expectsChallenge, !bytes.Equal(vector, payload), "format %d", format)
	}
}
